package eventloop

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowClosingSocket behaves like a UDP socket whose first Close is descheduled after it has interrupted the read.
type slowClosingSocket struct {
	Socket
	interrupted           chan struct{}
	isClosing, isReleased atomic.Bool
}

func (s *slowClosingSocket) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	<-s.interrupted
	return 0, netip.AddrPort{}, net.ErrClosed
}

func (s *slowClosingSocket) Close() error {
	if s.isClosing.Swap(true) {
		return net.ErrClosed
	}
	close(s.interrupted)
	time.Sleep(100 * time.Millisecond)
	s.isReleased.Store(true)
	return nil
}

func TestRunReturnsOnlyAfterThePortIsReleased(t *testing.T) {
	socket := &slowClosingSocket{interrupted: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, New(socket, Options{}).Run(ctx, nil))
	require.True(t, socket.isReleased.Load())
}
