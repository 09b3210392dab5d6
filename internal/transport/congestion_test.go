package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// limitUplink gives p a physical uplink of rate bytes per second with a queue of 200 ms.
func (n *testNetwork) limitUplink(p *testPeer, rate float64) {
	var idleAt time.Duration
	n.shouldDrop = func(packet virtual.Packet) bool {
		return packet.From == p.host.Address() && idleAt-n.Now() > 200*time.Millisecond
	}
	n.getExtraDelay = func(packet virtual.Packet) time.Duration {
		if packet.From != p.host.Address() {
			return 0
		}
		idleAt = max(idleAt, n.Now()) + time.Duration(float64(len(packet.Payload)+ipv4Overhead)/rate*float64(time.Second))
		return idleAt - n.Now()
	}
}

func TestBulkTrafficYieldsOnAnUplinkBelowTheLimit(t *testing.T) {
	const callCount, callInterval, learnerCount = 3000, 40 * time.Millisecond, 4
	n := newTestNetwork(t, 1)
	source, copiedBytes := n.addPeer(0), 0
	batch := new(message.BulkRecordBatch)
	batch.Records = slices.Repeat([]*record.Record{{Name: "name", Value: make([]byte, 900)}}, bulkReplySize/1000)
	source.SetHandler(func(request *rpc.Request) { request.Reply(batch) })
	n.limitUplink(source, 48_000)
	var fetchBatch func(learner *testPeer)
	fetchBatch = func(learner *testPeer) {
		learner.Call(source.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true, Timeout: 15 * time.Second}, func(_ message.Message, err error) {
			if err == nil {
				copiedBytes += bulkReplySize
			}
			fetchBatch(learner)
		})
	}
	var members []ring.Contact
	for range learnerCount {
		members = append(members, n.addPeer(1).getContact())
		n.runCall(source, members[len(members)-1], &message.Ping{}, rpc.CallOptions{})
	}
	for range learnerCount {
		fetchBatch(n.addPeer(0))
	}
	var delays []time.Duration
	for index := range callCount {
		start := n.Now()
		source.Call(members[index%len(members)], &message.Read{}, rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
			if err == nil {
				delays = append(delays, n.Now()-start-testRTT)
			}
		})
		n.RunFor(callInterval)
	}
	slices.Sort(delays)
	bulkRate := float64(copiedBytes) / n.Now().Seconds()
	t.Logf("%d of %d calls answered, median queueing delay %v, bulk %.0f bytes/s", len(delays), callCount, delays[len(delays)/2], bulkRate)
	assert.Greater(t, len(delays), callCount*98/100)
	assert.Less(t, delays[len(delays)/2], targetQueueDelay/2)
	assert.Greater(t, bulkRate, 0.9*minBulkShare*DefaultUploadLimit)
}

func TestOneSlowPeerDoesNotLimitBulkTraffic(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, slow := n.addPeer(0), n.addPeer(1)
	n.runCall(client, slow.getContact(), &message.Ping{}, rpc.CallOptions{})
	n.getExtraDelay = func(virtual.Packet) time.Duration { return targetQueueDelay }
	for range 10 * delayedRunLength {
		n.runCall(client, slow.getContact(), &message.Ping{}, rpc.CallOptions{Once: true})
	}
	assert.Zero(t, client.uplink.congestion.decreasedAt)
}

func TestCongestedRelayIsTheLastChoice(t *testing.T) {
	n, client, congested, server, contact := newRelayedSetup(t, 1)
	other := n.addPeer(0)
	contact.Relays = append(contact.Relays, other.getContact())
	n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{})
	server.Send(other.getContact(), &message.Heartbeat{})
	n.runCall(client, congested.getContact(), &message.Ping{}, rpc.CallOptions{})
	n.limitUplink(congested, 200)
	for range 10 {
		n.runCall(client, congested.getContact(), &message.Ping{}, rpc.CallOptions{Once: true})
	}
	assert.Equal(t, 2*testRTT, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{}).elapsed)
}
