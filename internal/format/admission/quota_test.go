package admission

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// makePeers returns peerCount peers on each of addressCount public addresses. Each kind has its own IDs.
func makePeers(kind byte, firstAddress, addressCount, peerCount int) (peers []Candidate) {
	for index := range addressCount * peerCount {
		address := byte(firstAddress + index%addressCount)
		source := Source(getAddressPrefix(netip.AddrFrom4([4]byte{198, 18, address, 1})))
		peers = append(peers, Candidate{Contact: &ring.Contact{ID: identity.ID{kind, byte(index)}}, Source: source})
	}
	return peers
}

// listNewPeers returns the peers of a list that are no members. Those that may fill any vacancy have no MemberID.
func listNewPeers(members, drawn []Candidate) (peers []Substitute) {
	quota := NewQuota(members)
	selected := quota.Select(drawn, nil, len(members), ring.MaxCandidates)
	for _, peer := range append(selected, quota.SelectSpares(drawn, nil, len(members), len(selected))...) {
		if !slices.Contains(members, peer) {
			peers = append(peers, Substitute{Candidate: peer})
		}
	}
	return append(peers, quota.SelectSubstitutes(drawn)...)
}

// decliningGroup is a full group whose members other than running have left. Only those slots become vacant.
type decliningGroup struct {
	running, departed, joined []Candidate
	// idle holds the running peers without a slot.
	idle []Candidate
}

func newDecliningGroup(running, idle []Candidate) *decliningGroup {
	return &decliningGroup{running: running, departed: makePeers(1, 50, ring.MaxGroupSize-len(running), 1), idle: idle}
}

func (g *decliningGroup) listMembers() []Candidate {
	return slices.Concat(g.running, g.departed, g.joined)
}

func (g *decliningGroup) fillVacancies(listed []Substitute) {
	for _, peer := range slices.Backward(listed) {
		isReplaced := func(member Candidate) bool {
			return peer.MemberID == identity.ID{} || peer.MemberID == member.Contact.ID
		}
		if index := slices.IndexFunc(g.departed, isReplaced); index >= 0 {
			g.departed, g.joined = slices.Delete(g.departed, index, index+1), append(g.joined, peer.Candidate)
			g.idle = slices.DeleteFunc(g.idle, func(other Candidate) bool { return other == peer.Candidate })
		}
	}
}

// countCollectedSlots returns the slots that addressCount addresses hold after 20 lists, if their members ignore the supervisor.
// The members of the full group other than running have left.
func countCollectedSlots(t *testing.T, running []Candidate, addressCount int) int {
	g := newDecliningGroup(running, makePeers(2, 100, addressCount, 100))
	for range 20 {
		g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(running, g.idle)))
	}
	require.NotEmpty(t, g.joined)
	return len(g.joined)
}

func TestAddressesThatHideTheirMembersStayWithinTheFaultLimit(t *testing.T) {
	require.LessOrEqual(t, countCollectedSlots(t, makePeers(0, 0, 34, 1), 2), 21)
}

func TestAddressThatHidesItsMembersStaysWithinTheFaultLimitBesideLargeServers(t *testing.T) {
	require.LessOrEqual(t, countCollectedSlots(t, slices.Concat(makePeers(0, 0, 18, 1), makePeers(3, 200, 2, 11)), 1), 21)
}

func TestAddressesThatFallSilentInTurnStayWithinTheFaultLimit(t *testing.T) {
	g := newDecliningGroup(makePeers(0, 0, 34, 1), makePeers(2, 100, 2, 100))
	for index := range 20 {
		silentSource := makePeers(2, 100, 2, 1)[index%2].Source
		drawn := slices.DeleteFunc(slices.Concat(g.running, g.joined, g.idle), func(peer Candidate) bool { return peer.Source == silentSource })
		g.fillVacancies(listNewPeers(g.listMembers(), drawn))
	}
	require.LessOrEqual(t, len(g.joined), 21)
}

func TestListForOutdatedMembersAddsNoFurtherSubstitutes(t *testing.T) {
	g := newDecliningGroup(makePeers(0, 0, 34, 1), makePeers(2, 100, 1, 100))
	members := g.listMembers()
	for range 2 {
		g.fillVacancies(listNewPeers(members, slices.Concat(g.running, g.idle)))
	}
	require.LessOrEqual(t, len(g.joined), 21)
}

