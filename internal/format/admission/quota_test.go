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

func listNewPeers(members, drawn []Candidate) []Candidate {
	quota := NewQuota(members)
	selected := quota.Select(drawn, nil, len(members), ring.MaxCandidates)
	selected = append(selected, quota.SelectSpares(drawn, nil, len(members), len(selected))...)
	return slices.DeleteFunc(selected, func(peer Candidate) bool { return slices.Contains(members, peer) })
}

// countCollectedSlots returns the slots that addressCount addresses hold after 20 lists, if their members ignore the supervisor.
// The members of the full group other than running have left.
func countCollectedSlots(t *testing.T, running []Candidate, addressCount int) int {
	departed, hidden, colluders := makePeers(1, 50, ring.MaxGroupSize-len(running), 1), []Candidate{}, makePeers(2, 100, addressCount, 100)
	for range 20 {
		for _, peer := range listNewPeers(slices.Concat(running, departed, hidden), slices.Concat(running, colluders)) {
			if len(departed) > 0 {
				departed, hidden = departed[1:], append(hidden, peer)
				colluders = slices.DeleteFunc(colluders, func(other Candidate) bool { return other == peer })
			}
		}
	}
	require.NotEmpty(t, hidden)
	return len(hidden)
}

func TestAddressesThatHideTheirMembersStayWithinTheFaultLimit(t *testing.T) {
	require.LessOrEqual(t, countCollectedSlots(t, makePeers(0, 0, 34, 1), 2), 21)
}

func TestKnownBugAddressThatHidesItsMembersCollectsVacanciesBesideLargeServers(t *testing.T) {
	running := slices.Concat(makePeers(0, 0, 18, 1), makePeers(3, 200, 2, 11))
	knownbug.ExpectMiss(t, "slots of the address", countCollectedSlots(t, running, 1), 21, ring.MaxGroupSize-len(running))
}

func TestServersOnWhichAGroupDependsGetASpareForEachFailedMember(t *testing.T) {
	running, failed := makePeers(0, 0, 6, 1), makePeers(1, 100, 2, 5)
	require.Len(t, listNewPeers(slices.Concat(running, failed), slices.Concat(running, makePeers(2, 100, 2, 20))), len(failed))
}
