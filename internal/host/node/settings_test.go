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

func TestMembersThatBecomeClientsHandOverTheirSlots(t *testing.T) {
	slowtest.Skip(t)
	for _, clientCount := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(clientCount, " of 7"), func(t *testing.T) {
			n := startNetwork(t, 16, 7, 0)
			clients := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[:clientCount]
			for _, peer := range clients {
				peer.SetClientOnly(true)
			}
			holdsSlot := func(peer *testPeer) bool { return len(peer.Status().Memberships) > 0 }
			for deadline := n.Now() + 10*time.Minute; slices.ContainsFunc(clients, holdsSlot); n.ServeFor(10 * time.Second) {
				require.Less(t, n.Now(), deadline)
			}
			require.Equal(t, 16-clientCount, n.Supervisor.Status().PeerCount)
			clients[0].SetClientOnly(false)
			require.True(t, n.RunUntil(5*time.Second, func() bool { return clients[0].Status().Registered }))
			cluster.CrashPeers(clients)
			n.RequireAllSaved()
		})
	}
}

func TestClientsWithoutReplacementsKeepTheRangeAvailable(t *testing.T) {
	slowtest.Skip(t)
	for _, clientCount := range []int{4, 7} {
		t.Run(fmt.Sprint(clientCount, " of 7"), func(t *testing.T) {
			n := startNetwork(t, 7, 7, 1)
			for _, peer := range n.Peers[:clientCount] {
				peer.SetClientOnly(true)
			}
			n.RunFor(10 * time.Minute)
			n.ServeFor(time.Second)
		})
	}
}
