# Design review

The review asked whether a newcomer can follow a lookup from the API to the disk, whether each package has one job,
whether duplicates and dead code are gone, and whether the docs match the product. It allowed no change of behaviour.

## Method

A read and a write were traced through the code, and the packages under `internal/` were read. A clone detector
reported 250 pairs of six or more similar lines. Those that were inspected were import blocks, constant blocks and codec
methods, and none was a useful finding: the real duplicates were one to eight lines with other names, and only reading
found them. `deadcode` reported six functions, all of them public API or used by tests. A type-based search for exported
methods without callers and for write-only fields found the rest.

Before and after the edits, six campaign seeds gave the same debug log, and `reference`, `hot_key` and `home_networks`,
simulated with 100 peers, gave the same history, byte for byte.

## Found and fixed

| Finding | Fix |
|---|---|
| `docs/architecture.md` named only packages for a lookup, had no write path, and lacked four product packages | Both paths link to their functions, and every package is listed |
| The token bucket existed six times, and the doubling backoff three times | `internal/ratelimit` |
| LRU caches were built in eleven files, from two library types | `internal/lru` |
| Two or three copies of the recency test, hedge timeout, record era, format version, directory sync, key generation, term length, recovery order and merge options | One of each |
| Five unused functions, and seven fields that were only written | Removed |
| Files with two jobs, three of them 300 lines or more | Split |
| Metaphors: seat, stranger, room, news, debt | Membership, unknown sender, capacity, new, bucket |
| `docs/lookup.md` said that a member falls back to its newest configuration | It is the oldest in which it may vote |
| The Go, HTTP and command-line texts said that `ErrQuota` also means a rate limit | A busy group demands proof of work, and never causes that error |

## Left as it is

| Finding | Why |
|---|---|
| `lookup` is the largest package: router, client and hot-key aggregator | They share `route`, its statistics and `tally`. A split would export most of those |
| A `membership` embeds the manager, a view and six state structs, so most of `group` can reach all state | Its steps are level-triggered on shared facts. Narrower interfaces are a redesign of the safety-critical code |
| The uplink and the admission gate keep their own token buckets | They count in floating point, so replacing them would change timings |
| Six backoffs keep a running delay or grow by half | Likewise |
| `transport` and `tunnel` each recognize bulk traffic by size and volume | Their thresholds differ |
| `testnet/check`, `testnet/invariant` and `test/promises` repeat rules of the product | A checker must not share the code that it checks |
| `Voter.SetLimits`, `Supervisor.Proofs` and `campaign.ListFaults` have only test callers | Tests in other packages need them |
