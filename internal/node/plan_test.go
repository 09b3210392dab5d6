package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

func TestOrderThatArrivesManyListsLaterStillMatchesAPlan(t *testing.T) {
	n := startNetwork(t, 60, 16, 1, disableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
	n.RunFor(3 * time.Minute)
	config := n.waitUntilHealthy(time.Minute)[0]
	var request *message.OrderRequest
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		sent, isRequest := m.(*message.OrderRequest)
		if isRequest && request == nil && sent.HasMajority() {
			request = sent
			n.sendToRange(config.Prefix.NextKey(), request)
		}
		return isRequest
	}
	crashPeers(n.listMembers(config)[:config.FaultLimit()+1])
	n.RunFor(30 * time.Minute)
	require.NotNil(t, request)
	// Only the arbiter may end the stall.
	n.isCallDropped = nil
	n.supervisorHost.Kill()
	n.RunFor(time.Minute)
	require.Positive(t, n.findMaxGeneration())
}
