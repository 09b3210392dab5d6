package eventloop

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketReportsTimeInReceiveQueue(t *testing.T) { checkReceiveDelay(t, NewSocket) }

func TestPortableSocketReportsTimeInReceiveQueue(t *testing.T) {
	checkReceiveDelay(t, func(connection *net.UDPConn) (Socket, error) { return newQueuedSocket(connection), nil })
}

func checkReceiveDelay(t *testing.T, newSocket func(*net.UDPConn) (Socket, error)) {
	connection, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	socket, err := newSocket(connection)
	require.NoError(t, err)
	defer socket.Close()
	const waitTime = 20 * time.Millisecond
	// The kernel enables timestamps asynchronously, so the first datagrams may lack them.
	require.Eventually(t, func() bool {
		sentAt := time.Now()
		_, sendErr := socket.WriteToUDPAddrPort([]byte("datagram"), connection.LocalAddr().(*net.UDPAddr).AddrPort())
		time.Sleep(waitTime)
		_, _, readErr := socket.ReadFromUDPAddrPort(make([]byte, 16))
		delay := GetReceiveDelay(socket)
		return sendErr == nil && readErr == nil && delay >= waitTime/2 && delay <= time.Since(sentAt)+time.Millisecond
	}, time.Minute, time.Millisecond)
}
