GO ?= go
VERSION ?= $(shell git describe --tags --always 2>/dev/null || echo dev)
LINT_VERSION := v2.16.0
LINT := $(CURDIR)/bin/tools/$(LINT_VERSION)/golangci-lint
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64 windows/arm64
CORE_COUNT := $(shell nproc 2>/dev/null || echo 2)
TEST_JOBS ?= $(shell echo $$(($(CORE_COUNT) / 6 + 2)))
BUILD := CGO_ENABLED=0 $(GO) build -trimpath
MODULES := $(patsubst %/go.mod,%,$(wildcard ./go.mod */go.mod))

.PHONY: build run test test-short test-race test-js test-browser test-alerts test-readme test-bench test-mutation bench lint release clean

# Write pollen and pollen-testnet to bin/.
build:
	$(BUILD) -ldflags "-X pollen.example/pollen/internal/format/capabilities.version=$(VERSION)" -o bin/ ./cmd/...

# Start a local network, save and read records under faults, and stop it.
run: build
	bin/pollen-testnet demo

# Needs only Go. Few packages run at a time, because many tests start whole networks.
# Some tests build the programs, which the test cache does not track.
test:
	$(GO) test -count=1 -p $(TEST_JOBS) -timeout 20m ./...

# Skip the tests that need over about a second. Some packages mostly wait, so more run at a time than there are cores.
test-short:
	$(GO) test -short -count=1 -p $$((2 * $(CORE_COUNT))) ./...

# Needs a C compiler. Protocol code is single-threaded, so this covers the packages with goroutines.
test-race:
	$(GO) test -race -count=1 -p $(TEST_JOBS) . ./peer ./pollentest ./supervisor \
		$(addprefix ./internal/,format/identity format/netfile host/daemon host/eventloop host/httpapi network/portmap storage/store)

# Needs Node.js 20 or later.
test-js: build
	cd clients/js && npm ci && npm run check && npm test
	$(GO) test -count=1 -tags javascript ./scripts/measure-apis

# Needs chromium on PATH, or its path in POLLEN_CHROMIUM.
test-browser:
	$(GO) test -tags browser -run Browser ./supervisor/

# Needs promtool, which comes with Prometheus.
test-alerts:
	promtool check config --syntax-only deploy/prometheus.yml
	promtool test rules deploy/alerts_test.yml

# Follow the README outside the checkout. Needs git and Node.js.
test-readme:
	scripts/check-readme

test-bench:
	cd bench && $(GO) test ./...

# Check that the random-fault campaign finds each planted protocol bug.
test-mutation:
	$(GO) test -count=1 -tags mutation -run Mutation -timeout 60m ./internal/testnet/faultinjection ./cmd/pollen-testnet

# Compare Pollen with other DHTs on an in-memory network.
bench:
	cd bench && $(GO) run -buildvcs=true .

lint: $(LINT)
	set -e; for module in $(MODULES); do (cd $$module && $(LINT) run --config $(CURDIR)/.golangci.yml --build-tags browser,javascript,mutation ./...); done

$(LINT):
	GOBIN=$(dir $(LINT)) $(GO) install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

# Write one archive of the last commit for each of PLATFORMS, and SHA256SUMS, to dist/.
release:
	scripts/release "$(VERSION)" dist $(PLATFORMS)

clean:
	rm -rf bin dist
