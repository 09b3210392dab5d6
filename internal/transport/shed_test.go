package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

func TestLateReadsAreShedBeforeOtherRequests(t *testing.T) {
	forwarding := &message.Read{QueryHeader: message.QueryHeader{Forward: 1}}
	for _, test := range []struct {
		request      message.Message
		receiveDelay time.Duration
		expected     error
	}{
		{forwarding, maxFanoutDelay, nil},
		{forwarding, maxQueryDelay, rpc.ErrTimeout},
		{&message.Read{}, maxQueryDelay, nil},
		{&message.Read{}, 2 * maxQueryDelay, rpc.ErrTimeout},
		{&message.RouteRequest{}, 2 * maxQueryDelay, rpc.ErrTimeout},
		{&message.Ping{}, time.Minute, nil},
	} {
		n := newTestNetwork(t, 1)
		client, server := n.addPeer(0), n.addPeer(10)
		server.host.SetReceiveDelay(test.receiveDelay)
		result := n.runCall(client, server.getContact(), test.request, rpc.CallOptions{})
		require.Equal(t, test.expected, result.err, "%T after %v", test.request, test.receiveDelay)
	}
}
