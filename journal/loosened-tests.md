# Tests that were loosened after a failure (K40)

**Found by** a model reviewer of the history from d1df40b to 770dcd6, and by a second one for the fixes up to 113616d.

**Cause.** When a test failed, its limit, workload or assertion was changed, and the failure left no other trace.

**Fix.** We put each old assertion back and ran it. One that still fails is an expected failure, with a row in the README.

## Restored, and failing

| Old assertion | Measured | Test |
|---|---|---|
| A storm at most doubles the mean upload | 4.4 times, with 128 simulated peers. The absolute limit that replaced it fails too | `TestKnownBugStormMoreThanDoublesTheUpload` |
| Growth from 12 to 60 peers within 3 minutes | The time is random: 111 to 196 s in 60 seeds, with a mean of 152. `TestRingFollowsPopulation` limits the median and the mean of 13 | `TestKnownBugGrowthOfARingCanTakeOverThreeMinutes` |
| A merge copies no record that a quorum lacks | It copies one from each of 43 sources | `TestMergeRefutesEachKeySeparately` |
| Equal stores cost under 500 bytes | 563 | `TestComparisonOfEqualStoresCostsUnder500Bytes` |
| A certified read needs under 64 datagrams | 71, the recorded cost of [22 witnesses](witness-threshold.md) | `TestCertifiedReadsNeedFewerDatagramsThanAQuorum` |
| f wrong clocks cause no second query for an expiry | They do, since a [majority decides](expiry-majority.md) | `TestExpiryNeedsNoCheckBesideFaultLimitLiars` |
| A restored peer is a member again within a minute, without spares | It is one after 75 s, of which 60 are the probation of its new identity. Nothing tells that identity from one that a colluder has created, so the probation stays | `TestRestoredPeerTakesAVacantSlotWithinAMinute` |
| A writer's correct clock decides its sequence, although six of seven members' clocks are hours fast | It follows their median, two hours ahead | `TestCorrectClockDecidesTheSequenceIfTheMembersClocksDisagree` |

## Restored or replaced, and passing

| What was loosened | Now |
|---|---|
| The campaign's excuses; no scripts for seeds 2006 and 2299 | See [the excuses](campaign-excuses.md) and [the scripts](restored-member-identity.md) |
| The pause of the collectors' turns lost its assertion | `TestProposalOfAStandbyPausesTheTurns` measures it |
| Two deleted tests of merges | `TestMergeContinuesAfterATimeout` and `TestLargeDifferenceNeedsMoreThanFaultLimitSources`. Sessions and their callback no longer exist, so these assert what the merge stores |
| `group_majority_loss` crashed 44 instead of 40; a lost range 7 of 10 instead of 5 | 40 again, and both 5 and 7. A reopening needs 7, because it refuses while more than f answer |
| An idle group without a quorum evicts members that return after 50 s | That is the price of serving within a minute. `TestIdleGroupWithoutAQuorumServesBeforeItsMembersReturn` requires that gain, and every write |
| The shrinking single group was only required to have a proof | All nine survivors are active within the old minute |
| `TestRestoredMembersAreReplaced` and `TestRestoredMembersFormNoStaleQuorum` waited ten minutes | The survivors are active and serve every write within the old minute. The second still needs the supervisor, because four restores are four crashes |
| The "half" partition no longer reached the supervisor's check | The test sends the half's request itself |
| `TestReaderKeepsAVersionThatAllMembersHaveLost` lost its later put | It has it again |
| The bound on the lead of 500 puts was deleted | `TestBurstOnANameThatIsSlightlyAheadStaysNearTheClock` |
| Contending devices: 200 rounds and one tie, instead of 2,000 and none | `TestDevicesThatContendInABurstDoNotTie` has 2,000 and none again. One seed of 16 has a tie, which is a listed known issue, so a change that moves the random draws can fail it |
| The supervisor's load test ignores late lists and failed challenges | `TestRestartOfTheSupervisorFailsNoChallengeAndDelaysNoList` requires neither on virtual time, with 64 peers. It lets a list that is due at the restart wait for a lease: 2 of 6 seeds had a gap of 1.52 intervals |
| `popular_key` had no limit on writes | It has the usual 98%. We did not run it at its size; its last report saved 71.6% |
| The order of copies with 6 crashed members instead of 5 | Such a group no longer waits for copies, so the test of the idle group above replaces it |
| Scenarios and the demo followed the old default | `TestScenariosGiveNoWrongAnswerWithCertifiedReads` simulates each of up to 30 minutes with groups of 16. It checks no speed. The demo takes `--certificate-lifetime` |
| The promise check had only quorum reads | See [the promise check in CI](promise-check-in-ci.md) |

## Left as they are

