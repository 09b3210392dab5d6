// Package freeport chooses the address of a test's daemon before that starts.
package freeport

import (
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// FindAddress returns an unused UDP address on 127.0.0.1. Its port is below the ephemeral ports, which the
// sockets of other tests take while the daemon is not running.
func FindAddress(t testing.TB) string {
	for attemptCount := 1; ; attemptCount++ {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 10_000 + rand.IntN(10_000)})
		if err == nil || attemptCount == 100 {
			require.NoError(t, err)
			require.NoError(t, socket.Close())
			return socket.LocalAddr().String()
		}
	}
}
