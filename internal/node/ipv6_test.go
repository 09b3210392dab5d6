package node_test

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestNetworkWorksOnIPv6(t *testing.T) {
	n := startNetworkAt(t, func(index int) netip.AddrPort {
		return netip.MustParseAddrPort(fmt.Sprintf("[2001:%x::1]:4000", 0x1000+index))
	}, 12, 8, 0)
	n.requireAllSaved()
}
