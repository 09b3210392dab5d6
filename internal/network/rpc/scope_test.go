package rpc

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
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
