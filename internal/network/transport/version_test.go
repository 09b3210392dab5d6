package transport

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/rpc"
)

func TestPeerOfAnotherVersionIsReportedWithBothVersions(t *testing.T) {
	for _, version := range []byte{4, 5, 7} {
		n := newTestNetwork(t, 1)
		client, other := n.addPeer(0), n.addPeer(0)
		// Like version 4, the peer drops everything but a discovery request.
		other.host.SetReceiver(func(from netip.AddrPort, datagram []byte) {
			if datagram[0] == 0x34 && len(datagram) == 41 {
				other.host.Send(from, append([]byte{version<<4 | 5}, datagram[1:]...))
			}
		})
		require.NoError(t, client.GetVersionError())
		n.runCall(client, other.getContact(), &message.Ping{}, rpc.CallOptions{Timeout: time.Second})
		n.RunFor(testRTT)
		assert.ErrorContains(t, client.GetVersionError(), fmt.Sprintf("uses protocol version %d and this program uses version 6", version))
		n.RunFor(2 * versionInterval)
		assert.NoError(t, client.GetVersionError())
	}
}

func TestFramesOfANewerBuildAreSkipped(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	unknown := frame{kind: kindMask, payload: []byte("extension")}
	known := frame{kind: kindMessage, payload: append(message.Encode(&message.Ack{}), "appended field"...)}
	peer := client.links.open(server.Self())
	server.Receive(client.host.Address(), client.sealFrames(peer, peer, packet.FormLong, unknown, known, unknown))
	assert.Len(t, server.requests, 1)
	assert.Empty(t, server.Stats().Drops)
}

func TestDepartedPeerGetsFewVersionChecksWhileOthersAnswer(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server, departed := n.addPeer(0), n.addPeer(0), n.addPeer(0)
	departed.host.Kill()
	for range 9 {
		require.Error(t, n.runCall(client, departed.getContact(), &message.Ping{}, rpc.CallOptions{Timeout: time.Second}).err)
		require.NoError(t, n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{}).err)
		n.RunFor(versionInterval)
	}
	assert.EqualValues(t, 2, client.Stats().Sent[nameDiscovery].Datagrams, "one check with one retransmission")
}
