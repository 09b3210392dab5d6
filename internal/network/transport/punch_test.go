package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestBulkTransferLeavesTheRelay(t *testing.T) {
	n, client, relay, _, contact := newRelayedSetup(t, bulkReplySize)
	for range 20 {
		require.NoError(t, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{Bulk: true}).err)
	}
	assert.Less(t, relay.Stats().Sent[nameRelay].Bytes, uint64(4*bulkReplySize))
}

func TestIntroductionDrawsAtMostOneSmallerDatagram(t *testing.T) {
	n, client, relay, server, contact := newRelayedSetup(t, 1)
	require.NoError(t, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{}).err)
	unknownPeer, thirdParty := n.addPeer(0), virtual.MakeAddress(99)
	// introduce returns the bytes that server sends to the introduced address.
	introduce := func(sender *testPeer, peer *testPeer, address netip.AddrPort) int {
		n.packets, n.shouldDrop = nil, nil
		for range 10 {
			sender.Send(contact, &message.Introduction{Peer: ring.Member{ID: peer.Self(), Address: address}})
			sender.Send(server.getContact(), &message.Introduction{Peer: ring.Member{ID: peer.Self(), Address: address}})
		}
		n.RunFor(time.Second)
		byteCount, _ := n.sumTraffic(server.host.Address(), address)
		return byteCount
	}
	assert.Zero(t, introduce(client, client, thirdParty), "a peer cannot name its own address")
	assert.Zero(t, introduce(unknownPeer, client, thirdParty), "only the relay in use can introduce a peer")
	assert.Zero(t, introduce(relay, n.addPeer(0), thirdParty), "the introduced peer must have relayed traffic")
	assert.Zero(t, introduce(relay, client, netip.MustParseAddrPort("10.0.0.1:4000")), "the address is out of scope")
	probeSize := introduce(relay, client, thirdParty)
	assert.Positive(t, probeSize)
	assert.LessOrEqual(t, probeSize, len(n.packets[0].Payload))
}

func TestProbesStayWithinTheirRate(t *testing.T) {
	n, _, relay, server, contact := newRelayedSetup(t, 0)
	for range 2 * punchRate.Burst {
		client := n.addPeer(0)
		client.Send(contact, &message.Ack{})
		n.After(testRTT, func() {
			relay.Send(contact, &message.Introduction{Peer: ring.Member{ID: client.Self(), Address: virtual.MakeAddress(999)}})
		})
	}
	n.RunFor(2 * time.Second)
	_, probeCount := n.sumTraffic(server.host.Address(), virtual.MakeAddress(999))
	assert.Equal(t, punchRate.Burst, probeCount)
}
