# Certified reads time out beside a wide watch when few members are public

**Found by** a model tester of clients, on real processes and without faults. It is a limit of capacity, and has no fix.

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

We also suspected the [checks of a watch](watch-keeps-old-state.md).

**Cause.** Another model developer recorded each member's upload. In the failing runs that were inspected, the public members of one group stay at their limit of 125 kB/s, while the relayed ones send 10 to 25 kB/s. About a third of that is writes, which the public members
forward to the others. Checks are not among their six largest kinds of message. The result follows the number of public members that a run draws:

| Build | Wide watch | Failed reads of about 3,300, if a group ends with 2 public members | With 3 | With more |
|---|---|---|---|---|
| 770dcd6 | Yes | 425; 57 without the JavaScript load | | 0, 40; 0, 0 without that load |
| ea47abd | Yes | 124, 24, 41 | 70, 0 | 0 |
| ea47abd | No | 42, 0 | 10 | 13, 0, 0 |

So the watch only adds to the load, and these few runs show no regression. With 770dcd6, some firewalled peers also count as public, because of their [false claims](dial-back-from-a-new-port.md).

**Test.** `TestKnownBugFewReachableMembersLimitTheLoadOfTheirGroup` needs no watch. On four seeds, 43 to 88% of its lookups succeed, and all do with a higher upload limit or without NAT.
