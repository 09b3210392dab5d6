# Wrong clocks of a majority erased live values at once (T16)

**Found by** a model's review of the tests. `TestExpiryAssumesThatAMajorityOfClocksIsRight` required a false "expired", and `TestRangeWorksAfterAllClocksWereFast` required
a lost value. A small network with one host or time source violates that assumption with one wrong step, and its members erased all values with a lifetime within minutes.

**Cause.** Erasure cannot be undone, and followed the latest measurement of the network time alone.

| Second source of time | Verdict |
|---|---|
| The supervisor's clock | Not built. In those networks it has the same source. Elsewhere, one slow clock would keep every expired value on all disks |
| The member's wall clock at its start | Not built. A peer with a slow clock that restarts often would never erase anything |
| The member's monotonic clock | Chosen. No time source steps it |

**Fix.** A member erases values and drops blobs by the lowest of its measurements of the last 16 list intervals, four hours by default, each advanced by its monotonic clock.
So a member that has measured the right time erases nothing by a step forward until that has lasted so long, and ordinary erasure goes on meanwhile. Which blobs a member still *needs* follows the latest measurement, as before.
That is reversible, and a member that lagged in it would refuse to sign the checkpoints of the others.

**Cost.** A suspend and a correction of slow clocks look like such a step. For four hours after one, that member erases late by the length of the step.

**What remains.**

- Clocks that stay fast for longer erase the values: `TestKnownBugClocksThatStayFastEraseLiveValues`. So does a member whose first measurement after its start is wrong.
  The first version of the test showed that, because it stepped the clocks just after the start. Such a run equals one after a long power cut, in which the values must be erased.
- Reads say "expired" meanwhile: `TestKnownBugMajorityOfFastClocksReportsALiveValueAsExpired`. [A reader has no better clock](expiry-majority.md).

**Tests.** `TestStepOfAllClocksErasesNoLiveValueWhileItIsRecent` failed before the fix. `TestRangeWorksAfterAllClocksWereFast` now requires the value. Its checks of the range after a loss moved to the expected failure.

## The fix is incomplete

A model tester lost live values on real processes by a step that was shorter than the hold. 40 peers in two groups of 7 started with equal clocks, and none restarted.
All clocks stepped forward by an hour, and were corrected. In the failing runs, 6 to 18 of 40 values stayed unavailable, and in one, 14 of 40 blobs were "not found".
After 10 intervals, all values were readable just after the correction, and were lost later.

| Length of the step, in list intervals | Runs with a loss |
|---|---|
| 14 (3.5 hours by default) | 2 of 2 |
| 10 (2.5 hours) | 2 of 2 |
| 6 (1.5 hours) | 0 of 1 |
| No step | 0 of 1 |

One run with 30 peers in four groups lost nothing either.

**Cause,** from reading. Slots rotate during the step, and the hold does not cover newcomers. The tests of the fix had no spare peers.

- A peer without slots or records never measures (`pruneStore`). Its first measurement is therefore wrong although it started with the right time, and it erases at once.
- `MayBePruned` accepts an erased copy by `HasPassed`, which uses the latest measurement, and after the correction by the claims of a majority. An erased copy has the same version, so it is not repaired. Rotation then removes the last holders.

**Next to try,** as the tester suggests; untested. Seed `earlier` for idle peers, use the held cutoff in `HasPassed`, and fetch the value of an erased record that is live again.

**Test.** `TestKnownBugRotationDuringAStepOfAllClocksErasesLiveValues` is an expected failure, with a control. The loss depends on how many members rotate:
a first version, with 28 peers and a group of 7, showed it with two of three seeds. The test has 40 peers and a group of 4.
