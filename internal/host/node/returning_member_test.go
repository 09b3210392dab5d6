package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The stalled group and its first recovery keep a majority each, but the next plan needs signers that the recovery has
// evicted. They have taken no part in its early order.
func TestEvictedMembersSignAPlanWithTheEarlyOrderOfTheirSuccessor(t *testing.T) {
	slowtest.Skip(t)
	for crashedSurvivorCount := 1; crashedSurvivorCount <= 3; crashedSurvivorCount++ {
		t.Run(fmt.Sprint(crashedSurvivorCount, " survivors crash"), func(t *testing.T) {
			n, stalled, recovered, _ := signEarlyOrder(t)
			isRunning := func(peer *testPeer) bool { return peer.Host.IsRunning() }
			evicted := slices.DeleteFunc(n.ListMembers(stalled[1]), isRunning)
			isNewcomer := func(peer *testPeer) bool { return stalled[1].FindSlot(peer.Key.ID()) < 0 }
			survivors := slices.DeleteFunc(n.ListMembers(recovered[1]), isNewcomer)
			newcomers := slices.DeleteFunc(n.ListMembers(recovered[1]), func(peer *testPeer) bool { return !isNewcomer(peer) })
			cluster.CrashPeers(slices.Concat(survivors[:crashedSurvivorCount], newcomers[crashedSurvivorCount:]))
			n.delayCopies(newcomers, 4*time.Minute)
			n.RestartPeers(evicted)
			n.RestartSupervisor()
			n.WaitUntil(3*time.Minute, func() bool { return hasRecovered(n.Peers, recovered[1]) })
			require.Equal(t, recovered[0].Hash(), n.WaitUntilHealthy(10 * time.Minute)[1].Order.SuccessorHash)
			n.RequireAllSaved()
		})
	}
}
