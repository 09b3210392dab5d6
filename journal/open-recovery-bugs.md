# Open bugs of recoveries and merges

Model testers found these in 078f0318. None is fixed, and each has an expected failure. "Test" figures are from virtual time, with `POLLEN_TEST_SEED` 0 to 3.
The names omit the prefix `TestKnownBug`. The first two are in `internal/testnet/simulate`, and the others in `internal/host/node`.

| ID | How it showed | Test | Measured | Target; bound |
|---|---|---|---|---|
| N37 | Real, 6,500 peers on 130 machines: with a third cut off, the larger side answered 4% of its lookups | `PartitionOfBusyMachinesFailsLookupsOnTheLargerSide` | 6 to 64% answered, 60 to 90 s after the cut | 99%; the audit reads every saved write |
| N38 | The same run: after a fifth was lost, ranges with a majority were silent for up to 222 s | `RecoveryOnBusyMachinesExceedsAMinute` | 0 to 2% answered, 60 to 90 s after the crashes | The same |
| N39 | Simulated: under load, mostly 4 to 40 of an arbiter's 47 members consented to an order at once | `ArbiterMemberWithdrawsItsConsentDuringEachSample` | 5 withdrawals in 25 s | 0; 5 |
| N39 | Simulated: an order waited 50 s behind two other epochs | `OrderWaitsForTheHandoffOfTheArbiter` | 89 to 140 s; 14 to 18 s without the handoff | 60 s; 170 s |
| N40 | Simulated: 37 survivors requested their recovery after 88 s | `SurvivorsThatSuspectEachOtherDiscardTheirReports` | 35 to 43 s; 15 s with all paths | 25 s; 75 s |
| N41 | Simulated, with free computation: 7 of 16 ranges exceeded 60 s | `ChainOfStalledRangesExceedsAMinute` | 90 to 112 s for 16 ranges | 60 s; 135 s |
| N45 | Real: all 64 members of a group took the client role, and its reads failed for 63 to 67 s | `DrainingAWholeGroupStopsItsReads` | A read takes 58 to 59 s, if the copies take 60 s | 2 s; 65 s |
| N53 | Real: the lower halves of merges went through 15 to 34 epochs | `MergeDecidesEmptyEpochsWhileItCopies` | 8 epochs in 55 s | 1; 12 |

## Causes and leads

- **N37, N38.** Messages to dead peers, probes and unpaced copies saturate cores that carried the load before. The tests put 30 or 35 peers on one slowed core. With free computation, the windows passed on each of seven runs.
- **N39.** `Arbiter.SampleConnectivity` clears its result before each sample. An ordinary order needs an epoch of its own, so it waits for the running handoff.
- **N40.** `Reports.listCountedReporters` takes a survivor for the other side of a partition if either suspects the other. A tester's patch that omits only reports which accuse many answering members gave 18 to 21 s in the test. It changes the rule for partitions, and has had no review.
- **N41.** Each range waits for the recovery of the next. In a tester's incomplete experiment, every fourth range named the supervisor, and none exceeded 60 s.
- **N45.** Resigned members count towards the loss of a quorum, and the plan evicts all of them at once. Untried: count only failed members.
- **N53.** Members that hold the sibling's records start an agreement, and a proposer without them proposes the unchanged members. Untried: wait until a quorum says that it holds them.

## What failed in the tests

- The overload has a narrow range. For N38, a slowdown of 30 showed nothing, 36 showed it on 7 of 11 seeds, and with 42 one seed of four was overloaded before the fault. So both simulations take the first seed that is healthy before the fault and misses after it. Their shares vary too much for a bound above zero.
- With a slowdown of 55, N37's group still answered only 20 to 82% of the lookups 50 s after the partition had ended.
- In a group of 16, N40 stayed under the promised 60 s (at most 58 s on eight seeds), so its target lies between the runs with and without the patch.
- With round trips of 80 ms, N41 took 60 to 80 s, too close to its target. The test has 200 ms.
