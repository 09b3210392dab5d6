package daemon

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
)

func TestGetReturnsAtItsDeadlineWhileTheEventLoopIsBlocked(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	supervisor := ring.Contact{ID: identity.NewKey(identity.Seed{1}).ID(), Address: netip.MustParseAddrPort(socket.LocalAddr().String())}
	d, err := Start(Options{Network: &ring.Network{Supervisor: supervisor, GroupSize: 1, Timing: ring.DefaultTiming()}, ClientOnly: true})
	require.NoError(t, err)
	defer d.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	getErrors := make(chan error, 1)
	d.Do(func(*node.Node) {
		go func() {
			_, getErr := d.Get(ctx, keyspace.Key{}, lookup.GetOptions{})
			getErrors <- getErr
		}()
		select {
		case err = <-getErrors:
		case <-time.After(time.Minute):
		}
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
