package daemon

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/testnet/virtual"
)

func makeInterfaceList(addresses ...string) *interfaceList {
	list := &interfaceList{env: virtual.New(1).AddHost("host", virtual.MakeAddress(0)), expiresAt: time.Hour}
	for _, address := range addresses {
		list.addresses = append(list.addresses, netip.MustParseAddr(address))
	}
	return list
}

func TestOnlyPublicIPv4FromAPrivateHostNeedsMappings(t *testing.T) {
	home, server := makeInterfaceList("127.0.0.1", "192.168.0.2", "100.64.0.2", "2001:db8::2"), makeInterfaceList("10.0.0.1", "198.18.0.2")
	for destination, expected := range map[string]bool{"198.18.0.1": true, "192.168.0.3": false, "127.0.0.2": false, "2001:db8::1": false} {
		assert.Equal(t, expected, home.needsMapping(netip.MustParseAddr(destination)), destination)
		assert.False(t, server.needsMapping(netip.MustParseAddr(destination)), destination)
	}
}

func TestIPv6AddressIsPublicAndReachesTheSocket(t *testing.T) {
	list := makeInterfaceList("198.18.0.2", "fe80::2", "fd00::2", "2001:db8::2")
	assert.Equal(t, "[2001:db8::2]:7401", list.getIPv6Address(netip.MustParseAddrPort("[::]:7401")).String())
	assert.Zero(t, list.getIPv6Address(netip.MustParseAddrPort("198.18.0.2:7401")))
}
