package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

// offerLoad queues a datagram of 1,000 bytes for each priority every millisecond.
func offerLoad(n *testNetwork, p *testPeer, duration time.Duration, priorities ...message.Priority) {
	for range duration / time.Millisecond {
		for _, priority := range priorities {
			c := class{[]string{"control", "normal", "bulk"}[priority], priority}
			p.uplink.sendIfAdmitted(packet{class: c, address: p.host.Address(), datagram: make([]byte, 1000-ipv4Overhead)})
		}
		n.RunFor(time.Millisecond)
	}
}

func TestOverloadedUplinkKeepsItsLimitAndShares(t *testing.T) {
	n := newTestNetwork(t, 1)
	p := n.addPeer(0)
	offerLoad(n, p, 10*time.Second, message.PriorityControl, message.PriorityNormal, message.PriorityBulk)
	stats := p.Stats()
	total := float64(stats.TotalSent().Bytes)

	assert.InDelta(t, 10*DefaultUploadLimit+minBurstBytes, total, 3000)
	assert.InDelta(t, 0.60, float64(stats.Sent["control"].Bytes)/total, 0.02)
	assert.InDelta(t, 0.15, float64(stats.Sent["bulk"].Bytes)/total, 0.02)
	assert.Positive(t, stats.Drops[dropQueueFull])
	for _, byteCount := range p.uplink.queued.byteCounts {
		assert.LessOrEqual(t, byteCount, DefaultUploadLimit+1000)
	}
}

func TestQuorumReadIsNotDelayedByBulkTraffic(t *testing.T) {
	n := newTestNetwork(t, 1)
	client := n.addPeer(0)
	offerLoad(n, client, 3*time.Second, message.PriorityBulk)
	replyCount := 0
	for range 64 {
		client.Call(n.addPeer(10).getContact(), &message.Read{}, rpc.CallOptions{Once: true}, func(message.Message, error) { replyCount++ })
	}
	n.RunFor(testRTT)
	assert.Equal(t, 64, replyCount)
}

func TestReadIsNotDelayedByAnotherTypeOfItsPriority(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, replyCount := n.addPeer(0), 0
	offerLoad(n, client, time.Second, message.PriorityControl)
	for range 32 {
		client.Call(n.addPeer(10).getContact(), &message.Read{}, rpc.CallOptions{Once: true}, func(message.Message, error) { replyCount++ })
	}
	n.RunFor(2 * testRTT)
	assert.Equal(t, 32, replyCount)
}

func TestQueuedAndShedRequestsAreSentOnce(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, successCount := n.addPeer(0), 0
	for range 64 {
		client.Call(n.addPeer(1).getContact(), newPayload(4000), rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
			assert.NoError(t, err)
			successCount++
		})
	}
	n.RunFor(5 * time.Second)
	assert.Equal(t, 64, successCount)
	assert.Positive(t, client.Stats().Drops[dropQueueFull])
	assert.Equal(t, uint64(64*4), client.Stats().TotalSent().Datagrams)
}
