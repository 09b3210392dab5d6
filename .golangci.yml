version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - dupword
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - gocognit
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - predeclared
    - reassign
    - revive
    - sloglint
    - testifylint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        product-has-no-test-code:
          files:
            - "!$test"
            - "!**/internal/testnet/**"
            - "!**/cmd/pollen-testnet/**"
            - "!**/bench/**"
            - "!**/scripts/machine-time/**"
          deny:
            - pkg: pollen.example/pollen/internal/testnet
              desc: the product contains no attacker or emulation code
        http-api-uses-the-public-api:
          files:
            - "**/internal/host/httpapi/**"
            - "!$test"
          list-mode: lax
          allow:
            - pollen.example/pollen/internal/base/fileio
            - pollen.example/pollen/internal/base/savedport
          deny:
            - pkg: pollen.example/pollen/internal
              desc: whatever the HTTP API can do, a Go program can do too
    exhaustive:
      default-signifies-exhaustive: true
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    testifylint:
      disable:
        - require-error
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - pollen.example/pollen

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
