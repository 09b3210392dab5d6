package httpapi

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/daemon"
)

func TestClosedConnectionCancelsAWriteWithoutARead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	ctx := addDisconnectCheck(t.Context(), connection)
	require.NoError(t, daemon.CheckCancelled(ctx))
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return daemon.CheckCancelled(ctx) != nil }, 5*time.Second, time.Millisecond)
	require.ErrorIs(t, daemon.CheckCancelled(ctx), context.Canceled)
}
