package transport

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	testRTT      = 100 * time.Millisecond
	ipv4Overhead = 28
)

// testNetwork is a virtual network that records every datagram.
type testNetwork struct {
	*virtual.Network
	t         testing.TB
	hostCount int
	lossShare float64
	jitter    time.Duration
	packets   []virtual.Packet
	// shouldDrop and getExtraDelay may be nil.
	shouldDrop    func(virtual.Packet) bool
	getExtraDelay func(virtual.Packet) time.Duration
}

type testPeer struct {
	*Endpoint
	host     *virtual.Host
	key      *identity.Key
	requests []*rpc.Request
}

func newTestNetwork(t testing.TB, seed uint64) *testNetwork {
	n := &testNetwork{Network: virtual.New(testseed.Get(t, seed)), t: t}
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		require.LessOrEqual(t, len(packet.Payload), MaxDatagramSize)
		packet.Payload = bytes.Clone(packet.Payload)
		n.packets = append(n.packets, packet)
		if n.shouldDrop != nil && n.shouldDrop(packet) || n.Random().Float64() < n.lossShare {
			return
		}
		delay := testRTT/2 + time.Duration(n.Random().Float64()*float64(n.jitter))
		if n.getExtraDelay != nil {
			delay += n.getExtraDelay(packet)
		}
		n.Deliver(delay, packet)
	})
	return n
}

// addPeer starts a peer that answers each request with replySize bytes, or not at all for zero.
func (n *testNetwork) addPeer(replySize int) *testPeer {
	n.hostCount++
	return n.startPeer(identity.NewKey(identity.Seed{byte(n.hostCount), byte(n.hostCount >> 8)}), virtual.MakeAddress(n.hostCount), replySize, Options{})
}

func (n *testNetwork) startPeer(key *identity.Key, address netip.AddrPort, replySize int, options Options) *testPeer {
	p := &testPeer{host: n.AddHost(fmt.Sprint(address), address), key: key}
	p.Endpoint = New(p.host, key, [32]byte{1}, options)
	p.host.SetReceiver(p.Receive)
	p.SetHandler(func(request *rpc.Request) {
		p.requests = append(p.requests, request)
		if replySize > 0 {
			request.Reply(newPayload(replySize))
		}
	})
	return p
}

func (n *testNetwork) restartPeer(p *testPeer, replySize int) *testPeer {
	return n.startPeer(p.key, p.host.Address(), replySize, Options{})
}

func (p *testPeer) getContact() ring.Contact {
	return ring.Contact{ID: p.Self(), Address: p.host.Address()}
}

type callResult struct {
	reply   message.Message
	err     error
	elapsed time.Duration
}

// runCall advances the network until the call has its first result.
func (n *testNetwork) runCall(from *testPeer, to ring.Contact, m message.Message, options rpc.CallOptions) callResult {
	var result *callResult
	start := n.Now()
	from.Call(to, m, options, func(reply message.Message, err error) { result = &callResult{reply, err, n.Now() - start} })
	require.True(n.t, n.RunUntil(time.Hour, func() bool { return result != nil }), "call has no result")
	return *result
}

// sumTraffic returns the UDP payload bytes and the datagrams that were sent from one address to another.
func (n *testNetwork) sumTraffic(from, to netip.AddrPort) (byteCount, datagramCount int) {
	for _, packet := range n.packets {
		if packet.From == from && packet.To == to {
			byteCount += len(packet.Payload)
			datagramCount++
		}
	}
	return byteCount, datagramCount
}

// filterUnsolicited emulates a port-restricted NAT without timeout in front of each of peers.
func (n *testNetwork) filterUnsolicited(peers ...*testPeer) {
	n.shouldDrop = func(packet virtual.Packet) bool {
		for _, p := range peers {
			if packet.To == p.host.Address() {
				_, datagramCount := n.sumTraffic(packet.To, packet.From)
				return datagramCount == 0
			}
		}
		return false
	}
}

// newPayload returns a message of normal priority with size bytes of content.
func newPayload(size int) message.Message {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(index * size / 7)
	}
	return &message.RouteReply{Delta: content}
}
