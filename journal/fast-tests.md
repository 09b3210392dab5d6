# Fast tests

## Problem

A model's review of fa62737 found that an edit in `group` needed 10 minutes of tests on one core, all of them in `node`. `make test-short` took as long, and yet skipped
whole packages, which then reported `ok`. Every fixture had the seed 1, and an expected failure accepted any magnitude.

All times below are from four logical cores of a 32-core machine with a load average of 30 to 70, so they vary by tens of percent. Networks are simulated, and files on tmpfs.

## Making simulations cheaper

The guess was that signatures dominate. They do not: verification is 2 to 5% of the profiles, and signing up to 4%. The profiles are flat, except for X25519 in short tests of
groups of 64. Both sides of each pair compute it, and so does each further test with the same keys.

| Processor seconds | Without | With | Kept |
|---|--:|--:|---|
| Memo of key agreements and a larger one of signatures: 2 tests of `aggregation` | 16.9, 17.3 | 8.1, 8.4 | Yes |
| The same: every seventh test of `group` | 31.1, 31.7 | 28.9, 29.0 | |
| The same: one long test of `coordinator` | 18.4, 20.1 | 17.4, 18.2 | |
| Memo of key agreements: 12 campaign seeds, with identical output | 10.7 to 11.2 | 10.2 to 11.1 | |
| `GOGC=400`: samples of `group`, `aggregation` and `coordinator` | 11.0, 16.9, 18.4 | 10.2, 15.7, 15.6 | No: it multiplies the heap of 32 parallel tests |
| `-vet=off -ldflags='-s -w'`: all test binaries, with no test | 61 | 59 | No |

The memo is off unless a simulation enables it. An `init` function in `virtual` would have been shorter, but `pollen-testnet` also runs the real peers that it measures.
The campaign gains almost nothing, because each seed has new keys and small groups.

So no trick makes 1,500 core-seconds fit into a minute, and linking the test binaries already takes a quarter of that minute.

## Selecting the short tests

| Option | Result |
|---|---|
| Skip packages, as before | No coverage of `group` or of the lookup path |
| Let the fixture skip networks above a size | No marks, but the cost follows virtual time as much as size. Not built |
| Let the fixture skip a test after a number of events | Maintains itself, but each of about 300 slow tests would first spend that budget. Not built |
| `slowtest.Skip(t)` in each slow test | Chosen. A script placed the marks from measured times, with a higher threshold in `group` and the lookup path |

With a warm build cache, the short tests take 42 s (161 core-seconds); with an empty one, `make test-short` takes 134 s. Each package that has tests runs some of them.

| Statement coverage by the package's own tests | `group` | `watch` | `aggregation` | `routing` | `lookup/collection` |
|---|--:|--:|--:|--:|--:|
| All tests at fa62737, by the review | 22% | 24% | 6% | 0% | 0% |
| Short tests now | 86% | 87% | 92% | 84% | 92% |

The slow tests of `coordinator` ran one after another, and now run in parallel: 119 s became 60 s, although other changes removed some of its tests in between.

## One fixture, in two packages

`node`, `coordinator` and `netupdate` needed the same thing, which is now `cluster`. The tests of `node` kept their exact traces; the other two got new keys and addresses, and passed.
The fixture of `lookup` has no supervisor and no membership protocol, and scripts its voters. Merging it would have given one type with two modes, so it is `cluster/static`.
It imports `lookup`, whose tests therefore became external, with an `export_test.go`. The tests of recoveries, restores and reachability are still in `node`.

## Four unreliable tests

| Test | Cause | Change |
|---|---|---|
| `TestClientWithASavedUpdateFallsBackToTheShippedHosts` | The guess was a timeout in the product. But 40 runs took 2.5, 5, 8, 12, 16 or 21 s: a geometric distribution over searches. The test watched for a request to the host's ID, and a search that starts at a host without an ID asks both hosts by address | It reads the host's socket. 200 simultaneous runs passed, each in under 3 s, and it fails without the fallback |
| `TestSigningRules` | It expected no signature for 512 new records, but the limit reaches 512 after 2 s and the call lasts 4 s. 4 of 8 other seeds failed | Its own test requires that no answer comes before 2 s. It fails with a doubled limit |
| `TestHandoffOfManyPartialUpdatesSendsLittleTwice` | The product. 2 of 8 other seeds send 79 to 80 MB, against 59 to 74 MB. Members then receive 41,000 to 45,000 records instead of 32,000, where about 25,600 are missing, and 22 to 27 MB of index instead of 17. The traffic of proposals is the same | Open, with a bounded test. Doubling the timeout of the fetch saved about 5%, and left the worst seed at 80 MB |
| `TestTrafficAdaptsToTheAvailableUplink` | The product, and limits that were fitted to three seeds: each of 8 other triples fails in 1 to 4 of the 12 cases. Most misses are within 12% of the limit. With a constant delay and 10% loss, a copy gets 4 to 35% of the upload limit. By the code, a lost ping makes the decreases for that delay final, and the next loss ends the search for a higher rate | Open, with a bounded test. The limits are unchanged |

## Other seeds

The 648 short tests of the packages with seeded fixtures ran with `POLLEN_TEST_SEED` 1 to 3. The slow tests of `group`, of the lookup path and of `netupdate` also ran with 1, and passed.

| Test | Failing seeds | Failure |
|---|---|---|
| `TestWriteReplacesBusyForwardersWithinItsFirstRound` | 1, 2, 3 | The write is saved, but a busy forwarder is asked twice. Open |
| `TestNewNetworkStartsFromTheSupervisorAlone` | 2, 3 | No tentative address at the time of the check. Open |
| `TestHandoffEndsAlthoughAllCollectorsAreSilent` | 2 | 23.2 s, against a limit of 20.4 s. Open |
| `TestFreshnessAssumesThatAtMostTheFaultLimitRunsFromDiskImages` | 1, 2, 3 | A wrong bound, see below |

## Bounds of expected failures

`ExpectMiss` takes a value, its target and a bound, which is about 1.1 to 2 times the measured excess. A bug without a magnitude keeps `ExpectFailure`, whose last argument asserts what
still holds: the outage ends when its cause does, or only the one write is lost. Three first bounds were wrong guesses. A range of 64 peers is not split at four times the size either, and
firewalls that hide an outage from the supervisor also stop the clients that were connected before.
And when more members than the fault limit run from disk images, a write that they have lost need not return with its two remaining holders of seven, even after an hour.
That bound held on the default seed only. The test now requires that later writes are read.

## At 269db075

Every product package now has a short test of its own; eleven had none. With four more slow tests skipped and a warm build cache, `make test-short` needs 169 CPU seconds, or 42 s for each of four cores.
It took 75 s on four cores that other jobs kept fully busy. We had no idle ones for the target of 60 s.