func TestColludersOnOneSideOfAPartitionStayWithinTheFaultLimit(t *testing.T) {
	colluders := makePeers(3, 100, 5, 1)
	for honestCount := range ring.MaxGroupSize - len(colluders) {
		g := newDecliningGroup(slices.Concat(makePeers(0, 150, honestCount, 1), colluders), makePeers(2, 100, len(colluders), 40))
		g.departed = makePeers(1, 0, len(g.departed), 1)
		// A minority can use no list. On the other side, the last one fills all vacancies.
		for range 1 + 5*(len(g.running)/33) {
			g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(g.running, g.joined, g.idle)))
		}
		require.LessOrEqual(t, len(colluders)+len(g.joined), 21, "%d honest members", honestCount)
	}
}

func TestThreeServersKeepTheQuorumWhileAllOtherAddressesLeave(t *testing.T) {
	g := newDecliningGroup(makePeers(0, 0, ring.MaxGroupSize, 1), makePeers(2, 100, 3, 30))
	for len(g.running) > 0 {
		g.running, g.departed = g.running[4:], append(g.departed, g.running[:4]...)
		require.GreaterOrEqual(t, len(g.running)+len(g.joined), 43)
		g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(g.running, g.joined, g.idle)))
	}
}

func TestKnownBugSlotsStayVacantBesideTheIdlePeersOfOneAddress(t *testing.T) {
	g := newDecliningGroup(makePeers(0, 0, 44, 1), makePeers(2, 100, 1, 24))
	for range 20 {
		g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(g.running, g.joined, g.idle)))
	}
	knownbug.ExpectMiss(t, "vacant slots", len(g.departed), 0, 15)
}

func TestServersOnWhichAGroupDependsGetASpareForEachFailedMember(t *testing.T) {
	running, failed := makePeers(0, 0, 6, 1), makePeers(1, 100, 2, 5)
	require.Len(t, listNewPeers(slices.Concat(running, failed), slices.Concat(running, makePeers(2, 100, 2, 20))), len(failed))
}

func TestGroupOnThreeServersKeepsAMajorityAfterTheLossOfOne(t *testing.T) {
	g := newDecliningGroup(makePeers(0, 0, ring.MaxGroupSize, 1), makePeers(2, 100, 3, 30))
	for len(g.running) > 0 {
		g.running, g.departed = g.running[4:], append(g.departed, g.running[:4]...)
		g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(g.running, g.joined, g.idle)))
	}
	held := NewQuota(g.joined).held
	for _, member := range g.joined {
		require.LessOrEqual(t, held[member.Source], 21)
		require.GreaterOrEqual(t, len(g.joined)-held[member.Source], 33)
	}
}

// Each partition hides 14 further members from the others, so each leaves a majority of the latest configuration.
func TestKnownBugRepeatedPartitionsLetSeveralAddressesPassTheFaultLimit(t *testing.T) {
	g := newDecliningGroup(makePeers(0, 0, ring.MaxGroupSize, 1), makePeers(2, 100, 3, 30))
	for range 3 {
		g.running, g.departed = g.running[14:], append(g.departed, g.running[:14]...)
		require.GreaterOrEqual(t, len(g.running)+len(g.joined), 33)
		g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(g.running, g.joined, g.idle)))
	}
	knownbug.ExpectMiss(t, "slots of three addresses", len(g.joined), 21, 27)
}

// One single address stays in a group of 22, so the servers get substitutes only up to the margin.
func TestKnownBugLossOfOneOfThreeServersBesideAFourthAddressLosesTheMajority(t *testing.T) {
	g := &decliningGroup{running: makePeers(0, 0, 22, 1), idle: makePeers(2, 100, 3, 30)}
	for len(g.running) > 1 {
		g.running, g.departed = g.running[3:], append(g.departed, g.running[:3]...)
		g.fillVacancies(listNewPeers(g.listMembers(), slices.Concat(g.running, g.joined, g.idle)))
	}
	lostCount := 0
	for _, slotCount := range NewQuota(g.joined).held {
		lostCount = max(lostCount, slotCount)
	}
	knownbug.ExpectMiss(t, "members after the loss of one server", len(g.running)+len(g.joined)-lostCount, 12, 11)
}
