package node_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The minority has enough members to hold all subscriptions, and each of them answers the watcher.
func TestWatchOnMinoritySideBecomesUnavailable(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 16, 0)
	latest := make([]lookup.GetResult, 300)
	for index := range latest {
		n.Peers[0].Client.Watch(cluster.DeriveKey(fmt.Sprint("contact", index)), func(result lookup.GetResult) { latest[index] = result })
	}
	n.RunFor(time.Minute)
	require.Equal(t, make([]lookup.GetResult, len(latest)), latest)
	isInside := map[netip.AddrPort]bool{}
	for _, peer := range n.Peers[:5] {
		isInside[peer.Host.Address()] = true
	}
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if isInside[sender.Address()] == isInside[packet.To] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	n.RunFor(time.Minute + 35*time.Second)
	for _, result := range latest {
		require.ErrorIs(t, result.Err, lookup.ErrUnavailable)
	}
}
