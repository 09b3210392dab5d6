# A slow handoff became a recovery, and the recovery stopped reads

## Problem

With 25,000 peers, [one range was unavailable for over 135 s](where-the-time-goes.md#after-hedged-reads-and-background-copies), so the audit could not read 560 saved writes. The production promise check
[had a recovery during a turnover](ladder.md#the-production-promise-check). The logs of both were gone. **So the causes below are reproductions with the same symptoms, and no trace of those runs.**

The runner now [describes such a range](../scenarios/README.md) in `incidents`: the members' states at each poll, also during the audit, and how many stores hold the unreadable versions.

## Wrong guesses

| Guess | Result |
|---|---|
| The runner stops something at the end of the measurement | Only the load and the churn end. A process that it has ended counts as one crash |
| The return of the supervisor | By reading, it then signs only countersignatures and urgent lists. One simulation with that return showed no effect |
| The range was the target of the attack | That was `00010010*`, which was out for 45 s, and has the most popular key. `01000111*` is an ordinary range |
| 82 full groups of 256 show a slow refill | Up to three dead members keep their slots for 15 minutes, so about a quarter of the groups are full after any storm. Before the storm, 141 were |
| The survivors of a recovery spend their time on comparisons | They did, but duplicate records cost twice as much |

## Reproduction

A storm among 400 simulated peers has four groups, and none is as unlucky as the worst of 256. So we made every group unlucky: 200 peers in two groups on rented cores, 10% colluders, and 22% crashes in four minutes.
One of six runs then had the symptom: a range that served until the audit began, and no longer for over two minutes.

1. A copy in the background took two to four minutes, and an epoch came about every 100 s. So 4 to 11 members were incomplete, and only 39 to 43 honest ones could vote on a successor or sign a checkpoint.
2. The incomplete members lost their partial votes at the next freeze.
3. `partial_writes` makes the stores differ by 150 to 400 records, so a handoff took 20 to 55 s. With 11 vacancies, it got 5 s.
4. The arbiter ordered the recovery 80 s after the request, because it was in a handoff itself. The promises then stopped the reads.
5. All survivors merged each other, once for each of two predecessors. After 130 s, one of the 22 that a read needs was ready.

## The takeover of a recovery

Step 5 needs no busy processor. In a test of `statesync` with the default upload limit, 54 survivors merge each other twice, and 400 records of 1 kB are each on a minority. About 20 MB must move. One seed:

| Variant | 22 members are ready after, s | MB sent | Of these, records |
|---|--:|--:|--:|
| Before | 40 | 318 | |
| A source answers one comparison from one snapshot | 36 | 332 | 197 |
| That, and the second merge follows the first | 55 | 350 | 253 |
| Both, and a hedge waits for twice the usual duration of a fetch | 21 | 133 | 77 |
| **Both, and at most 64 duplicate requests are pending** | **14** | 85 | 48 |
| The last without the snapshot | 18 | 97 | 46 |

**The hedges were the cause.** Every source was late because all others were fetching from it, so each record was requested over ten times. Without the limit, the other changes gain nothing. We did not measure the limit with both merges at once.

The limit applies only to recoveries: beside 21 stalling sources it delays a single merge by 5 s, where the test allows 3. Omitting the list of entries that only the requester holds gained nothing, and was not kept.
We kept the recovery's rule that takes the records of every source, although colluders can add their own: a distant source may be the only honest one with a saved write.
Any client can fill a source's 256 snapshots, which only brings the former cost back.

In the simulated ring, with a build that certifies no checkpoint in one range, and so forces its recovery:

| Ready members after the promises; a read needs 22 | Before | After |
|---|--:|--:|
| Seed 1 | 31 after 44 s | 33 after 18 s |
| Seed 2 | 12 after 37 s, 28 after 58 s | 24 after 23 s |
| Seed 3 | 13 after 88 s | The range had no epoch |

The builds also differ in other changes, so a seed gives them different groups.

## The other changes

| Change | Gain by itself | Cost |
|---|---|---|
| A frozen newcomer keeps its partial votes on reads. `spec/partial.pml` has the case | A read in a handoff with 10 complete and 3 incomplete members of 16 takes under 2 s instead of 23 | None known |
| The timeout of a stall falls from 40 s at 10 vacancies to 5 s (handoff) or 10 s (agreement) at 21, instead of at once at 11 | A checkpoint that takes 15 s causes no recovery | **This loosens a tested limit on purpose.** With 11 vacancies, 11 silent colluders now delay the recovery by 38 s instead of 5 or 10. With 16, six do so by 22 to 24 s |
| A newcomer's copy leaves the background once the next epoch is pending | Little: see the longest copies below | Included below |
| The timeout of a silent supplier does not lengthen those of the next requests | The last part of a copy beside 21 dead members takes 23 s instead of 71 | None known |

The last one explains the [copy that stalled for 90 s](attacks-on-recoveries.md) better than our guess of that time, about incomplete suppliers. The last part of a copy has one request at a time. Each dead member then
looked like a slow downlink, and doubled the timeout, up to 32 s. A simulated newcomer had a complete store but for one part, and waited like that for over 50 s.

We did not build a probe that postpones a recovery while reads work. Its 6,000 datagrams would time out in just the groups that are slow.

## The turnover

Three turnovers with real processes, on five shared cores and tmpfs, had no recovery: two before the changes and one after. But their handoffs with 11 or more vacancies needed 2 to 5.4 s until a quorum was ready, against the limit of 5 s.
In one before the changes, three members had already reported a stall. We infer that the failed check, on a busier machine, crossed that limit.

## All changes together

Simulated, at 5b8bd245 and cc31611c. The first storm has seeds 1, 2 and 3, and the second only seed 1. None of these runs had a recovery or a lost write.

| Storm | Build | Failed lookups | p99, s | Writes saved, % | Reports of a stall | Longest copy, s |
|---|---|--:|--:|--:|--:|--:|
| The unlucky groups above | Before | 0; 9; 78 | 2.9; 4.7; 8.9 | 98.8; 99.4; 93.2 | 6; 0; 39 | 204; 179; 267 |
| | After | 0; 6; 18 | 2.0; 4.9; 5.7 | 100; 98.7; 90.8 | 0; 2; 11 | 204; 163; 207 |
| The whole storm: 400 peers, 5% colluders, `--cpu-slowdown 1.5` | Before | 6 | 2.6 | 99.9 | 5 | 203 |
| | After | 0 | 1.0 | 100 | 0 | 220 |

`sustained_overload` with 256 simulated peers had two recoveries at c45f0dd7, and the first stopped all lookups for 90 s. At 30d7314f it has none, and passes.

**The [next real run with 25,000 peers](../reports/full-size/25000-cc31611c.json) had no recovery and no unreadable write.** The longest pause of writes fell from 231 to 97 s, and the datagrams of requests for an order from 23,751 to 3,015.
It is one run, with other changes too, and its median machine was 62% busy instead of 72%. The production promise check also passed at cc31611c.

## Open

- **Copies are hardly faster.** On machines that are 80% busy, one still takes two to three minutes, and up to eight members are incomplete. A group with many colluders can still need them for its next epoch.
- **Handoffs beside seven or eight colluders took 30 to 80 s in that real run.** In one, 39 members reported a stall just before the checkpoint came, so recoveries can still occur.
- An order waits for the arbiter's own handoff, and then ends a handoff that may be nearly complete.
- A group that is short of honest complete members starts over 20 checkpoint merges, whose comparisons add to its load.
