package daemon

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyPublicNetworksMapPorts(t *testing.T) {
	wildcard, public := netip.MustParseAddrPort("[::]:4000"), netip.MustParseAddrPort("192.0.2.1:4000")
	assert.True(t, isMappingUseful(wildcard, public))
	for _, local := range []string{"127.0.0.1:4000", "127.9.0.1:4000", "[::1]:4000", "10.0.0.1:4000", "[fd00::1]:4000"} {
		assert.False(t, isMappingUseful(wildcard, netip.MustParseAddrPort(local)), local)
	}
	assert.False(t, isMappingUseful(wildcard, netip.AddrPort{}), "unresolved supervisor")
	assert.False(t, isMappingUseful(netip.AddrPort{}, public), "supplied socket")
	assert.False(t, isMappingUseful(netip.MustParseAddrPort("127.0.0.1:4000"), public), "loopback socket")
}
