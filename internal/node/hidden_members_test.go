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

// addHiddenPeers adds peers that receive only from public addresses to which they have recently sent. Without isTranslated,
// they have that address on an interface, behind a firewall.
func (n *testNetwork) addHiddenPeers(count int, isTranslated bool) {
	isHidden, sentAt := map[netip.AddrPort]bool{}, map[[2]netip.AddrPort]time.Duration{}
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		sentAt[[2]netip.AddrPort{packet.From, packet.To}] = n.Now()
		openedAt, isMapped := sentAt[[2]netip.AddrPort{packet.To, packet.From}]
		if !isHidden[packet.To] || !isHidden[packet.From] && isMapped && n.Now()-openedAt < mappingTimeout {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	for range count {
		peer := &testPeer{index: len(n.peers), isLocalAddress: func(netip.Addr) bool { return !isTranslated }}
		n.peers = append(n.peers, peer)
		n.startPeer(peer)
		isHidden[peer.host.Address()] = true
	}
}

func listReachableMembers(n *testNetwork, config *ring.Config) []*testPeer {
	return slices.DeleteFunc(n.listMembers(config), func(peer *testPeer) bool { return !config.Reachable().Has(config.FindSlot(peer.key.ID())) })
}

func TestRotationKeepsReachableMembers(t *testing.T) {
	for name, publicCount := range map[string]int{"one public peer": 1, "two public peers": 2, "three public peers": 3} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, publicCount, 16, 0, shortenLists, disableResizes)
			n.addHiddenPeers(40, true)
			n.waitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })
			for range 2 * ring.ListsPerTerm {
				n.RunFor(n.parameters.Timing.ListInterval)
				config := n.waitUntilHealthy(time.Minute)[0]
				require.Equal(t, publicCount, config.Reachable().Count())
				n.requireAllSaved()
			}
		})
	}
}

// Nobody can dial such peers back, and a public peer of a small network sees the same as they do.
func TestGroupGrowsWithOnePublicPeerAndOthersBehindFirewalls(t *testing.T) {
	n := startNetwork(t, 1, 16, 0, shortenLists, disableResizes)
	n.addHiddenPeers(40, false)
	n.RunFor(20 * time.Minute)
	size := n.supervisor.Proofs()[0].Config().Size()
	knownbug.ExpectFailure(t, "size of the group", func(t require.TestingT) { require.Equal(t, 16, size, "size of the group") })
}

// replaceReachableMembers crashes all reachable members of the only group, and waits until it has replaced them. It returns the previous route.
func replaceReachableMembers(t *testing.T, hasSupervisor bool) (*testNetwork, *ring.Proof) {
	n := startNetwork(t, 8, 16, 0, shortenLists, disableResizes)
	n.addHiddenPeers(40, true)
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
	n.client.Router.Add(n.listMembers(n.waitUntilHealthy(time.Second)[0])[0].Router.Find(keyspace.Key{}))
	n.requireAllSaved()
	n.writeAll()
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

func TestDepartedReachableCandidateDoesNotBlockThoseBehindNAT(t *testing.T) {
	n := startNetwork(t, 4, 16, 0, shortenLists, disableResizes)
	n.addHiddenPeers(26, true)
	config := n.waitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].Size() == 16 && configs[0].Reachable().Count() == 3
	})[0]
	n.supervisorHost.Kill()
	kept := listReachableMembers(n, config)[:2]
	crashPeers(slices.DeleteFunc(slices.Clone(n.peers[:4]), func(peer *testPeer) bool { return slices.Contains(kept, peer) }))
	for range 3 {
		members := n.listMembers(n.waitUntilHealthy(2 * time.Minute)[0])
		crashPeers(slices.DeleteFunc(members, func(peer *testPeer) bool { return slices.Contains(kept, peer) })[:2])
	}
	n.waitUntilHealthy(2 * time.Minute)
}
