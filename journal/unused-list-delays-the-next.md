# An unusable list blocked the next one for 3 minutes (N43)

**Found by** two model testers, of membership and of limits, on real processes.

**Symptom.** 26 of 64 peers crashed, and their replacements started 10 s apart. The range was unavailable for 252 s, of which 60 are probation.

**Cause.** The first new peer caused a list with too few running peers for a recovery. An unused list postponed every other for 9 heartbeats, so that learners can finish their copies.

**Fix.** That wait applies only while the list has as many running peers as the group has slots. Otherwise the [ordinary rule](list-without-running-candidates.md) applies after one heartbeat.
We rejected no wait at all, on paper: peers that start seconds apart would change the list, and so the plan, faster than the survivors can sign one.

**Cost.** A group that lacks peers can get a list in every heartbeat while new ones arrive.

**Rerun** on real processes, once: 91 s instead of 252, and 70 s if all peers start together.

**Test.** `TestUnusedListThatCannotFillTheGroupDelaysNoOther` fails without the fix.
