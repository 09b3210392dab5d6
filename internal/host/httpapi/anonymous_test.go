package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var livenessRoutes = []Route{{Method: http.MethodGet, Path: "/health/live", Handler: func(http.ResponseWriter, *http.Request) error { return nil }}}

func dialServer(t *testing.T, server *Server) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// requireLiveness sends one request with a header of paddingSize bytes. Its timeout is below those of idle connections.
func requireLiveness(t *testing.T, server *Server, connection net.Conn, paddingSize int) {
	require.NoError(t, connection.SetDeadline(time.Now().Add(monitoringTimeout/2)))
	fmt.Fprintf(connection, "GET /health/live HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nPadding: %s\r\n\r\n", server.Token, strings.Repeat("x", paddingSize))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestIdleConnectionsDelayNoHealthCheck(t *testing.T) {
	server, err := StartMonitoring(DefaultAddress, livenessRoutes, nil)
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	for range maxMonitoringConnections + 50 {
		dialServer(t, server)
	}
	requireLiveness(t, server, dialServer(t, server), 0)
}

func TestBurstOfConnectionsEvictsNoNewOne(t *testing.T) {
	socket, err := net.Listen("tcp", DefaultAddress)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	const minAge = 500 * time.Millisecond
	listener, startedAt := limitAnonymousConnections(socket, 1, 1, minAge), time.Now()
	acceptConnection := func() *trackedConnection {
		dialServer(t, &Server{Endpoint: Endpoint{URL: socket.Addr().String()}})
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { accepted.Close() })
		return accepted.(*trackedConnection)
	}
	oldest := acceptConnection()
	acceptConnection()
	assert.True(t, oldest.isReleased)
	assert.GreaterOrEqual(t, time.Since(startedAt), minAge)
}

func TestUnfinishedRequestsWithoutTheTokenHoldLimitedMemory(t *testing.T) {
	const connectionCount, headerSize = 24, maxHeaderSize * 9 / 10
	server, err := Start(DefaultAddress, t.TempDir(), livenessRoutes, nil)
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	authorized, idle := dialServer(t, server), dialServer(t, server)
	for range 2 * maxAnonymousBytes / headerSize {
		requireLiveness(t, server, authorized, headerSize)
	}
	var closedCount atomic.Int64
	var senders sync.WaitGroup
	for range connectionCount {
		connection := dialServer(t, server)
		require.NoError(t, connection.SetDeadline(time.Now().Add(readTimeout/2)))
		senders.Go(func() {
			fmt.Fprintf(connection, "GET / HTTP/1.1\r\nPadding: %s", strings.Repeat("x", headerSize))
			if _, err := io.Copy(io.Discard, connection); !errors.Is(err, os.ErrDeadlineExceeded) {
				closedCount.Add(1)
			}
		})
	}
	t.Cleanup(func() { server.server.Close(); senders.Wait() })
	assert.Eventually(t, func() bool { return closedCount.Load() >= connectionCount-maxAnonymousBytes/headerSize }, readTimeout/3, 10*time.Millisecond)
	for _, connection := range []net.Conn{authorized, idle, dialServer(t, server)} {
		requireLiveness(t, server, connection, 0)
	}
}
