package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/virtual"
)

// resetClaimant claims one reset in each message.
type resetClaimant struct{}

func (resetClaimant) GetResetCount() int               { return 1 }
func (resetClaimant) NoteResetCount(ring.Contact, int) {}

// Each stranger makes a member call it back. It answers the first call at once, and the later ones slowly.
func TestCallsBackToStrangersMeasureNoLoadAndChooseNoGateway(t *testing.T) {
	const strangerCount = 40
	for name, provokeCall := range map[string]func(stranger *transport.Endpoint, member ring.Contact, tag message.Tag){
		"reset count": func(stranger *transport.Endpoint, member ring.Contact, _ message.Tag) {
			stranger.SetResetCounter(resetClaimant{})
			stranger.Send(member, &message.Heartbeat{})
		},
		"unknown tag": func(stranger *transport.Endpoint, member ring.Contact, tag message.Tag) {
			stranger.Send(member, &message.Update{Related: []message.Tag{tag}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.New(t, cluster.Options{PeerCount: 8, GroupSize: 8, RootKey: cluster.RootKey.ID()})
			c.AddPeers(8)
			c.RunFor(time.Minute)
			member, callCount, chosenCount := c.Peers[0], 0, 0
			for index := range strangerCount {
				host := c.AddHost("stranger", c.MakeAddress(30000+index))
				stranger, delay := transport.New(host, identity.GenerateKey(c.Random()), c.Parameters.ID, transport.Options{}), time.Duration(0)
				host.SetReceiver(stranger.Receive)
				stranger.SetHandler(func(request *rpc.Request) {
					callCount++
					if member.Transport.IsChosenDestination(host.Address()) {
						chosenCount++
					}
					host.After(delay, func() { request.Reply(&message.NetworkRevision{}) })
					delay = 1900 * time.Millisecond
				})
				stranger.Send(member.Status().Contact, &message.Heartbeat{})
				env.Repeat(host, 10*time.Second, func() {
					provokeCall(stranger, member.Status().Contact, message.NewTag(ring.Hash(identity.GenerateKey(c.Random()).ID())))
				})
			}
			var maxLoadDelay time.Duration
			for range 120 {
				c.RunFor(time.Second)
				maxLoadDelay = max(maxLoadDelay, member.Transport.GetLoadDelay())
			}
			require.Greater(t, callCount, 2*strangerCount)
			assert.Zero(t, maxLoadDelay)
			assert.Zero(t, chosenCount)
		})
	}
}

func TestPublishedLocalAddressesOfAPublicNetworkGetNoDatagram(t *testing.T) {
	c := cluster.New(t, cluster.Options{PeerCount: 4, GroupSize: 4, MakeAddress: func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index), 1}), 4000)
	}})
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		assert.True(t, rpc.IsInScope(packet.From.Addr(), packet.To.Addr()), "a datagram went to %s", packet.To)
		c.Deliver(virtual.DefaultDelay, packet)
	})
	c.AddPeers(4)
	c.RunFor(time.Minute)
	member := c.Peers[0].Status().Contact
	localRelay := ring.Contact{ID: c.Peers[1].Key.ID(), Address: netip.MustParseAddrPort("192.168.0.1:80")}
	member.Address, member.Relays = netip.MustParseAddrPort("127.0.0.1:9000"), append([]ring.Contact{localRelay}, member.Relays...)
	client, isAnswered := c.StartNode(c.AddHost("client", c.MakeAddress(200)), node.Options{Key: identity.GenerateKey(c.Random())}), false
	client.Transport.Send(member, &message.Heartbeat{})
	client.Transport.Call(member, &message.Ping{}, rpc.CallOptions{}, func(_ message.Message, err error) { isAnswered = err == nil })
	c.RunFor(5 * time.Second)
	assert.True(t, isAnswered, "the public relay still works")
}
