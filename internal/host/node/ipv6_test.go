package node_test

import (
	"fmt"
	"net/netip"
	"testing"

	"pollen.example/pollen/internal/testnet/cluster"
)

func TestNetworkWorksOnIPv6(t *testing.T) {
	makeAddress := func(index int) netip.AddrPort {
		return netip.MustParseAddrPort(fmt.Sprintf("[2001:%x::1]:4000", 0x1000+index))
	}
	n := cluster.Start(t, cluster.Options{PeerCount: 12, GroupSize: 8, MakeAddress: makeAddress})
	n.RequireAllSaved()
}
