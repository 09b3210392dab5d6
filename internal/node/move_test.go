package node_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/internal/ring"
)

// isReady reports whether the peer has replaced its former identity, and has caught up in all its slots.
func (p *testPeer) isReady() bool {
	status := p.Status()
	return !status.HasUnreplacedIdentity && !slices.ContainsFunc(status.Memberships, func(slot group.Status) bool { return slot.State == "catching_up" })
}

func TestPeersOfANetworkWithoutSparesMoveOneByOne(t *testing.T) {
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
		n.client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{Timeout: 10 * time.Second}, func(lookup.GetResult) {
			maxDuration = max(maxDuration, n.Now()-startedAt)
			n.After(100*time.Millisecond, startRead)
		})
	}
	startRead()
	for _, peer := range slices.Concat(n.peers, n.peers) {
		peer.Leave()
		crashPeers([]*testPeer{peer})
		n.RunFor(300 * time.Millisecond)
		n.restartFromCopies([]*testPeer{peer})
		require.True(t, n.RunUntil(time.Minute, peer.isReady))
	}
	n.RunFor(20 * time.Second)
	require.Less(t, maxDuration, promisedLatency)
	require.Zero(t, n.findMaxGeneration())
	n.requireAllSaved()
}

func TestMovedPeerIsNotReadyWhileItsGroupHasABareQuorum(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes, disableRotation)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(config)
	moved, silent := members[0], toMembers(members[1:1+config.FaultLimit()])
	n.isCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		_, isCheck := m.(*message.HealthRequest)
		return isCheck && peer == moved && slices.ContainsFunc(silent, func(member ring.Member) bool { return member.ID == to.ID })
	}
	n.restartFromCopies(members[:1])
	n.waitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > config.Epoch })
	require.False(t, n.RunUntil(time.Minute, moved.isReady))
	silent = silent[1:]
	require.True(t, n.RunUntil(time.Minute, moved.isReady))
}

func TestNewMemberAsksAnotherSenderForItsConfiguration(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes, disableRotation)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members, spares := n.listMembers(config), n.listSparePeers(config)
	var silent identity.ID
	// The first request for the successor goes to a member that never describes it.
	n.isCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		describe, isDescribe := m.(*message.Describe)
		if !isDescribe || describe.Tag == message.NewTag(config.Hash()) || !slices.Contains(spares, peer) {
			return false
		}
		silent = cmp.Or(silent, to.ID)
		return silent == to.ID
	}
	members[0].Leave()
	crashPeers(members[:1])
	require.True(t, n.RunUntil(time.Minute, func() bool { return silent != identity.ID{} }))
	hasJoined := func(peer *testPeer) bool { return len(peer.Groups.Statuses()) > 0 }
	require.True(t, n.RunUntil(1500*time.Millisecond, func() bool { return slices.ContainsFunc(spares, hasJoined) }))
}
