package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// offerLoad queues a datagram of 1,000 bytes for each flow every millisecond.
func offerLoad(n *testNetwork, p *testPeer, duration time.Duration, flows ...overload.Flow) {
	for range duration / time.Millisecond {
		for _, flow := range flows {
			p.queueDatagram(label{fmt.Sprint(flow), flow}, virtual.MakeAddress(999), make([]byte, 1000-ipv4Overhead))
		}
		n.RunFor(time.Millisecond)
	}
}

func TestOverloadedUplinkKeepsItsLimitAndShares(t *testing.T) {
	n := newTestNetwork(t, 1)
	p := n.addPeer(0)
	flows := []overload.Flow{
		{Class: overload.ClassMembership, IsLocal: true}, {Class: overload.ClassMembership, Source: 1}, {Class: overload.ClassMembership, Source: 2},
		{Class: overload.ClassHandoff}, {Class: overload.ClassOwn}, {Class: overload.ClassBulk}, {Class: overload.ClassWrite}, {Class: overload.ClassRead},
	}
	offerLoad(n, p, 10*time.Second, flows...)
	stats := p.Stats()
	total := float64(stats.TotalSent().Bytes)

	assert.InDelta(t, 10.2*DefaultUploadLimit, total, 3000)
	for index, weight := range []float64{4, 2, 2, 4, 3, 4, 3, 3} {
		assert.InDelta(t, weight/25, float64(stats.Sent[fmt.Sprint(flows[index])].Bytes)/total, 0.01, flows[index])
		assert.InDelta(t, overload.MaxQueueDelay, p.estimateDelay(flows[index], 0), float64(200*time.Millisecond), flows[index])
	}
}

func TestQueuedMembershipReplyIsSentOnce(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	offerLoad(n, server, 150*time.Millisecond, server.getLabel("", overload.ClassMembership, client.host.Address()).flow)
	assert.NoError(t, n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{}).err)
	n.RunFor(time.Second)
	assert.Greater(t, client.Stats().Sent["ping"].Datagrams, uint64(1))
	assert.Less(t, server.Stats().Sent["pong"].Bytes, uint64(90))
}

func TestQuorumReadKeepsItsShare(t *testing.T) {
	for flow, maxDelay := range map[overload.Flow]time.Duration{
		{Class: overload.ClassBulk}:               0,
		{Class: overload.ClassRead}:               170 * time.Millisecond,
		{Class: overload.ClassOwn, IsLocal: true}: 180 * time.Millisecond,
	} {
		n := newTestNetwork(t, 1)
		client, replyCount := n.addPeer(0), 0
		offerLoad(n, client, 3*time.Second, flow)
		for range 64 {
			client.Call(n.addPeer(10).getContact(), newPayload(40), rpc.CallOptions{Once: true}, func(message.Message, error) { replyCount++ })
		}
		n.RunFor(testRTT + maxDelay)
		assert.Equal(t, 64, replyCount, flow)
	}
}

// serveWork makes server answer an Ack as a write and anything else as a read, with 1,000 bytes.
func serveWork(server *testPeer) {
	server.SetHandler(func(request *rpc.Request) {
		work := overload.Work{Class: overload.ClassRead, Bytes: 1000}
		if _, isWrite := request.Message.(*message.Ack); isWrite {
			work.Class = overload.ClassWrite
		}
		if request.Admit(work) {
			request.Reply(newPayload(work.Bytes))
		}
	})
}

// countTimelyReplies sends m 100 times while floodCount other hosts offer reads at 8 times the capacity.
func countTimelyReplies(t *testing.T, floodCount int, m message.Message) (replyCount int) {
	n := newTestNetwork(t, 1)
	server, client, flooders := n.addPeer(0), n.addPeer(0), make([]*testPeer, floodCount)
	serveWork(server)
	for index := range flooders {
		flooders[index] = n.addPeer(0)
	}
	for index := range 10_000 {
		flooders[index%floodCount].Call(server.getContact(), newPayload(1), rpc.CallOptions{Once: true, ReplySize: 1010}, func(message.Message, error) {})
		if index >= 2000 && index < 9500 && index%75 == 0 {
			client.Call(server.getContact(), m, rpc.CallOptions{Once: true, ReplySize: 1010, Timeout: 2 * testRTT}, func(_ message.Message, err error) {
				if err == nil {
					replyCount++
				}
			})
		}
		n.RunFor(time.Millisecond)
	}
	assert.Greater(t, server.Stats().Drops[dropOverload], uint64(8000))
	return replyCount
}

func TestReadFloodFromManyHostsDoesNotDelayWrites(t *testing.T) {
	assert.Equal(t, 100, countTimelyReplies(t, 100, &message.Ack{}))
}

func TestReadFloodFromFewHostsDoesNotDelayOtherReads(t *testing.T) {
	slowtest.Skip(t)
	assert.Equal(t, 100, countTimelyReplies(t, 3, newPayload(1)))
}

func TestQueuedReplyIsDroppedAtTheDeadlineOfItsCall(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	client.mtu.fullArrivedAt = client.host.Now()
	offerLoad(n, server, 80*time.Millisecond, server.getLabel("", overload.ClassRead, client.host.Address()).flow)
	client.Call(server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true, Timeout: 500 * time.Millisecond}, func(message.Message, error) {})
	n.RunFor(testRTT / 2)
	offerLoad(n, server, 3*time.Second, overload.Flow{Class: overload.ClassMembership})
	assert.Equal(t, uint64(1), server.Stats().Drops[dropExpired])
	assert.Zero(t, server.Stats().Sent["route_reply"])
}

