package admission

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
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

func listNewPeers(members, drawn []Candidate) []Candidate {
	quota := NewQuota(members)
	selected := quota.Select(drawn, nil, len(members), ring.MaxCandidates)
	selected = append(selected, quota.SelectSpares(drawn, nil, len(members), len(selected))...)
	return slices.DeleteFunc(selected, func(peer Candidate) bool { return slices.Contains(members, peer) })
}

func TestAddressesThatHideTheirMembersStayWithinTheFaultLimit(t *testing.T) {
	running, departed, hidden, colluders := makePeers(0, 0, 34, 1), makePeers(1, 34, 30, 1), []Candidate{}, makePeers(2, 100, 2, 100)
	for range 20 {
		for _, peer := range listNewPeers(slices.Concat(running, departed, hidden), slices.Concat(running, colluders)) {
			require.NotEmpty(t, departed)
			departed, hidden = departed[1:], append(hidden, peer)
			colluders = slices.DeleteFunc(colluders, func(other Candidate) bool { return other == peer })
		}
	}
	require.LessOrEqual(t, len(hidden), 21)
}

func TestServersOnWhichAGroupDependsGetASpareForEachFailedMember(t *testing.T) {
	running, failed := makePeers(0, 0, 6, 1), makePeers(1, 100, 2, 5)
	require.Len(t, listNewPeers(slices.Concat(running, failed), slices.Concat(running, makePeers(2, 100, 2, 20))), len(failed))
}
