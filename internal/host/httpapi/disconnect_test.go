package httpapi

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	ctx, cancel := withDisconnectCheck(addConnection(t.Context(), connection))
	defer cancel()
	require.NoError(t, ctx.Err())
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return ctx.Err() != nil }, 5*time.Second, time.Millisecond)
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}
