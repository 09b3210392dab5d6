package transport

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/network/rpc"
)

func TestIdlePeersAreForgotten(t *testing.T) {
	const clientCount = minRetainedCount + 50
	n := newTestNetwork(t, 1)
	server := n.addPeer(10)
	for range clientCount {
		n.runCall(n.addPeer(0), server.getContact(), newPayload(10), rpc.CallOptions{})
	}
	assert.Equal(t, clientCount, server.addressUses.Len())
	assert.Equal(t, clientCount, server.links.byID.Len())

	n.RunFor(2 * maxIdleTime)
	n.runCall(n.addPeer(0), server.getContact(), newPayload(10), rpc.CallOptions{})
	assert.Equal(t, minRetainedCount+1, server.addressUses.Len())
	assert.Len(t, server.links.byLinkID, minRetainedCount+1)
}
