package eventloop

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDatagramLeavesFromANewPort(t *testing.T) {
	for _, bindAddress := range []string{"127.0.0.1", "0.0.0.0", "::"} {
		l, address := newLoop(t, Options{BindAddress: netip.MustParseAddr(bindAddress)})
		var stopLoop func()
		runLoop(t, l, func(stop func()) {
			stopLoop = stop
			assert.True(t, l.SendFromNewPort(address, []byte{7}))
		}, func(from netip.AddrPort, datagram []byte) {
			assert.Equal(t, []byte{7}, datagram)
			assert.Equal(t, address.Addr(), from.Addr())
			assert.NotEqual(t, address.Port(), from.Port())
			stopLoop()
		})
	}
}

func TestLoopWithoutABindAddressOpensNoSocket(t *testing.T) {
	l, address := newLoop(t, Options{})
	require.False(t, l.SendFromNewPort(address, []byte{7}))
}
