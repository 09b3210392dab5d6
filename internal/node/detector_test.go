package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (n *testNetwork) setDelay(delay time.Duration) {
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) { n.Deliver(delay, packet) })
}

func (n *testNetwork) countDatagrams(messageName string) (datagramCount int) {
	for _, peer := range n.peers {
		datagramCount += int(peer.Transport.Stats().Sent[messageName].Datagrams)
	}
	return datagramCount
}

func TestRepliesSlowerThanTheProbeTimeoutEvictNobody(t *testing.T) {
	n := startNetwork(t, 70, ring.MaxGroupSize, 0, disableRotation)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	n.setDelay(3500 * time.Millisecond)
	for range 18 {
		n.RunFor(10 * time.Second)
		for _, peer := range n.listMembers(config) {
			require.False(t, peer.Groups.Statuses()[0].Stalled, "peer %d at %s", peer.index, n.Now())
		}
	}
	require.Zero(t, n.countDatagrams("invitation"))
	n.setDelay(virtual.DefaultDelay)
	n.RunFor(2 * time.Minute)
	require.Equal(t, config.Ref, n.waitUntilHealthy(time.Second)[0].Ref)
}

func TestResumedMemberSuspectsNobody(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(time.Minute)
	// The pause outlasts the probes that the isolation starts.
	peer := n.peers[0]
	n.SetLink(func(*virtual.Host, virtual.Packet) {})
	require.True(t, n.RunUntil(time.Minute, func() bool { return peer.Transport.Stats().Sent["ping"].Datagrams > 3 }))
	peer.host.Pause()
	n.RunFor(8 * time.Second)
	n.setDelay(virtual.DefaultDelay)
	peer.host.Resume()
	n.RunFor(100 * time.Millisecond)
	require.Zero(t, peer.Groups.Statuses()[0].Suspects)
}

func TestSimultaneousCrashesAreReplacedInOneEpoch(t *testing.T) {
	n := startNetwork(t, 90, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	crashPeers(slices.DeleteFunc(n.listMembers(config), func(peer *testPeer) bool { return config.FindSlot(peer.Transport.Self())%4 != 0 }))
	// A monitor alone would not notice the last crash within this time.
	require.Equal(t, config.Epoch+1, n.waitUntilHealthy(25 * time.Second)[0].Epoch)
}

func TestRepeatedFailureNoticesDoNotPostponeAgreementWithAShortHeartbeat(t *testing.T) {
	n := startNetwork(t, 16, 13, 0, func(timing *ring.Timing) { timing.Heartbeat = 3 * time.Second })
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(config)
	slow, notice := members[:3], &message.FailureNotice{Tag: message.NewTag(config.Hash())}
	for _, peer := range slow {
		notice.Overdue = notice.Overdue.With(config.FindSlot(peer.key.ID()))
	}
	n.SetLink(func(from *virtual.Host, packet virtual.Packet) {
		delay := virtual.DefaultDelay
		if slices.ContainsFunc(slow, func(peer *testPeer) bool { return peer.host == from }) {
			delay = 1200 * time.Millisecond
		}
		n.Deliver(delay, packet)
	})
	env.Repeat(slow[0].host, 50*time.Millisecond, func() {
		for slot := range config.Members {
			slow[0].Transport.Send(config.Contact(slot), notice)
		}
	})
	n.RunFor(10 * time.Second)
	crashPeers(members[3:4])
	require.Greater(t, n.waitUntilHealthy(time.Minute)[0].Epoch, config.Epoch)
}

func TestHandoffThatLacksASourceIsRecoveredBeforeTheStallTimeout(t *testing.T) {
	n := startNetwork(t, 60, 13, 1)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	// The 9 survivors are a bare quorum, and one of them votes but is no source.
	crashPeers(members[:4])
	survivors := members[4:]
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		_, isSignature := m.(*message.CheckpointSignature)
		return isSignature && peer == survivors[0]
	}
	n.isCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		_, isProposal := m.(*message.CheckpointProposal)
		return (isSummary || isProposal) && to.ID == survivors[0].key.ID()
	}
	n.RunFor(40 * time.Second)
	require.EqualValues(t, 1, survivors[1].Groups.Counters().Recoveries)
	n.serveFor(time.Second)
}
