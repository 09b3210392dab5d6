package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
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
	for name, publicCount := range map[string]int{"two public peers": 2, "three public peers": 3} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, publicCount, 16, 0, shortenLists, disableResizes)
			addPeersBehindNAT(n, 40)
			n.waitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })
			for range 2 * ring.ListsPerTerm {
				n.RunFor(n.parameters.Timing.ListInterval)
				config := n.waitUntilHealthy(time.Minute)[0]
				require.GreaterOrEqual(t, config.Reachable().Count(), publicCount)
				n.requireAllSaved()
			}
		})
	}
}

// replaceReachableMembers crashes all reachable members of the only group, and waits until it has replaced them. It returns the previous route.
func replaceReachableMembers(t *testing.T, hasSupervisor bool) (*testNetwork, *ring.Proof) {
	n := startNetwork(t, 8, 16, 0, shortenLists, disableResizes)
	addPeersBehindNAT(n, 40)
	config := n.waitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].Size() == 16 && configs[0].Reachable().Count() < configs[0].FaultLimit()
	})[0]
	if !hasSupervisor {
		n.supervisorHost.Kill()
	}
	route := n.listMembers(config)[0].Router.Find(keyspace.Key{})
	crashPeers(listReachableMembers(n, config))
	n.waitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > config.Epoch })
	return n, route
}

func TestGroupSurvivesTheLossOfAllReachableMembers(t *testing.T) {
	n, _ := replaceReachableMembers(t, true)
	n.requireAllSaved()
	n.writeAll()
}

func TestGroupThatLostAllReachableMembersIsFoundWithoutTheSupervisor(t *testing.T) {
	n, route := replaceReachableMembers(t, false)
	host := n.AddHost("late client", n.makeAddress(10001))
	client, err := node.New(node.Options{Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{5}), Routes: []*ring.Proof{route}})
	require.NoError(t, err)
	host.SetReceiver(client.Receive)
	n.client = client
	result := n.get(buildName(0))
	knownbug.ExpectFailure(t, "0 usable votes", func(t require.TestingT) { require.NoError(t, result.Err) })
	n.restartSupervisor()
	n.RunFor(time.Minute)
	n.requireAllSaved()
}