func TestRequestThatWaitedTooLongForTheProcessorIsDropped(t *testing.T) {
	for _, test := range []struct {
		request               message.Message
		timeout, receiveDelay time.Duration
		expected              error
	}{
		{&message.Ack{}, 5 * time.Second, overload.MaxQueueDelay, nil},
		{&message.Ack{}, 5 * time.Second, 2 * overload.MaxQueueDelay, rpc.ErrTimeout},
		{&message.Ack{}, 300 * time.Millisecond, 500 * time.Millisecond, rpc.ErrTimeout},
		{&message.Ping{}, 5 * time.Second, time.Minute, nil},
	} {
		n := newTestNetwork(t, 1)
		client, server := n.addPeer(0), n.addPeer(10)
		server.host.SetReceiveDelay(test.receiveDelay)
		result := n.runCall(client, server.getContact(), test.request, rpc.CallOptions{Timeout: test.timeout})
		assert.Equal(t, test.expected, result.err, "%+v", test)
	}
}

func TestCallOutlastsItsTimeoutIfTheProcessorBecomesBusy(t *testing.T) {
	for receiveDelay, expected := range map[time.Duration]error{0: rpc.ErrTimeout, time.Second: nil} {
		n := newTestNetwork(t, 1)
		client, server := n.addPeer(0), n.addPeer(10)
		client.host.After(time.Millisecond, func() {
			for range 100 {
				client.load.AddLocalDelay(client.host.Now(), receiveDelay)
			}
		})
		assert.Equal(t, expected, n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{Timeout: 2 * time.Millisecond}).err)
	}
}

func TestSmallMessagesForOnePeerShareADatagram(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		n := newTestNetwork(t, 1)
		client, server, replyCount := n.addPeer(0), n.addPeer(20), 0
		n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
		n.packets = nil
		if hasRestarted {
			n.restartPeer(server, 20)
		}
		var cancels []env.Cancel
		for range 10 {
			cancels = append(cancels, client.Call(server.getContact(), newPayload(40), rpc.CallOptions{Once: true}, func(reply message.Message, _ error) {
				assert.Equal(t, newPayload(20), reply)
				replyCount++
			}))
		}
		n.After(time.Millisecond, cancels[0])
		n.RunFor(2 * testRTT)
		assert.Equal(t, 9, replyCount)
		if !hasRestarted {
			assert.Len(t, n.packets, 2)
		}
	}
}

func TestRequestSharesTheFirstDatagramOnlyIfItSaysSo(t *testing.T) {
	for sharingIndex, expectedCount := range []int{1, 1, 2} {
		n := newTestNetwork(t, 1)
		client, server, replyCount := n.addPeer(0), n.addPeer(20), 0
		for index := range 2 {
			client.Call(server.getContact(), newPayload(40), rpc.CallOptions{Once: true, SharesDatagram: index == sharingIndex}, func(reply message.Message, _ error) {
				assert.Equal(t, newPayload(20), reply)
				replyCount++
			})
		}
		n.RunFor(time.Millisecond)
		assert.Len(t, n.packets, expectedCount)
		n.RunFor(2 * testRTT)
		assert.Equal(t, 2, replyCount)
	}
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
	assert.Equal(t, uint64(64*4), client.Stats().Sent["route_reply"].Datagrams)
}

func TestFullUplinkRefusesWorkWithoutASize(t *testing.T) {
	for _, ignoresUplink := range []bool{false, true} {
		n := newTestNetwork(t, 1)
		server := n.addPeer(0)
		offerLoad(n, server, time.Second, getRemoteFlow(overload.ClassRead, 0))
		request := &servedRequest{endpoint: server.Endpoint, deadline: noDeadline}
		assert.Equal(t, ignoresUplink, request.Admit(overload.Work{Class: overload.ClassRead, IgnoresUplink: ignoresUplink}))
	}
}

func TestOnlyStateTransfersWaitInALongQueue(t *testing.T) {
	for class, expected := range map[overload.Class]bool{overload.ClassHandoff: true, overload.ClassBulk: true, overload.ClassMembership: false} {
		x := &transfer{label: label{flow: overload.Flow{Class: class}}, payload: make([]byte, 2*DefaultUploadLimit), deadline: noDeadline}
		n := newTestNetwork(t, 1)
		p := n.addPeer(0)
		offerLoad(n, p, 2*time.Second, x.flow, overload.Flow{Class: overload.ClassMembership})
		p.queueEntry(&queueEntry{Value: outgoing{frame: frame{payload: x.payload}, transfer: x, address: virtual.MakeAddress(999)}})
		assert.Equal(t, expected, p.admitTransfer(x), class)
	}
}

func TestCallThatNeverLeftTheUplinkIsNoFailureOfThePeer(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	offerLoad(n, client, 2*time.Second, getLocalLabel(message.GetType(&message.Ping{})).flow)
	result := n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{Timeout: 300 * time.Millisecond})
	assert.ErrorIs(t, result.err, rpc.ErrOverloaded)
	assert.Zero(t, client.GetLink(server.Self()).FailureCount)
}

func TestCopiesDoNotCountAsUploadUtilization(t *testing.T) {
	for class, isCounted := range map[overload.Class]bool{overload.ClassRead: true, overload.ClassBulk: false, overload.ClassLearner: false} {
		n := newTestNetwork(t, 1)
		source := n.addPeer(0)
		source.SetHandler(func(request *rpc.Request) {
			request.Admit(overload.Work{Class: class})
			request.Reply(newPayload(50_000))
		})
		assert.NoError(t, n.runCall(n.addPeer(0), source.getContact(), &message.Ack{}, rpc.CallOptions{}).err)
		assert.Equal(t, isCounted, source.GetUploadUtilization() > 0.1, "class %d", class)
	}
}
