package node_test

import (
	"net/netip"
	"testing"
	"time"

	"pollen.example/pollen/internal/testnet/cluster"
)

func TestPeersOnRoutedPrivateAddressesServeBesideAPublicSupervisor(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 8, GroupSize: 8, MakeAddress: func(index int) netip.AddrPort {
		if index == 0 {
			return netip.MustParseAddrPort("198.19.0.2:4000")
		}
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 2}), 4000)
	}})
	c.RequireAllSaved()

	cluster.CrashPeers(c.Peers)
	c.RestartPeers(c.Peers)
	c.RunFor(time.Minute)
	c.WriteAll()
	c.RequireAllSaved()
}
