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
			c := class{[]string{"membership", "control", "normal", "reconcile", "bulk"}[priority], priority}
			p.uplink.sendIfAdmitted(packet{class: c, address: p.host.Address(), datagram: make([]byte, 1000-ipv4Overhead)})
		}
		n.RunFor(time.Millisecond)
	}
}

func TestOverloadedUplinkKeepsItsLimitAndShares(t *testing.T) {
	n := newTestNetwork(t, 1)
	p := n.addPeer(0)
	offerLoad(n, p, 10*time.Second, message.PriorityMembership, message.PriorityControl, message.PriorityNormal, message.PriorityReconcile, message.PriorityBulk)
	stats := p.Stats()
	total := float64(stats.TotalSent().Bytes)

	assert.InDelta(t, 10*DefaultUploadLimit+minBurstBytes, total, 3000)
	for name, expectedShare := range map[string]float64{"membership": 0.3, "control": 0.2, "normal": 0.1, "reconcile": 0.3, "bulk": 0.1} {
		assert.InDelta(t, expectedShare, float64(stats.Sent[name].Bytes)/total, 0.02, name)
	}
	assert.Positive(t, stats.Drops[dropQueueFull])
	for c := range p.uplink.queued.byClass {
		assert.InDelta(t, maxQueueDelay, p.uplink.estimateDelay(c, 0), float64(100*time.Millisecond), c.name)
	}
}

func TestQueuedMembershipReplyIsSentOnce(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	for range 140 {
		server.uplink.send(packet{class: getClass(&message.Pong{}), address: server.host.Address(), datagram: make([]byte, 1000)})
	}
	assert.NoError(t, n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{}).err)
	n.RunFor(time.Second)
	assert.Greater(t, client.Stats().Sent["ping"].Datagrams, uint64(1))
	assert.Equal(t, uint64(141), server.Stats().Sent["pong"].Datagrams)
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
