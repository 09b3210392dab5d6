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
So a step forward erases nothing until it has lasted that long, and ordinary erasure goes on meanwhile. Which blobs a member still *needs* follows the latest measurement, as before.
That is reversible, and a member that lagged in it would refuse to sign the checkpoints of the others.

**Cost.** A suspend and a correction of slow clocks look like such a step. For four hours after one, that member erases late by the length of the step.

**What remains.**

- Clocks that stay fast for longer erase the values: `TestKnownBugClocksThatStayFastEraseLiveValues`. So does a member whose first measurement after its start is wrong.
  The first version of the test showed that, because it stepped the clocks just after the start. Such a run equals one after a long power cut, in which the values must be erased.
- Reads say "expired" meanwhile: `TestKnownBugMajorityOfFastClocksReportsALiveValueAsExpired`. [A reader has no better clock](expiry-majority.md).

**Tests.** `TestStepOfAllClocksErasesNoLiveValueWhileItIsRecent` failed before the fix. `TestRangeWorksAfterAllClocksWereFast` now requires the value. Its checks of the range after a loss moved to the expected failure.
