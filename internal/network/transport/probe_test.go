package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The peer offers more than its lowest rate in the class of the probes, so they expire in its own queue.
func TestLocalBacklogDoesNotKeepTheRateLow(t *testing.T) {
	n := newTestNetwork(t, 1)
	source := n.addPeer(0)
	for index := range overload.Source(10) {
		member := n.addPeer(1).getContact()
		n.runCall(source, member, &message.Ping{}, rpc.CallOptions{})
		env.Repeat(source.host, time.Second, func() {
			x, err := source.newTransfer(kindRequest, source.newExchange(), newPayload(8000))
			require.NoError(t, err)
			x.flow, x.isAdmitted = overload.Flow{Class: overload.ClassMembership, Source: 100 + index, IsLocal: true}, true
			peer := source.links.open(member.ID)
			source.sendTransfer(peer, source.listDirectPaths(peer, member)[0], x, allFragments)
		})
	}
	n.limitUplink(source, 6000, 200*time.Millisecond)
	n.RunFor(time.Minute)
	require.Less(t, source.uplink.pacer.GetRate(), DefaultUploadLimit/8)

	n.limitUplink(source, 2e6, 200*time.Millisecond)
	n.RunFor(90 * time.Second)
	require.Equal(t, DefaultUploadLimit, source.uplink.pacer.GetRate())
}

func TestOutageDoesNotKeepTheRateLow(t *testing.T) {
	n := newTestNetwork(t, 1)
	source := n.addPeer(0)
	for range 10 {
		member := n.addPeer(1).getContact()
		n.runCall(source, member, &message.Ping{}, rpc.CallOptions{})
		env.Repeat(source.host, 100*time.Millisecond, func() {
			source.Call(member, newPayload(1000), rpc.CallOptions{Once: true}, func(message.Message, error) {})
		})
	}
	n.RunFor(5 * time.Second)
	n.lossShare = 1
	n.RunFor(30 * time.Second)
	n.lossShare = 0
	n.RunFor(3 * time.Second)
	require.Equal(t, DefaultUploadLimit, source.uplink.pacer.GetRate())
}

func TestProbeSurvivesAFullTableOfCalls(t *testing.T) {
	n := newTestNetwork(t, 1)
	source := n.addPeer(0)
	var member ring.Contact
	for range minReferenceCount {
		member = n.addPeer(1).getContact()
		n.runCall(source, member, &message.Ping{}, rpc.CallOptions{})
	}
	n.lossShare = 1
	env.Repeat(source.host, 100*time.Millisecond, func() {
		for range min(maxPendingCalls-len(source.calls), 2000) {
			source.Call(member, &message.Ping{}, rpc.CallOptions{Once: true, Timeout: time.Minute}, func(message.Message, error) {})
		}
	})
	n.RunFor(20 * time.Second)
	require.Len(t, source.calls, maxPendingCalls)
	require.Positive(t, source.probe.probeCount)
}

// The receiver of the upload is known only by its return address, like a peer behind NAT, so it replaces no reference.
func TestDepartedReferencesDoNotKeepTheRateLow(t *testing.T) {
	n := newTestNetwork(t, 1)
	source := n.addPeer(1000)
	for range minReferenceCount {
		reference := n.addPeer(1)
		n.runCall(source, reference.getContact(), &message.Ping{}, rpc.CallOptions{})
		reference.host.Kill()
	}
	for range 10 {
		caller := n.addPeer(0)
		env.Repeat(caller.host, 200*time.Millisecond, func() {
			caller.Call(source.getContact(), newPayload(1000), rpc.CallOptions{Once: true}, func(message.Message, error) {})
		})
	}
	n.RunFor(time.Minute)
	require.Equal(t, DefaultUploadLimit, source.uplink.pacer.GetRate())
}

// Each relay forwards membership traffic from many sources at above its upload limit, on a link without a queue.
func TestSaturatedReferencesDoNotThrottleEachOther(t *testing.T) {
	slowtest.Skip(t)
	const sourceCount = 40
	n := newTestNetwork(t, 1)
	var relays []*testPeer
	for range minReferenceCount + 1 {
		relays = append(relays, n.addPeer(0))
	}
	for _, relay := range relays {
		for _, other := range relays {
			n.runCall(relay, other.getContact(), &message.Ping{}, rpc.CallOptions{})
		}
	}
	for _, relay := range relays {
		target := n.addPeer(0)
		n.runCall(target, relay.getContact(), &message.Ping{}, rpc.CallOptions{})
		target.Send(relay.getContact(), &message.Heartbeat{})
		for range sourceCount {
			source := n.addPeer(0)
			env.Repeat(source.host, 200*time.Millisecond, func() {
				envelope := frame{kind: kindForward, argument: uint8(overload.ClassMembership), exchange: source.newExchange(), payload: append(target.self[:], make([]byte, 1000)...)}
				source.sendSingleFrame(source.links.open(relay.self), path{address: relay.host.Address()}, label{name: nameRelay}, envelope)
			})
		}
	}
	n.RunFor(30 * time.Second)
	for _, relay := range relays {
		require.Positive(t, relay.probe.probeCount)
		require.Positive(t, relay.Stats().Drops[dropQueueFull], "the relay is not saturated")
		require.Equal(t, DefaultUploadLimit, relay.uplink.pacer.GetRate())
	}
}

func TestFloodOfPingsLeavesTheUploadToOthers(t *testing.T) {
	const limit, duration = 20_000, 20 * time.Second
	n := newTestNetwork(t, 1)
	server, flooder, reader := n.addPeer(1000), n.addPeer(0), n.addPeer(0)
	server.SetUploadLimit(limit)
	ignoreReply := func(message.Message, error) {}
	env.Repeat(flooder.host, 2*time.Millisecond, func() { flooder.Call(server.getContact(), &message.Ping{}, rpc.CallOptions{Once: true}, ignoreReply) })
	env.Repeat(reader.host, 20*time.Millisecond, func() { reader.Call(server.getContact(), newPayload(1), rpc.CallOptions{Once: true}, ignoreReply) })
	n.RunFor(duration)
	require.Less(t, float64(server.Stats().TotalSent().Bytes), 1.05*limit*duration.Seconds())
	readBytes, _ := n.sumTraffic(server.host.Address(), reader.host.Address())
	require.Greater(t, float64(readBytes), 0.25*limit*duration.Seconds())
}
