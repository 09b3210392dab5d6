package transport

import (
	"testing"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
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

func BenchmarkDeriveKeys(b *testing.B) {
	deriver, peer := newKeyDeriver(identity.NewKey(identity.Seed{1}), [32]byte{}), identity.NewKey(identity.Seed{2}).ID()
	for b.Loop() {
		deriver.deriveKeys(peer)
	}
}
