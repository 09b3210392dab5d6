package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

const mappingTimeout = 30 * time.Second

// addPeersBehindNAT adds peers that receive only from public addresses to which they have recently sent.
func addPeersBehindNAT(n *testNetwork, count int) {
	r := startRecording(n)
	sentAt := map[[2]netip.AddrPort]time.Duration{}
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		sentAt[[2]netip.AddrPort{packet.From, packet.To}] = n.Now()
		openedAt, isMapped := sentAt[[2]netip.AddrPort{packet.To, packet.From}]
		if !r.firewalled[packet.To] || !r.firewalled[packet.From] && isMapped && n.Now()-openedAt < mappingTimeout {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	for range count {
		r.firewalled[n.makeAddress(2+len(n.peers))] = true
		n.addPeers(1)
		r.restartPeer(n.peers[len(n.peers)-1])
	}
}

func listReachableMembers(n *testNetwork, config *ring.Config) []*testPeer {
	return slices.DeleteFunc(n.listMembers(config), func(peer *testPeer) bool { return !config.Reachable().Has(config.FindSlot(peer.key.ID())) })
}

func TestRotationKeepsReachableMembers(t *testing.T) {
	for name, publicCount := range map[string]int{"one public peer": 1, "three public peers": 3} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, publicCount, 16, 0, shortenLists, disableResizes)
			addPeersBehindNAT(n, 40)
			n.waitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })
			for range 2 * ring.ListsPerTerm {
				n.RunFor(n.parameters.Timing.ListInterval)
				require.Equal(t, publicCount, n.waitUntilHealthy(time.Minute)[0].Reachable().Count())
				n.requireAllSaved()
			}
		})
	}
}

func TestGroupSurvivesTheLossOfAllReachableMembersWithoutTheSupervisor(t *testing.T) {
	n := startNetwork(t, 8, 16, 0, shortenLists, disableResizes)
	addPeersBehindNAT(n, 40)
	config := n.waitUntilHealthy(2*time.Hour, func(configs []*ring.Config) bool {
		return configs[0].Size() == 16 && configs[0].Reachable().Count() <= configs[0].FaultLimit()-1
	})[0]
	n.supervisorHost.Kill()
	crashPeers(listReachableMembers(n, config))
	crashedAt := n.Now()
	n.waitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > config.Epoch })
	t.Log("repaired after", n.Now()-crashedAt)
	n.requireAllSaved()
	n.writeAll()
}
