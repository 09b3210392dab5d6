package rpc

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/format/ring"
)

func TestDestinationMustBeInTheScopeOfTheRequester(t *testing.T) {
	public, private, loopback := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("127.0.0.1")
	assert.True(t, IsInScope(public, public))
	assert.True(t, IsInScope(private, private))
	assert.True(t, IsInScope(loopback, loopback))
	assert.False(t, IsInScope(loopback, public))
	for _, destination := range []string{"10.0.0.1", "::ffff:10.0.0.1", "fd00::1", "127.0.0.1", "::1", "0.0.0.0", "224.0.0.1", "fe80::1"} {
		assert.False(t, IsInScope(public, netip.MustParseAddr(destination)), destination)
	}
}

func TestNetworkFileDecidesTheScopeOfPublishedAddresses(t *testing.T) {
	public, private, loopback := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("127.0.0.1")
	listAllowed := func(supervisor, bootstrap netip.Addr) []netip.Addr {
		network := &ring.Network{Supervisor: ring.Contact{Address: netip.AddrPortFrom(supervisor, 1)}, Bootstrap: []ring.Contact{{Address: netip.AddrPortFrom(bootstrap, 1)}}}
		return slices.DeleteFunc([]netip.Addr{public, private, loopback}, func(address netip.Addr) bool { return !IsInNetworkScope(network, address) })
	}
	assert.Equal(t, []netip.Addr{public}, listAllowed(public, netip.Addr{}))
	assert.Equal(t, []netip.Addr{public, private}, listAllowed(public, private))
	assert.Equal(t, []netip.Addr{public, private}, listAllowed(netip.MustParseAddr("100.64.0.2"), netip.Addr{}))
	assert.Equal(t, []netip.Addr{public, private, loopback}, listAllowed(loopback, public))
	assert.Equal(t, []netip.Addr{public, private, loopback}, listAllowed(netip.Addr{}, netip.Addr{}))
}
