# Colluders that had left a group could certify beside its recovery

**Found by** a model developer, by reading, during [an earlier fix](certificate-threshold.md). It was never shown on real processes, because it needs 12 colluders in one header.

**Cause.** Readers accept the header of an earlier configuration, and a signature does not say whether its signer is still a member. So 12 former colluders and 31 honest members made 43 signers, while the other 33 members were recovered
and saved newer writes.

**Fix.** Under another configuration's header, a certificate needs 53 signers. Even with 21 colluders, 32 are then honest members, and one of those has not promised. The rule is the header's fault limit plus half of the certified size.
`spec/certificate_threshold.pml` checks it, and finds the old threshold as `WEAK_FORMER_COLLUDERS`.

**Wrong guess.** We had rejected 53 for its lack of slack, and believed that a fix needs a new signed statement. But a missing certificate only makes readers ask a quorum.

**A regression on the way.** A group of 7 that replaced two members had a gap: its collector began a round that the old header could not complete, and waited for that to fail. It now starts none under such a header,
and starts one as soon as the new header arrives. `TestHeadersFollowTheMembersWithAndWithoutTheSupervisor` showed it, and passes unchanged.

**Tests.** `TestFormerMembersDoNotCountAsSigners` was an expected failure. `TestThresholdIsAQuorumOfTheCertifiedConfiguration` requires the exact threshold for all sizes.

**Cost.** No format changes. While over 11 members of the header have left or do not sign, instead of over 21, reads use quorums. With the supervisor, that lasts from a handoff until its new header, which every epoch now requests.
Without it, a group certifies for about 10 fewer replacements. A reader of 770dcd6 still accepts 43 signers, and a new one refuses such a certificate from a collector of 770dcd6.

**What remains.** 12 colluders among the current members break a recovery from 33 for [both kinds of read](recovery-fault-limit.md).
