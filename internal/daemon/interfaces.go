package daemon

import (
	"net"
	"net/netip"
	"slices"
)

// isInterfaceAddress reports whether a network interface has address, and true if the system
// does not list them.
func isInterfaceAddress(address netip.Addr) bool {
	networks, err := net.InterfaceAddrs()
	return err != nil || slices.ContainsFunc(networks, func(network net.Addr) bool {
		prefix, isIP := network.(*net.IPNet)
		return isIP && prefix.IP.Equal(address.AsSlice())
	})
}
