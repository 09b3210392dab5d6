package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestOnlyALocalQueueCountsAsACongestedLink(t *testing.T) {
	n := newTestNetwork(t, 1)
	local, delayed := n.addPeer(0), map[*testPeer]bool{}
	var others []*testPeer
	for range 2 * minSlowReplyCount {
		others = append(others, n.addPeer(1))
	}
	n.getExtraDelay = func(sent virtual.Packet) time.Duration {
		for p := range delayed {
			if p.host.Address() == sent.From {
				return 650 * time.Millisecond
			}
		}
		return 0
	}
	pingOthers := func() {
		for _, p := range others {
			local.Call(p.getContact(), &message.Ping{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		}
		n.RunFor(2 * time.Second)
	}
	for _, p := range others[1:] {
		delayed[p] = true
	}
	pingOthers()
	require.False(t, local.IsLinkCongested(), "one peer is fast")
	delayed = map[*testPeer]bool{local: true}
	pingOthers()
	require.True(t, local.IsLinkCongested())
	clear(delayed)
	pingOthers()
	require.False(t, local.IsLinkCongested())
}
