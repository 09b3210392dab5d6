# A replaced group kept certifying (U8)

**Found by** a model tester of reads, on real processes.

**Symptom.** A group grew from 18 to 24 members. Before it had a new header, a partition left 13 old members on one side, and the supervisor recovered
the group on the other. The 13 went on certifying their old state: replaced values, deleted values and a false "not found". No member was faulty.

**Cause.** Under the header of a smaller configuration, `ComputeThreshold` demanded only enough honest signers to intersect a write quorum: 13, where the
quorum is 17. A recovery guarantees only that the old configuration has no quorum left.

**Fix.** The threshold is a quorum of the header's configuration and of the certified one. A statement names the fault limit f and not the size, so under
another configuration's header the size counts as min(3f + 3, `group_size`). `spec/certificate_threshold.pml` checks the rule against writes and recoveries.

**Rejected.**

- *The size in the statement.* Old and new members would sign different bytes, and collectors would exclude each other's members as senders of invalid shares.
- *2f + 1.* That is the quorum of only one of the three sizes. The model finds a counterexample (`WEAK_SMALLEST_SIZE`).
- *Only the configuration's own header.* Every handoff would leave a gap, and four handoffs without the supervisor would end certification.

**Wrong guess.** The first scripted test grew a group from 5 to 9, and passed without the fix: an honest collector starts no round if the header holds less
than a quorum. 11 to 15 is the smallest growth that shows the bug.

**Regression.** A model tester of the fix found that a group of 4 below `group_size` stopped certifying at its first epoch. Its members had not changed, so it kept the old header, under which it needed 5 signers.
A group renews its header whenever that demands more than its quorum: `TestGroupThatIsNotFullCertifiesAfterAnEpochWithTheSameMembers`.

**Tests.** `TestGrownGroupWithoutAQuorumCannotCertifyUnderTheOldHeader`, and `TestThresholdIsAQuorumOfTheCertifiedConfiguration` for all sizes.

**Cost.** No format changes, and a full group's threshold is the same. A group that is not full needs up to two more signers from a handoff until its new
header, so its reads may use quorums for those seconds. A reader of 770dcd6 still accepts the lower threshold, but upgraded collectors do not produce it.

**Former colluders** still counted under a header that held them: with 12 in one header, 31 honest members certified beside a recovery by the other 33, although the group itself had no colluder left. See [that fix](former-members-certify.md).
