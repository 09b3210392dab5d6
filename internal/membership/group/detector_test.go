package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestRepliesSlowerThanTheProbeTimeoutEvictNobody(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 70, ring.MaxGroupSize, 0, cluster.DisableRotation)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	n.SetDelay(3500 * time.Millisecond)
	for range 18 {
		n.RunFor(10 * time.Second)
		for _, peer := range n.ListMembers(config) {
			require.False(t, peer.Groups.Statuses()[0].Stalled, "peer %d at %s", peer.Index, n.Now())
		}
	}
	require.Zero(t, n.CountDatagrams("invitation"))
	n.SetDelay(virtual.DefaultDelay)
	n.RunFor(2 * time.Minute)
	require.Equal(t, config.Ref, n.WaitUntilHealthy(time.Second)[0].Ref)
}

func TestResumedMemberSuspectsNobody(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(time.Minute)
	// The pause outlasts the probes that the isolation starts.
	peer := n.Peers[0]
	n.SetLink(func(*virtual.Host, virtual.Packet) {})
	require.True(t, n.RunUntil(time.Minute, func() bool { return peer.Transport.Stats().Sent["ping"].Datagrams > 3 }))
	peer.Host.Pause()
	n.RunFor(8 * time.Second)
	n.SetDelay(virtual.DefaultDelay)
	peer.Host.Resume()
	n.RunFor(100 * time.Millisecond)
	require.Zero(t, peer.Groups.Statuses()[0].Suspects)
}

func TestSimultaneousCrashesAreReplacedInOneEpoch(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 90, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	cluster.CrashPeers(slices.DeleteFunc(n.ListMembers(config), func(peer *testPeer) bool { return config.FindSlot(peer.Transport.Self())%4 != 0 }))
	// A monitor alone would not notice the last crash within this time.
	require.Equal(t, config.Epoch+1, n.WaitUntilHealthy(25 * time.Second)[0].Epoch)
}

func TestRepeatedFailureNoticesDoNotPostponeAgreementWithAShortHeartbeat(t *testing.T) {
	n := startNetwork(t, 16, 13, 0, func(timing *ring.Timing) { timing.Heartbeat = 3 * time.Second })
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(config)
	slow, notice := members[:3], &message.FailureNotice{Tag: message.NewTag(config.Hash())}
	for _, peer := range slow {
		notice.Overdue = notice.Overdue.With(config.FindSlot(peer.Key.ID()))
	}
	n.SetLink(func(from *virtual.Host, packet virtual.Packet) {
		delay := virtual.DefaultDelay
		if slices.ContainsFunc(slow, func(peer *testPeer) bool { return peer.Host == from }) {
			delay = 1200 * time.Millisecond
		}
		n.Deliver(delay, packet)
	})
	env.Repeat(slow[0].Host, 50*time.Millisecond, func() {
		for slot := range config.Members {
			slow[0].Transport.Send(config.Contact(slot), notice)
		}
	})
	n.RunFor(10 * time.Second)
	cluster.CrashPeers(members[3:4])
	require.Greater(t, n.WaitUntilHealthy(time.Minute)[0].Epoch, config.Epoch)
}

func TestHandoffThatLacksASourceIsRecoveredBeforeTheStallTimeout(t *testing.T) {
	n := startNetwork(t, 60, 13, 1)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	// The 9 survivors are a bare quorum, and one of them votes but is no source.
	cluster.CrashPeers(members[:4])
	survivors := members[4:]
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		_, isSignature := m.(*message.CheckpointSignature)
		return isSignature && peer == survivors[0]
	}
	n.IsCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		_, isProposal := m.(*message.CheckpointProposal)
		return (isSummary || isProposal) && to.ID == survivors[0].Key.ID()
	}
	n.RunFor(40 * time.Second)
	require.EqualValues(t, 1, survivors[1].Groups.Counters().Recoveries)
	n.ServeFor(time.Second)
}
