package certified_test

import "testing"

func TestGrownGroupWithoutAQuorumCannotCertifyUnderTheOldHeader(t *testing.T) {
	f := newSizedFixture(t, 11)
	f.requireSequence("a", 0, 0)
	for range 4 {
		f.members = append(f.members, f.startMember())
	}
	f.network.GroupSize = len(f.members)
	f.startEpoch()
	// Eight members are a quorum of the old header. A recovery may have replaced the group with the other seven.
	for _, member := range f.members[8:] {
		member.Kill()
	}
	f.RunFor(4 * lifetime)
	f.requireNoAnswer("a certificate by 8 of 15 members")
}

// Under an earlier header, a group of 4 counts as one of 6, whose quorum is 5.
func TestGroupThatIsNotFullCertifiesAfterAnEpochWithTheSameMembers(t *testing.T) {
	f := newSizedFixture(t, 4)
	f.network.GroupSize = 64
	f.startEpoch()
	f.RunFor(4 * lifetime)
	f.requireSequence("a", 0, 4*lifetime)
}
