package eventloop

import (
	"net"
	"testing"
)

func TestPipelinedSocketSendsAndReportsTimeInReceiveQueue(t *testing.T) {
	checkReceiveDelay(t, func(connection *net.UDPConn) (Socket, error) {
		socket, err := NewSocket(connection)
		return NewPipelinedSocket(socket), err
	})
}