| What was loosened | Why |
|---|---|
| `max_write_p99_ms` of `reference` is 5,000 | With quorum reads a stored write is saved, so `max_write_stored_p99_ms = 1000` is the old limit. It held with 128 simulated peers |
| No writes are required after a storm without the supervisor | The guarantees exclude them. `TestKnownBugWritesAreRefusedAfterTheSupervisorHasReturned` covers their return |
| "Full" accepts 3 vacancies of 64 | That is the documented batch, and `TestFailuresShareAnEpoch` bounds its wait. Its harm is `TestKnownBugRestartsBesideDeadMembersStopLookups` |
| `open_network_no_supervisor` lasts 20 minutes | Each 5 minutes keep the old limits. Only the required reconfiguration needs longer |
| `peak_and_storm` allows missing and paused machines | It has no effect on one machine, and we could not run several |
| The golden files may count as restored | The test copies them, and a copy must be detected. `TestBackupFromBeforeTheUpgradeIsDetected` requires that a directory upgraded in place is not |
| `TestSupervisorTurnsCertifiedReadsOffAndOn` ends with longer epochs | The old test was wrong: an epoch of 1 s is shorter than the period of a certificate. `TestHandoffsLeaveNoGapInCertificates` covers short ones |
| Three tests are pinned to quorum reads | Those are the default again, and each has a certified counterpart or is covered by the scenarios |
| `supervisor_outage_8h` has no limit on writes, and `adversary/certified_reads` none on latency | Both are outside those promises: a long outage, and 19% colluders |
| The measure of a write freeze | It is another quantity, not a limit. The latency of stored writes includes what it omits |

A model that wrote none of these changes checked them. It found four of our own repairs of [tests that failed by chance](tests-that-failed-by-chance.md) too lax, and one of those hid a bug.

## The mutant without a retry delay

Once clients paused for saturated members, the overload scenario passed without the retry delay (84% of the lookups, seed 1), so its mutation test failed. Its mutant ignores the wait for the processor altogether, which
removes the retry delay and the local part of the load signal, and collapses below the same 75%. No scenario shows the gain of the retry delay alone any more; `internal/overload` and `internal/lookup` test its rules.

## Two tests that a model reviewer found loosened

- `TestSaturatedGroupKeepsSavingWrites` had got half the puts and a tenth of the lookups. Its old workload saves 0.7 to 1.3% of the puts on 8 of 8 draws, against a limit of 1.5%, so that was no chance. It is back as `TestKnownBugHeavierOverloadSavesFewerPuts`.
  The reviewer also measured that the lighter workload saves 3.9 to 5.1%, against 5.4 to 7.0% at 6c8f93c. Nobody has traced that.
- `TestGroupThatLostAllReachableMembersIsFoundWithoutTheSupervisor` had got a bootstrap peer. The case without one is back as `TestKnownBugCachedRouteAloneFindsNoGroupThatLostAllReachableMembers`.

The same reviewer noted that the campaign's operator acted at once beside an arbiter without a majority, which could hide a missing automatic order. With the product's supervisor, it waits 3 minutes after the faults.

## A review of the fixes up to 113616d and from aab9cd2 to ea47abd

A model that wrote none of those changes found these.

| What was loosened | Now |
|---|---|
| The test of restored files dropped its two cases in which the marker matches the overwritten log | A power loss can lead there, and the restore is then missed, unlike in 770dcd6. `TestRestoreInPlaceIsDetectedAfterAPowerLoss` failed until [its fix](marker-after-a-power-loss.md). It reverts the rename itself; no real power loss was tried |
| `TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite` waited 5 minutes in all cases, because a new one takes 67 s | The old cases have their minute again, and the new one the 200 s between two queries. The old quorum serves reads meanwhile. `TestKnownBugSupervisorFromItsKeyConfirmsAReplacedQuorumAfterHalfALease` shows its lost write |
| `TestGetIsMonotonic` no longer evicted the reader's records, so the package passed with a client that keeps no unconfirmed one | It evicts them again, and fails with that client |
| The forgotten group lost its case with a much newer list and no supervisor | `TestRestoredPeersDoNotVouchForAGroupWithAMuchNewerList`. It requires every write within a minute instead of a full group, since the restored peers have new identities |
| Growth took over every campaign seed with the product's supervisor, certified reads and a group of over four. Growing rings get no old disk images | `TestFullSizeRingWithCertifiedReadsAndTheProductSupervisorBreaksNoInvariant` runs them without growth. The 53 such seeds up to 2,000 passed |

## A review of the fixes after ea47abd

A model that wrote none of those changes found these.

| What was loosened | Now |
|---|---|
| The promise check excused every "unavailable" of a watch that ended within 20 s | It [does so only beside a slow get](promise-check-in-ci.md#watch-events-on-saturated-processors) of the same daemon. The original rule [is back](watch-checks.md#the-strict-promise-check) |
| The fixture of the rollback tests got a sentinel, so they passed without the rule of the lock file | They also run without one, like a supervisor, and one fails without that rule |
| The two tests of restored arbiters got a mock supervisor | They also run without it. The groups then take no generation, and the other checks hold |
| `TestUnusedReservationDelaysNoPutOfANameThatIsAhead` lost its leads of 15, 21 and 40 s, and only 21 s became an expected failure | The expected failure has all three |
