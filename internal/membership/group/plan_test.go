package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestOrderThatArrivesManyListsLaterStillMatchesAPlan(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 16, 1, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
	n.RunFor(3 * time.Minute)
	config := n.WaitUntilHealthy(time.Minute)[0]
	var request *message.OrderRequest
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		sent, isRequest := m.(*message.OrderRequest)
		if isRequest && request == nil && sent.HasMajority() {
			request = sent
			n.SendToRange(config.Prefix.NextKey(), request)
		}
		return isRequest
	}
	cluster.CrashPeers(n.ListMembers(config)[:config.FaultLimit()+1])
	n.RunFor(30 * time.Minute)
	require.NotNil(t, request)
	// Only the arbiter may end the stall.
	n.IsCallDropped = nil
	n.SupervisorHost.Kill()
	n.RunFor(time.Minute)
	require.Positive(t, n.FindMaxGeneration())
}
