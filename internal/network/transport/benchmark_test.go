package transport

import (
	"testing"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// BenchmarkCall measures both ends of one small call, and the virtual network between them.
func BenchmarkCall(b *testing.B) {
	n := newTestNetwork(b, 1)
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) { n.Deliver(testRTT/2, packet) })
	client, server := n.addPeer(0), n.addPeer(0)
	b.ReportAllocs()
	for b.Loop() {
		client.Call(server.getContact(), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		n.RunFor(testRTT)
	}
}
