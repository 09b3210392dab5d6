# A probe kept the timeout of one peak of the load

**Found by** a model developer: `TestSaturatedGroupReplacesItsDeadMembers` failed on 9 of 56 seeds, and on its own when random draws moved. A member of 16 crashes every 17 s, and the first handoff ended only after the sixth crash.

**Causes,** from traces of every probe and report:

- A probe's timeout includes 32 times the load signal, read once at its start. That signal varied from 40 to 660 ms within seconds, so timeouts ranged from 7 to 44 s, although running members answered within 4 s.
  A vacancy needs a majority of reports, and came about 50 s after the crash.
- The timer that marks a probe as overdue kept its peak too, and could expire after the probe. No other member was then pinged to check the local link, so the probe was repeated with twice the timeout.
- The group waits up to a minute for its learners unless a third of its slack is vacant. Under load, two more members had died by then.

**Fix.** Both timers read the signal every second, and expire once it allows. The wait for learners also counts the member's own suspects, and probes that only the load keeps from timing out.

| Variant | Seeds that lost the majority |
|---|---|
| Before | 9 of 56 |
| Only the probe's timer | 3 of 24 |
| Only the shorter wait for learners | 6 of 64 |
| Both timers | 6 of 100 |
| **Both timers and the shorter wait** | 2 of 80 |
| That, and the same timer for agreement rounds, which skip an unresponsive proposer | 2 of 80 |

These samples do not show that the shorter wait helps beyond doubt. In the two remaining failures, two rounds failed, and a crash hit a handoff with a bare quorum.

Another model developer traced the 2 failures of 80 at ea47abd. In both, the first decision came with a bare quorum, and that was lost before the successor was active: once by a crash, and once by a promise to a recovery that was ordered in the same second.
The recovery that remained needs one plan from nearly all survivors, and each further crash changed the plan before they had agreed or even noticed it.

**Failed attempt.** Those traces show members that withdraw a report of a stall whenever the load signal rises. Keeping the report changed nothing measurable: 2 of 80 seeds failed either way, and 13 instead of 16 of 80 with the crashes within 120 s.
It could cause needless recoveries under load, so it was dropped.

**Test.** `TestProbeThatStartsAtAPeakOfTheLoadEndsAfterIt`.

**Cost.** Under a load that fluctuates, a slow member has the time that its lowest value allows, and never less than without load.

**Open.** With a crash every 10 s, a prototype of this fix still lost the majority on 10 of 12 seeds (`TestKnownBugSaturatedGroupDetectsAFastStormTooLate`). Silence alone takes 24 s to notice, and the rest is the time of probes, copies and
a handoff on a saturated processor. Smaller multiples of the signal would be tuning against the eviction of slow members, and were not tried.
