package daemon

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
)

func TestAwaitReturnsAtItsDeadlineWhileTheEventLoopIsBlocked(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	supervisor := ring.Contact{ID: identity.NewKey(identity.Seed{1}).ID(), Address: netip.MustParseAddrPort(socket.LocalAddr().String())}
	d, err := Start(Options{Network: &ring.Network{Supervisor: supervisor, GroupSize: 1, Timing: ring.DefaultTiming()}, ClientOnly: true})
	require.NoError(t, err)
	defer d.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	awaitErrors := make(chan error, 1)
	d.Do(func(*node.Node) {
		go func() {
			_, awaitErr := Await(ctx, d, func(*node.Node, func(any, error)) env.Cancel {
				t.Error("the operation started after its deadline")
				return nil
			})
			awaitErrors <- awaitErr
		}()
		select {
		case err = <-awaitErrors:
		case <-time.After(time.Minute):
		}
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
