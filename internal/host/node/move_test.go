package node_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestPeersOfANetworkWithoutSparesMoveOneByOne(t *testing.T) {
	slowtest.Skip(t)
	t.Run("7 peers", func(t *testing.T) { checkRollingMove(t, 7) })
	// The group shrinks to 3, which tolerates no failure.
	t.Run("4 peers", func(t *testing.T) { checkRollingMove(t, 4) })
}

func checkRollingMove(t *testing.T, peerCount int) {
	n := startNetwork(t, peerCount, peerCount, 0, func(timing *ring.Timing) { *timing = netfile.LocalTiming() })
	n.RunFor(10 * time.Second)
	var maxDuration time.Duration
	var startRead func()
	startRead = func() {
		startedAt := n.Now()
		n.Client.Client.Get(cluster.DeriveKey(cluster.BuildName(0)), lookup.GetOptions{Timeout: 10 * time.Second}, func(lookup.GetResult) {
			maxDuration = max(maxDuration, n.Now()-startedAt)
			n.After(100*time.Millisecond, startRead)
		})
	}
	startRead()
	for _, peer := range slices.Concat(n.Peers, n.Peers) {
		peer.Leave()
		cluster.CrashPeers([]*testPeer{peer})
		n.RunFor(300 * time.Millisecond)
		n.restartFromCopies([]*testPeer{peer})
		require.True(t, n.RunUntil(time.Minute, peer.IsReady))
	}
	n.RunFor(20 * time.Second)
	require.Less(t, maxDuration, promisedLatency)
	require.Zero(t, n.FindMaxGeneration())
	n.RequireAllSaved()
}

func TestMovedPeerIsNotReadyWhileItsGroupHasABareQuorum(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(config)
	moved, silent := members[0], cluster.ToMembers(members[1:1+config.FaultLimit()])
	n.IsCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		_, isCheck := m.(*message.HealthRequest)
		return isCheck && peer == moved && slices.ContainsFunc(silent, func(member ring.Member) bool { return member.ID == to.ID })
	}
	n.restartFromCopies(members[:1])
	n.WaitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > config.Epoch })
	require.False(t, n.RunUntil(time.Minute, moved.IsReady))
	silent = silent[1:]
	require.True(t, n.RunUntil(time.Minute, moved.IsReady))
}

func TestNewMemberAsksAnotherSenderForItsConfiguration(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(config), n.ListSparePeers(config)
	var silent identity.ID
	// The first request for the successor goes to a member that never describes it.
	n.IsCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		describe, isDescribe := m.(*message.Describe)
		if !isDescribe || describe.Tag == message.NewTag(config.Hash()) || !slices.Contains(spares, peer) {
			return false
		}
		silent = cmp.Or(silent, to.ID)
		return silent == to.ID
	}
	members[0].Leave()
	cluster.CrashPeers(members[:1])
	require.True(t, n.RunUntil(time.Minute, func() bool { return silent != identity.ID{} }))
	hasJoined := func(peer *testPeer) bool { return len(peer.Groups.Statuses()) > 0 }
	require.True(t, n.RunUntil(1500*time.Millisecond, func() bool { return slices.ContainsFunc(spares, hasJoined) }))
}
