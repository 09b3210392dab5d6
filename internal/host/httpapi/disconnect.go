package httpapi

import (
	"context"
	"net"
	"syscall"
)

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// disconnectContext is the context of a write. Its Err asks the kernel whether the client has closed the connection.
// The server cancels the request too, but after a stall of the process that races with the write.
type disconnectContext struct {
	context.Context

	cancel context.CancelFunc
}

func withDisconnectCheck(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	return disconnectContext{ctx, cancel}, cancel
}

func (c disconnectContext) Err() error {
	if connection, isTCP := c.Value(connectionKey{}).(syscall.Conn); isTCP && isDisconnected(connection) {
		c.cancel()
	}
	return c.Context.Err()
}

func isDisconnected(connection syscall.Conn) (isClosed bool) {
	raw, err := connection.SyscallConn()
	return err != nil || raw.Control(func(socket uintptr) { isClosed = isClosedByClient(socket) }) != nil || isClosed
}
