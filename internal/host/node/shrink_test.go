package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The side with the supervisor cannot tell this partition from the crashes that a declining network must survive.
func TestKnownBugPartitionShrinksAFullGroupOfAClosedNetwork(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 10, 7, 0, shortenLeases, cluster.DisableResizes)
	config := n.WaitUntilHealthy(time.Minute)[0]
	isCutOff := cluster.CollectAddresses(append(n.ListSparePeers(config), n.ListMembers(config)[:3]...))
	n.DropPackets(func(from, to netip.AddrPort) bool { return isCutOff[from] != isCutOff[to] })
	faultLimit := config.FaultLimit()
	n.inspectProvenConfigs(20*time.Minute, func(proven *ring.Config) { faultLimit = min(faultLimit, proven.FaultLimit()) })
	knownbug.ExpectMiss(t, "lowest fault limit", faultLimit, config.FaultLimit(), config.FaultLimit()-1)
	n.EndPartition()
	n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 7 })
	n.RequireAllSaved()
}

func TestSmallPublicNetworkOutlastsChurnAtHalfOfItsPeak(t *testing.T) {
	slowtest.Skip(t)
	n := startPublicNetwork(t, 12, 16)
	for index, peer := range slices.Clone(n.Peers) {
		if index >= 6 {
			n.AddPeers(1)
		}
		cluster.CrashPeers([]*testPeer{peer})
		n.RunFor(5 * time.Minute)
	}
	n.RequireAllSaved()
}

// The spare peers have just started, so no list names them yet. Three crashes cause a recovery, and after two a list is due.
func TestGroupDoesNotShrinkBesidePeersOnProbation(t *testing.T) {
	slowtest.Skip(t)
	for crashCount, listInterval := range map[int]time.Duration{2: 10 * time.Second, 3: ring.DefaultTiming().ListInterval} {
		t.Run(fmt.Sprintf("%d crashes", crashCount), func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = listInterval })
			config := n.WaitUntilHealthy(time.Minute)[0]
			n.AddPeers(3)
			cluster.CrashPeers(n.ListMembers(config)[:crashCount])
			n.inspectProvenConfigs(2*time.Minute, func(proven *ring.Config) { require.Equal(t, 7, proven.Size()) })
			n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 7 })
			n.RequireAllSaved()
		})
	}
}

// The orderer has not signed the list, or has forgotten it in a restart. Six supervisors divide the peers into shards.
func TestOrdererWithoutTheListDoesNotShrinkAGroupBesidePeersOnProbation(t *testing.T) {
	slowtest.Skip(t)
	for _, supervisorCount := range []int{1, 2, 3, 6} {
		t.Run(fmt.Sprintf("%d supervisors", supervisorCount), func(t *testing.T) {
			n := &testNetwork{cluster.Start(t, cluster.Options{
				PeerCount: 7, GroupSize: 7, SupervisorCount: supervisorCount, RootKey: cluster.RootKey.ID(),
				AdjustTiming: []func(*ring.Timing){cluster.DisableResizes},
			})}
			config := n.WaitUntilHealthy(time.Minute)[0]
			n.RunFor(2 * time.Minute)
			if supervisorCount == 1 {
				n.RestartSupervisor()
				n.RunFor(5 * time.Second)
			}
			n.AddPeers(3)
			n.RunFor(5 * time.Second)
			cluster.CrashPeers(n.ListMembers(config)[:3])
			n.inspectProvenConfigs(time.Minute, func(proven *ring.Config) { require.Equal(t, 7, proven.Size()) })
			n.RequireAllSaved()
		})
	}
}

// A list that arrives between the suspicions and the stall is deferred until a handoff, which a stalled group never starts.
// The survivors must therefore accept it at the stall.
func TestSurvivorsPlanWithADeferredList(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes)
	config := n.WaitUntilHealthy(time.Minute)[0]
	n.RunFor(time.Minute)
	n.AddPeers(3)
	members := n.ListMembers(config)
	survivors := members[3:]
	// A client with the supervisor's key sends the only further list.
	n.SupervisorHost.Kill()
	sender := n.StartNode(n.AddHost("sender", n.MakeAddress(1000)), node.Options{Key: n.SupervisorKey})
	list := n.SignList(config, ring.ResizeNone, slices.Concat(survivors, n.ListSparePeers(config)))
	plannedSize := 0
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest {
			plannedSize = max(plannedSize, request.Config.Size())
		}
		return false
	}

	cluster.CrashPeers(members[:3])
	require.True(t, n.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(survivors, func(peer *testPeer) bool { return peer.Groups.Statuses()[0].Suspects.Count() < 2 })
	}))
	for _, peer := range survivors {
		require.False(t, peer.Groups.Statuses()[0].Stalled)
		sender.Transport.Send(peer.Status().Contact, &message.Assignment{Proof: peer.Groups.Proofs()[0], List: list})
	}
	n.RunFor(30 * time.Second)
	require.Equal(t, 7, plannedSize, "size of the largest requested successor")

	n.RestartSupervisor()
	n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 7 })
	n.RequireAllSaved()
}
