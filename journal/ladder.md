# The ladder to 50,000 peers

## Questions

A 32-core machine cannot answer these, because its datagrams cost a fifth of those of a small machine, and none of its cores is saturated while others idle.

1. With 50 peers on each of 20 one-core machines, do all promises hold through the storm, and through partitions, pauses, power losses and destroyed machines?
2. The tail of a storm appears when the copies start, on machines that are [only 55% busy](slots-per-peer.md). Do the slow lookups share a client, a machine, a group or a second?
3. Do the changes that the first answers led to hold on real machines, also with half a slot for each peer, as a large ring has? That takes 2,000 peers on 40 machines.
4. The simulator [cannot predict](healed-partition.md) how long saturated machines need after a partition. Do the changes that it led to bring p99 under 2 s within 30 s on 20 real ones?
5. Does step 2 hold on the round's final product, with the unchanged `peak_and_storm.toml`?

## Result

**Step 2 has not passed, so step 3 has not run.** All its promises now hold, but the median machine is 53% busy over the storm's run, and the step demands under 50%. No run had a forged or rolled-back answer, or a lost write.
The largest ring that kept every promise on one-core machines has 2,000 peers. The [runs with 25,000](where-the-time-goes.md) show that the limit is not too strict: they miss the 2 s promise.

Step 1 ran last, not first. We had taken its condition from the [run with 25,000](where-the-time-goes.md#after-shared-rounds), which had 15 and 26 datagrams.
[Its run](../reports/ladder/storm-3200-c45f0dd7.json) had 3,200 peers in 32 groups, which is the 0.64 slots for each peer of a large ring, on 16 cores and one disk of a machine that also did other work.
It met the condition, with 15 datagrams per peer-second when calm and 27 in the worst minute. **It failed the scenario:** the cores were saturated, 679 lookups had no result, the storm's p99 was 3,090 ms, and 28% of the writes timed out.
Most of those failed in minutes in which lookups succeeded, so we suspect the one disk.

The other runs are of real processes on one-core virtual machines with an MTU of 1,500, one of which holds the supervisor. Their stores were [seeded](#seeded-stores). "Before" is 1beb6e69 with the uncapped `partial_writes` and two small fixes.
Each cluster was another draw of machines, whose speed differs by up to a factor of 2, and the runs did not alternate. So only large differences mean anything.

### The storm

| Peers; groups | Product | Calm p99, ms | Storm p99, ms | Its worst minute | Datagrams per peer-second, worst minute | Median machine busy: whole run; worst minute, % |
|---|---|--:|--:|--:|--:|--:|
| 1,000; 16 | [Before](../reports/ladder/storm-1000-before.json) | 1,050 | 1,910 | 2,770 | 36 | 47; 64 |
| 1,000; 16 | [b6385dc0](../reports/ladder/storm-1000-b6385dc0.json) | 1,010 | 1,210 | 1,850 | 30 | 49; 64 |
| 1,000; 16 | [8dbfa510](../reports/ladder/storm-1000-8dbfa510.json) | 1,140 | 1,040 | 1,320 | 29 | 55; 68 |
| 1,000; 16 | [3347c824](../reports/ladder/storm-1000-3347c824.json), with three [fixes of copies](stopped-range.md) | 915 | 1,320 | 2,280 | 26 | 53; 60 |
| 1,000; 16 | [269db075](../reports/ladder/storm-1000-269db075.json), the unchanged scenario with seven calm minutes | 1,060 | 1,630 | 2,600 | 29 | 53; 67 |
| 2,000; 16 | [b6385dc0](../reports/ladder/storm-2000-b6385dc0.json) | 855 | 1,150 | 1,560 | 25 | 39; 46 |

A ring of 1,000 has a whole slot for each peer, where a large one has two thirds. That is why its machines miss the step's 50%, and those of the ring of 2,000 do not.

The history now records each lookup's link and position, and the trace of the slow ones. With the machines' counters every 2 s, that answered the second question:

| Share of the slowest 1%, in the storm | 1,000, before | 2,000, b6385dc0 |
|---|--:|--:|
| Five or more in one group within 5 s | 47 | 71 |
| Five or more from one client | 15 | 21 |
| Logins, which are under 2% of all lookups | 9 | 20 |
| The client's machine was over 80% busy | 52 | 25 |

**We had blamed the slowest machines, and the tail belongs to groups in a handoff.** The kind of NAT and the uplink hardly matter. Newcomers [copied at full speed](copies-behind-lookups.md) just then,
and [reads waited](read-tail.md) 1.7 to 2.5 s for a round of the former epoch. In the calm minutes of the first run, logins were 58% of the tail.

### Faults of machines

`machine_faults` got the same faults each time: 4 of the 19 machines cut off for 45 s, two pauses, a disk with 50 operations a second, a power loss, a destroyed machine, and a partition into halves for 45 s.
That partition ended 30 to 40 s before the last minute, whose p99 must be under 2,000 ms.

| Product | p99 of the last minute, ms | Lookups without a result | Datagrams per peer-second in the partition | Median machine busy, worst minute, % |
|---|--:|--:|--:|--:|
| [Before](../reports/ladder/faults-before.json) | 1,090 | **14** | 61 | 88 |
| [78f8eb90](../reports/ladder/faults-78f8eb90.json) | **2,650** | 0 | 53 | 87 |
| 8dbfa510, [first](../reports/ladder/faults-8dbfa510-1.json) and [second](../reports/ladder/faults-8dbfa510-2.json) | **4,500; 2,830** | 0; **2** | 61; 58 | 95; 93 |
| 55676ccf, [first](../reports/ladder/faults-55676ccf-1.json) and [second](../reports/ladder/faults-55676ccf-2.json) | **2,770; 5,770** | 0; **36** | 51; 54 | 87; 89 |
| [c45f0dd7](../reports/ladder/faults-c45f0dd7.json) | 1,370 | 0 | 53 | 87 |
| [3347c824](../reports/ladder/faults-3347c824.json), with the same three fixes | 1,040 | 0 | 44 | 87 |
| [269db075](../reports/ladder/faults-269db075.json) | 1,270 | 0 | 44 | 88 |

- **The first row is no proof of a regression.** Its partition ended about 40 s before that minute, and the others 30 to 35 s, because we timed the faults from outside. Its p99 was 8.9 s in the minute that began at 360 s. A regression is not ruled out either.
- A machine carries about 35 datagrams per peer-second. In the partition, reads take 18, and membership, pings and relays 7 to 12 each. The machines stay saturated for about 40 s after it, while most groups pass an epoch.
- The last three rows are all runs of their builds, and all passed. Their partitions ended 34 s before that minute. c45f0dd7 has [the first changes](healed-partition.md), and the others [end a partition without an epoch](partition-without-an-epoch.md).
  That cut the datagrams of the minute after the partition from 36 to 26 and 24, and its median machine from 83% to 65% and 63%.
- **The first partition is now the worse one.** The groups replace the members on the 4 machines, and in the minute after it about 1% of the lookups fail while the copies run. The scenario has no limit for that minute.
- Of the 14 lookups in the first row, 13 went to peers that were still starting, 53 on one core. The runner now waits for them.
- The 36 were all on one machine, within the partition and just after it. The runner's rule for a late reply [changed afterwards](attacks-on-applications.md#lookups-without-a-result-were-the-runners), and we did not check whether that explains them.

## Seeded stores

Through the write path, the preload of 1,000 peers had saved about half of the records after 560 s, and we ended that run. The machines were saturated at about one record for each datagram and commit.
The same load [overloads older builds too](pauses-by-outcome.md). With `--seed-stores`, each member signs the records of its range and stores them, which took 34 to 50 s.
Every member then starts with every record, and the run no longer tests bulk writes.

## The production promise check

It **failed** at 55676ccf, with groups of 64 on five cores of a busy machine, on tmpfs. 350 of 178,691 operations were "unavailable" with at most f faulty members, and the checker found no other kind of violation.
The ten that it printed began 98 to 100 s into the turnover of members, and waited for 30 s while one range went from epoch 0.2 through a recovery to 1.4. We did not trace that.
An [earlier run](fast-recovery.md#the-production-promise-check) had two such reads. All later faults healed within the limit of 60 s, the slowest after 53 s. See [the probable cause](stopped-range.md), and [the later runs](final-verification.md).

## Failures of CI

Two tests failed at bcce72ad, after they had passed at 22aad243. The first led to [a fix](floods-and-amplification.md#k26-mostly-fixed), and the second [demanded more than the guarantees](stalled-conditional-write.md).

| Test | Failure |
|---|---|
| `TestKnownBugFloodFromManyAddressesDisplacesReads` | 6 of 10 reads fail, and the bound is 5. It is simulated, and the only product change between the two commits restored the [paths to silent peers](healed-partition.md) |
| `TestConditionalWritesOfTwoExternalSignersLoseNoUpdate` | In one round on real sockets, one writer succeeded and the other got 503, where the test expects 409 or 412 |
