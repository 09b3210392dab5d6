package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSegmentsPassAUDPBlockInOrderAndLossDelaysThem(t *testing.T) {
	const rtt = 100 * time.Millisecond
	topology := NewTopology(1, nil, func(float64) time.Duration { return rtt })
	sender := New(topology, Profile{Site: Site{Host: 1}, LossShare: 0.05, NAT: NAT{Type: UDPBlocked}}, 1)
	receiver := New(topology, Profile{Site: Site{Host: 2}}, 1)
	assert.False(t, sender.IsListening(sender.Address()))
	assert.True(t, receiver.IsListening(receiver.Address()))
	flow := sender.NewFlow(receiver.Address())
	var previous, maxDelay time.Duration
	for index := range 1000 {
		now := time.Duration(index) * 10 * time.Millisecond
		packet, isSent := sender.SendSegment(now, &flow, 100)
		require.True(t, isSent && receiver.ReceiveSegment(packet))
		require.GreaterOrEqual(t, packet.ArrivesAt, previous)
		previous, maxDelay = packet.ArrivesAt, max(maxDelay, packet.ArrivesAt-now)
	}
	assert.Greater(t, maxDelay, rtt+RetransmissionInterval)
	assert.Equal(t, (1000+sender.Stats().LossDrops)*(100+SegmentHeaderBytes), sender.Stats().SentBytes)
	assert.EqualValues(t, 1000*SegmentHeaderBytes, receiver.Stats().SentBytes)

	sender.SetConditions(Conditions{AddressChanges: 1})
	_, isSent := sender.SendSegment(time.Minute, &flow, 100)
	assert.False(t, isSent, "an address change breaks the connection")
}
