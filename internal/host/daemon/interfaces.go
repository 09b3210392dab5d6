package daemon

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
)

// interfaceListLifetime is how long a list of the local addresses is reused.
const interfaceListLifetime = 5 * time.Second

// interfaceList caches the addresses of the host's network interfaces. It belongs to the event loop.
type interfaceList struct {
	env env.Env
	// addresses is empty if the system does not list them.
	addresses []netip.Addr
	expiresAt time.Duration
}

func (l *interfaceList) listAddresses() []netip.Addr {
	if l.env.Now() < l.expiresAt {
		return l.addresses
	}
	networks, _ := net.InterfaceAddrs()
	l.addresses, l.expiresAt = nil, l.env.Now()+interfaceListLifetime
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil {
			l.addresses = append(l.addresses, prefix.Addr())
		}
	}
	return l.addresses
}

// hasAddress reports whether an interface has address, and true if the system does not list them.
func (l *interfaceList) hasAddress(address netip.Addr) bool {
	addresses := l.listAddresses()
	return len(addresses) == 0 || slices.Contains(addresses, address.Unmap())
}

// needsMapping reports whether a packet to destination must pass a NAT.
func (l *interfaceList) needsMapping(destination netip.Addr) bool {
	return isPublicIPv4(destination) && !slices.ContainsFunc(l.listAddresses(), isPublicIPv4)
}

// getIPv6Address returns a public IPv6 address at which socketAddress receives, or zero.
func (l *interfaceList) getIPv6Address(socketAddress netip.AddrPort) netip.AddrPort {
	for _, address := range l.listAddresses() {
		if socketAddress.Addr().IsUnspecified() && address.Is6() && ring.IsPublicAddress(address) {
			return netip.AddrPortFrom(address, socketAddress.Port())
		}
	}
	return netip.AddrPort{}
}

func isPublicIPv4(address netip.Addr) bool {
	return address.Unmap().Is4() && ring.IsPublicAddress(address.Unmap())
}
