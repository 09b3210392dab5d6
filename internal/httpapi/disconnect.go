package httpapi

import (
	"context"
	"net"

	"pollen.example/pollen/internal/daemon"
)

// addDisconnectCheck lets a write ask the kernel whether its client has closed connection. The server
// cancels the context too, but after a stall of the process that races with the write.
func addDisconnectCheck(ctx context.Context, connection net.Conn) context.Context {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return ctx
	}
	return daemon.WithCancelCheck(ctx, func() (isClosed bool) {
		raw, err := tcp.SyscallConn()
		return err != nil || raw.Control(func(socket uintptr) { isClosed = isClosedByClient(socket) }) != nil || isClosed
	})
}
