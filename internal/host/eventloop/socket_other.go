//go:build !linux

package eventloop

import "net"

// NewSocket returns connection as a Socket.
func NewSocket(connection *net.UDPConn) (Socket, error) { return newQueuedSocket(connection), nil }
