package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func listReachableMembers(n *testNetwork, config *ring.Config) []*testPeer {
	return slices.DeleteFunc(n.ListMembers(config), func(peer *testPeer) bool { return !config.Reachable().Has(config.FindSlot(peer.Key.ID())) })
}

// hasFewReachableMembers reports whether config has reachable members, and keeps a quorum with a spare vote without them.
func hasFewReachableMembers(config *ring.Config) bool {
	return config.Reachable() != 0 && config.Reachable().Count() < config.FaultLimit()
}

// Sampling ignores reachability, so the group often has no reachable member, and depends on relays outside it.
func TestGroupRotatesBesideFewPublicPeers(t *testing.T) {
	slowtest.Skip(t)
	for name, publicCount := range map[string]int{"one public peer": 1, "two public peers": 2, "three public peers": 3} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, publicCount, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
			n.AddPeersBehindNAT(40, true)
			n.WaitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })
			minReachableCount := publicCount
			for range 3 * ring.ListsPerTerm {
				n.RunFor(n.Parameters.Timing.ListInterval)
				config := n.WaitUntilHealthy(time.Minute)[0]
				require.Len(t, config.AppendRelays(nil), publicCount)
				minReachableCount = min(minReachableCount, config.Reachable().Count())
				n.RequireAllSaved()
			}
			require.Less(t, minReachableCount, publicCount)
			n.WriteAll()
		})
	}
}

// Every peer has a mapping to the public peer and the supervisor, so no dial-back shows its firewall.
func TestGroupGrowsWithOnePublicPeerAndOthersBehindFirewalls(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 1, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
	n.AddPeersBehindNAT(40, false)
	n.RunFor(20 * time.Minute)
	config := n.Supervisor.Proofs()[0].Config()
	require.Equal(t, 16, config.Size(), "size of the group")
	require.Len(t, config.AppendRelays(nil), 1)
	n.RequireAllSaved()
}

// replaceReachableMembers crashes all reachable members of the only group, and waits until it has replaced them. It returns the previous route.
func (n *testNetwork) replaceReachableMembers(hasSupervisor bool) *ring.Proof {
	n.AddPeersBehindNAT(40, true)
	config := n.WaitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].Size() == 16 && hasFewReachableMembers(configs[0])
	})[0]
	if !hasSupervisor {
		n.SupervisorHost.Kill()
	}
	route := n.ListMembers(config)[0].Router.Find(keyspace.Key{})
	cluster.CrashPeers(listReachableMembers(n, config))
	n.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool {
		return configs[0].Epoch > config.Epoch
	})
	return route
}

func TestGroupSurvivesTheLossOfAllReachableMembers(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 8, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
	n.replaceReachableMembers(true)
	n.RequireAllSaved()
	n.WriteAll()
}

func TestGroupWithoutReachableMembersServes(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 8, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
	n.AddPeersBehindNAT(40, true)
	n.WaitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].Size() == 16 && configs[0].Reachable().Count() < configs[0].FaultLimit()
	})
	n.SupervisorHost.Kill()
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Minute)[0]
	spares := slices.DeleteFunc(n.ListSparePeers(config), func(peer *testPeer) bool { return peer.IsLocalAddress == nil })
	n.SendDecision(config, func(next *ring.Config) {
		next.Members = slices.Clone(next.Members)
		for slot := range config.Reachable().All() {
			next.Members[slot] = ring.Member{ID: spares[slot].Key.ID()}
		}
	})
	n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > config.Epoch })
	members := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])
	n.requireAllSavedThrough(members[0].Router.Find(keyspace.Key{}))
	n.WriteAll()
}

// requireAllSavedThrough reads all records through a client that starts with routes.
func (n *testNetwork) requireAllSavedThrough(routes ...*ring.Proof) {
	n.replaceClient(routes...)
	n.RequireAllSaved()
}

func (n *testNetwork) replaceClient(routes ...*ring.Proof) {
	host := n.AddHost("late client", n.MakeAddress(10001))
	client, err := node.New(node.Options{Env: host, Network: n.Parameters, Key: identity.NewKey(identity.Seed{5}), Routes: routes})
	require.NoError(n.T, err)
	host.SetReceiver(client.Receive)
	n.Client = client
}

// The bootstrap peer holds no slot, and knows only the route whose reachable members have left.
func TestGroupThatLostAllReachableMembersIsFoundWithoutTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 8, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
	n.Parameters.Bootstrap = []ring.Contact{{Address: n.MakeAddress(2 + len(n.Peers))}}
	n.AddPeers(1)
	n.Peers[8].SetClientOnly(true)
	cluster.CrashPeers(n.Peers[:8])
	n.RestartPeers(n.Peers[:8])
	route := n.replaceReachableMembers(false)
	n.RunFor(10 * time.Second)
	// The relays outside the group also lead to it, but a route with enough reachable members has none.
	require.Positive(t, n.Peers[8].Router.Find(keyspace.Key{}).Config().Compare(route.Config().Ref), "the bootstrap peer got no offer")
	n.requireAllSavedThrough(route)
	n.requireAllSavedThrough()
	n.WriteAll()
}

// There is no bootstrap peer, so the client needs the relays outside the group.
func TestCachedRouteAloneFindsAGroupThatLostAllReachableMembers(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 8, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
	route := n.replaceReachableMembers(false)
	n.RunFor(10 * time.Minute)
	n.requireAllSavedThrough(route)
}

// There is no bootstrap peer, so only the other group can name the successor.
func TestGroupThatLostAllReachableMembersIsFoundThroughItsNeighbour(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 24, 16, 1, cluster.ShortenLists, cluster.DisableResizes)
	n.AddPeersBehindNAT(100, true)
	configs := n.WaitUntilHealthy(2*time.Hour, func(configs []*ring.Config) bool {
		return hasFewReachableMembers(configs[0]) && configs[1].Reachable().Count() > 0 &&
			!slices.ContainsFunc(listReachableMembers(n, configs[0]), func(peer *testPeer) bool { return configs[1].FindSlot(peer.Key.ID()) >= 0 })
	})
	routes := n.Supervisor.Proofs()
	n.SupervisorHost.Kill()
	cluster.CrashPeers(listReachableMembers(n, configs[0]))
	n.WaitUntilHealthy(5*time.Minute, func(next []*ring.Config) bool { return next[0].Epoch > configs[0].Epoch })
	n.RunFor(10 * time.Second)
	n.requireAllSavedThrough(routes...)
}

func TestDepartedReachableCandidateDoesNotBlockThoseBehindNAT(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 4, 16, 0, cluster.ShortenLists, cluster.DisableResizes)
	n.AddPeersBehindNAT(26, true)
	config := n.WaitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].Size() == 16 && configs[0].Reachable().Count() == 3
	})[0]
	n.SupervisorHost.Kill()
	kept := listReachableMembers(n, config)[:2]
	cluster.CrashPeers(slices.DeleteFunc(slices.Clone(n.Peers[:4]), func(peer *testPeer) bool { return slices.Contains(kept, peer) }))
	for range 3 {
		members := n.ListMembers(n.WaitUntilHealthy(2 * time.Minute)[0])
		cluster.CrashPeers(slices.DeleteFunc(members, func(peer *testPeer) bool { return slices.Contains(kept, peer) })[:2])
	}
	n.WaitUntilHealthy(2 * time.Minute)
}
