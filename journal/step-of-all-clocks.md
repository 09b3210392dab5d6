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
So a member that has measured the right time erases nothing by a step forward until that has lasted so long, and ordinary erasure goes on meanwhile.

**Cost.** A suspend and a correction of slow clocks look like such a step. For four hours after one, that member erases late by the length of the step.

**What remains.**

- Clocks that stay fast for longer erase the values: `TestKnownBugClocksThatStayFastEraseLiveValues`. So does a group most of whose members start together with the wrong time.
  The first version of the test showed that, because it stepped the clocks just after the start. Such a run equals one after a long power cut, in which the values must be erased.
- Reads say "expired" meanwhile: `TestKnownBugMajorityOfFastClocksReportsALiveValueAsExpired`. [A reader has no better clock](expiry-majority.md).

**Tests.** `TestStepOfAllClocksErasesNoLiveValueWhileItIsRecent` failed before the fix. `TestRangeWorksAfterAllClocksWereFast` now requires the value. Its checks of the range after a loss moved to the expected failure.

## The first fix did not cover newcomers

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
- A member *needed* blobs by its latest measurement, so a newcomer did not even copy them. I had taken that for reversible, but rotation removes the holders.

**Fix.** The hold belongs to the group (`pruning/hold.go`). With its first measurement, and with each that is ahead of its earlier ones, a peer asks the members how far they lag and for how much longer.
It takes over what most of those that have measured report, and more than f. That hold delays its erasure, decides which blobs it needs, and which erased records it accepts.
Only the remaining time is passed on, so churn cannot extend a hold. A member's own hold still delays only its own erasure: after a suspend it must not wait for blobs that the others have dropped.

| Option | Verdict |
|---|---|
| Idle peers measure too, as the tester suggested | Not built. It misses peers that start during the step, and the blobs |
| No erasure in the first four hours after a start | Not built. It breaks the 6 hours of erasure after every restart, and a peer that restarts often would never erase |
| The hold of f + 1 members | Rejected. The colluders and one resumed laptop could make a newcomer wait for dropped blobs |
| The hold of half of the members | Failed `TestHoldOfASuspendedMinorityIsNotTakenOver`: three of the six others were enough |
| **The hold of most members** | Built |

**Cost.** Two new messages. A query at a peer's first measurement, and at each measurement for four hours after a step or a suspend.
My first version asked all 64 members, which cost 1.4 datagrams per peer-second in the minute in which 400 simulated peers first measured. It now asks 12, and the rest only if one has a hold or four are silent.
After a correction of slow clocks, or a suspend of most members, newcomers erase late too, until the hold ends. `spec/blob.pml` has no steps of all clocks, so only tests cover this rule.

**Tests.** `TestRotationDuringAStepOfAllClocksErasesNoLiveValue` was the expected failure. Without the fix, `TestNewcomersDuringAStepOfAllClocksCopyAndKeepLiveValues` keeps 5, 0 and 0 of 8 copies with 6, 12 and 40 peers,
and `TestMembersThatRestartDuringAStepOfAllClocksTakeOverTheRestOfTheHold` none of 14. `TestRestartedMemberAsksItsWholeGroupOnlyDuringAStep` covers the sample.

## The second fix did not cover resets

A model tester ran a plain reset of a group of 7 during a short step, beside 55 spare peers that had started with the right time. In the worst run, all 40 values and 40 blobs were lost.

**Cause.** The members of the new group had never measured, so none had a hold, and the old members were not asked.

**Fix.** A peer that has not measured yet notes the steps of its own wall clock, and reports them as its hold. The hold of most members counts, as well as that of most members that have measured.
At its first measurement a peer keeps only the group's hold, so a corrected clock of one peer delays nothing.

| Option | Verdict |
|---|---|
| Ask the old group, or let the loader pass the hold on | Not built. After a rollback the old group may be gone, and each further way to form a group would need its own transfer |
| Erase nothing for four hours if too few members have measured | Not built. It delays erasure after every restart of a network, and the group would refuse the records that its sources have rightly erased |
| **The steps that the newcomers have seen** | Built |

**Cost.** If most members of a new group were suspended, or had slow clocks corrected, in the last four hours, that group erases late. Members that all start during the step still erase at once.

**Test.** `TestResetDuringAStepOfAllClocksKeepsLiveValues` keeps 0 of 14 copies without the fix.

## Nor a quick rolling restart

The same tester restarted seven members, one at a time, during a step, and lost all values and blobs in 3 of 3 runs with a shortened list interval.

**Cause.** A restarted member asked for the hold with its first measurement, after 112 s by default. If all restarted within that time, nobody had one.

**Fix.** A peer that starts with a slot asks for the hold at once, against its wall clock, and reports it like a step of its own. We did not measure at the start instead: a group that boots with wrong clocks would then drop blobs before they are corrected.
A stored hold would not help, because the monotonic clock does not outlast a restart.

**Cost.** 12 further requests at such a start, or up to two for each member if several are down.

**Test.** `TestQuickRollingRestartDuringAStepOfAllClocksKeepsLiveValues` keeps 0 of 14 copies without the fix.

## Nor a rolling restart beside a dead member

A model tester restarted six members, a second apart, beside a dead seventh, and lost all values and blobs in 2 of 2 runs.

**Cause.** A query that found a hold waited for all members, so for 4 s beside a dead one. Until then the restarted member reported no hold, and the later ones found too few supporters.

**Fix.** Once a majority has answered, a restarted member adopts the result that the timeouts of the others would give. Each further reply replaces it, so the final hold is the same as before. We did not end the query early: the first replies may be those of a few suspended members.

**Cost.** No further messages. An interim hold that later replies withdraw can be reported to another starting member for up to 4 s. It needs more supporters than the fault limit, like any other.

**Test.** `TestRollingRestartBesideADeadMemberDuringAStepOfAllClocksKeepsLiveValues` keeps 0 of 14 copies without the fix. With it, the tester's script lost nothing in one run on real processes.

## Open: a reset to peers that started during the step

The same tester restarted 55 idle peers during a step, and then reset the range. One run lost all values and blobs, and the other lost all values when two members stopped.

**Cause.** A peer without a slot asks nobody at its start, and has seen no step. Its first measurement asks only the new group, and the loader passes no hold on.

| Option | Verdict |
|---|---|
| Every idle peer asks some group at its start | Not built. Such a peer has no sign of a step, so every start in every network would pay 12 requests, also in a storm. That needs a measurement, for which no time was left |
| The loader passes the old group's hold on | Not built. It needs a new field in the load, and a rule for when to trust it |

**Test.** `TestKnownBugResetToPeersThatStartedDuringAStepOfAllClocksErasesLiveValues` keeps 4 of 14 copies.
