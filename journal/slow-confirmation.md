# Dead members slowed the confirmation of a restored supervisor

**Found by** a model tester, on real processes. With a dead member in each group, a restored supervisor took 39 to 71 s to confirm 64 to 128 ranges. For 4,096 groups that is about 45 minutes (computed), where the status says 10.

**Cause.** Each confirmation waited for all members, so for a timeout of 5 s, and only 8 were pending at a time.

**Fix.** A confirmation ends with the reply that exceeds the fault limit, which decides it in any case, and 32 are pending. 4,096 groups then take a little over two minutes (computed).

**Test.** `TestDeadMembersDoNotDelayTheConfirmationOfARestoredSupervisor`: 64 groups took 46 s of virtual time before, and take 10 s.

**Still open.** While one range is down, the supervisor stays unconfirmed, so another group that restarts is read-only until a reset. A lease for the confirmed ranges alone needs a change of `spec/fence.pml`, for which there was no time.
