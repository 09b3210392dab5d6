//go:build linux && kernelnat

package link

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/virtual"
)

// punchSetup creates two homes, each behind its own router, and a relay that also routes between them.
const punchSetup = `
ip netns add ${P}relay
ip netns exec ${P}relay sysctl -q net.ipv4.ip_forward=1
for index in 1 2; do
  home=${P}home$index router=${P}router$index
  ip netns add $home
  ip netns add $router
  ip -n $router link add lan type veth peer name eth netns $home
  ip -n $router link add wan type veth peer name eth$index netns ${P}relay
  ip -n $home address add 198.19.0.2/24 dev eth
  ip -n $router address add 198.19.0.1/24 dev lan
  ip -n $router address add 198.18.$index.2/24 dev wan
  ip -n ${P}relay address add 198.18.$index.1/24 dev eth$index
  ip -n $home link set eth up
  ip -n $router link set lan up
  ip -n $router link set wan up
  ip -n ${P}relay link set eth$index up
  ip -n $home route add default via 198.19.0.1
  ip -n $router route add default via 198.18.$index.1
  ip netns exec $router sysctl -q net.ipv4.ip_forward=1
  ip netns exec $router nft "table ip router {
    chain input { type filter hook input priority 0; policy $INPUT_POLICY; }
    chain postrouting { type nat hook postrouting priority 100; oifname wan masquerade $MASQUERADE_FLAGS; }
  }"
done
`

// startKernelEndpoints runs one transport for each socket on virtual time. Each datagram passes
// through the kernel when it is sent, so a probe always arrives before the other one leaves.
func startKernelEndpoints(t *testing.T, sockets []*net.UDPConn) (n *virtual.Network, endpoints []*transport.Endpoint) {
	n = virtual.New(1)
	byHost := map[*virtual.Host]*net.UDPConn{}
	for index, socket := range sockets {
		host := n.AddHost(fmt.Sprint(index), virtual.MakeAddress(index))
		byHost[host] = socket
		endpoints = append(endpoints, transport.New(host, identity.NewKey(identity.Seed{byte(index)}), [32]byte{}, transport.Options{}))
	}
	buffer := make([]byte, transport.MaxDatagramSize)
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		_, err := byHost[sender].WriteToUDPAddrPort(packet.Payload, packet.To)
		require.NoError(t, err)
		for index, socket := range sockets {
			require.NoError(t, socket.SetReadDeadline(time.Now().Add(2*time.Millisecond)))
			if size, from, err := socket.ReadFromUDPAddrPort(buffer); err == nil {
				datagram := bytes.Clone(buffer[:size])
				n.After(20*time.Millisecond, func() { endpoints[index].Receive(from, datagram) })
			}
		}
	})
	return n, endpoints
}

func TestHolePunchingThroughKernelNAT(t *testing.T) {
	const callCount = 100
	for _, c := range []struct {
		name, inputPolicy, masqueradeFlags string
		isDirect                           bool
	}{
		{"port-restricted", "drop", "", true},
		{"symmetric", "drop", "fully-random", false},
		// The early probe occupies the port of the other router, which then maps to another one.
		{"no firewall", "accept", "", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			createNamespaces(t, punchSetup, "INPUT_POLICY="+c.inputPolicy, "MASQUERADE_FLAGS="+c.masqueradeFlags)
			relayAddress, homeAddress := netip.MustParseAddrPort("198.18.1.1:7000"), netip.MustParseAddrPort("198.19.0.2:7000")
			n, endpoints := startKernelEndpoints(t, []*net.UDPConn{
				listenInNamespace(t, "relay", relayAddress), listenInNamespace(t, "home1", homeAddress), listenInNamespace(t, "home2", homeAddress),
			})
			relay, caller, callee, replyCount := endpoints[0], endpoints[1], endpoints[2], 0
			contact := ring.Contact{ID: callee.Self(), Relays: []ring.Contact{{ID: relay.Self(), Address: relayAddress}}}
			callee.Send(contact.Relays[0], &message.Heartbeat{})
			for range callCount {
				n.RunFor(200 * time.Millisecond)
				caller.Call(contact, &message.Ping{}, rpc.CallOptions{}, func(_ message.Message, err error) {
					require.NoError(t, err)
					replyCount++
				})
			}
			n.RunFor(5 * time.Second)
			relayedCount := relay.Stats().Sent["relay"].Datagrams
			t.Logf("%d datagrams relayed", relayedCount)
			assert.Equal(t, callCount, replyCount)
			assert.Equal(t, c.isDirect, relayedCount < callCount/2)
		})
	}
}
