# Certified reads time out beside a wide watch when few members are public

**Found by** a model tester of clients, on real processes and without faults. It has no test, no known cause and no fix.

**Symptom.** Twenty peers, most of them behind firewalls, hold two groups of 7. Clients make 60 reads and 15 writes a second, and watch 300 addresses. Up to a tenth of the reads end with "timeout behind other reads".
None did in one run with a higher upload limit for the members.

A model developer repeated the run for 40 or 50 s, mostly four networks at once on five processors. Each run draws other groups.

| Build | Wide watch | Runs with over 30 failed reads, of about 7,000 |
|---|---|--:|
| 770dcd6 | Yes | 1 of 5 |
| Nine later commits | Yes | 13 of 20 |
| 5419094 | No | 0 of 3 |

With quorum reads, one run each, 770dcd6 failed 630 reads and 5419094 failed 22.

**Wrong guess.** We suspected the time queries of puts, which pass the waiting reads. Builds from before those fail too.

**Lead.** The load is near the uplinks of the public members. The [checks of a watch](watch-keeps-old-state.md) add to it, and the earliest failing build after the release has them.
