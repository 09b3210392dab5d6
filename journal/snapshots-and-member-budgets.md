# Any client filled the snapshots, and a member had no budget (J16)

**Found by** model developers, by reading: see [the stopped range](stopped-range.md) and [the earlier audit](stranger-exhausts-calls-and-processor.md).

**Symptom.** 256 summary requests took all snapshots of a source, so that the comparisons of a recovery needed a descent. A faulty member could have 2,000 proofs verified a second.

**Causes.** Snapshots went to whoever asked first. Known senders were exempt from the admission rule without a bound.

**Fix.** When the table is full, a member of a related group evicts a stranger's snapshot, or else one of the requester with the most. A known sender is exempt for 128 kB a second, which exceeds the
default upload, and each message counts as at least 1 kB. Beyond that it passes the admission rule, which refuses only at a busy peer.

**Cost.** None below those limits. Each faulty member can still cause about 2,000 signature checks a second, so 21 of them, with 1 Mbit/s each, can occupy two cores of one victim (computed, not measured).

**Tests.** `TestStrangersAndFaultyMembersLeaveSnapshotsForOtherMembers` and `TestBusyMemberVerifiesALimitedNumberOfProofsOfAFaultyMember` fail without the fixes.
