# Frequent puts of one name time out

**Found by** a model developer, in the first run of `popular_key.toml` since it has [a limit on writes](loosened-tests.md). It may explain the failed writes of [U52](unreproduced-failures.md), which nobody has shown.

**How it showed.** 55 to 69% of the scenario's writes were saved, against the required 98%. Each figure is one simulation of 512 peers with seed 1:

| Build | Quorum reads | Certified reads |
|---|--:|--:|
| 770dcd6 | 69% | 60% |
| ea47abd | 63% | 55% |

In the run at ea47abd with quorum reads, 140 of the 141 failed writes were of the one name that a client puts three times a second.

**Cause.** A client runs its puts of one name in order, and each takes a quorum read and a write: 0.6 s there. The queue grows until each put starts just before its timeout, so most of those
that start fail too. No answer is wrong, and each error says truthfully whether the write may take effect.

**Not fixed.** The limit is one put in two round trips. Only merging the waiting puts would raise it, and a put that was never stored could then not return its own saved record. We built nothing.

**Test.** `TestKnownBugFrequentPutsOfOneNameTimeOut` has round trips of 300 ms and no fault. It saves 16% of three puts a second, and all of one a second.
