package eventloop

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/lru"
)

func TestReplyLeavesFromTheAddressOfItsRequest(t *testing.T) {
	for _, network := range []string{"udp4", "udp"} {
		connection, err := net.ListenUDP(network, nil)
		require.NoError(t, err)
		socket, err := NewSocket(connection)
		require.NoError(t, err)
		defer socket.Close()
		// Like a NAT, a connected socket drops datagrams from any other address.
		client, err := net.DialUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: connection.LocalAddr().(*net.UDPAddr).Port})
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))

		echoDatagram(t, client, socket)
		_, err = client.Read(make([]byte, maxDatagramSize))
		require.NoError(t, err, network)
	}
}

func echoDatagram(t *testing.T, client *net.UDPConn, socket Socket) {
	buffer := []byte("datagram")
	_, err := client.Write(buffer)
	require.NoError(t, err)
	_, from, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	_, err = socket.WriteToUDPAddrPort(buffer, from)
	require.NoError(t, err)
}

// A source address that is fixed would outlast a change of the default route.
func TestKernelChoosesTheSourceThatItWouldHaveChosen(t *testing.T) {
	connection, err := net.ListenUDP("udp4", nil)
	require.NoError(t, err)
	socket, err := NewSocket(connection)
	require.NoError(t, err)
	defer socket.Close()
	client, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: connection.LocalAddr().(*net.UDPAddr).Port})
	require.NoError(t, err)
	defer client.Close()
	for range 2 {
		echoDatagram(t, client, socket)
		require.Zero(t, socket.(*rawSocket).write.controlSize)
	}
}

// The default route may move between a peer's only reply and the next request to it.
func TestDefaultSourceIsKnownBeforeTheSecondRequest(t *testing.T) {
	connection, err := net.ListenUDP("udp4", nil)
	require.NoError(t, err)
	socket, err := NewSocket(connection)
	require.NoError(t, err)
	defer socket.Close()
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer server.Close()
	buffer := []byte("datagram")
	_, err = socket.WriteToUDPAddrPort(buffer, server.LocalAddr().(*net.UDPAddr).AddrPort())
	require.NoError(t, err)
	_, client, err := server.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	_, err = server.WriteToUDPAddrPort(buffer, client)
	require.NoError(t, err)
	_, from, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	entry, _ := socket.(*rawSocket).sources.Peek(from)
	require.True(t, entry.isDefault)
}

func TestSocketForgetsTheSourcesOfSilentPeers(t *testing.T) {
	s := &rawSocket{sources: lru.New[netip.AddrPort, sourceEntry](maxSourceCount)}
	makeAddress := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), port) }
	for port := range uint16(3 * minSourceCount) {
		s.sources.Add(makeAddress(port), sourceEntry{usedAt: time.Now().Add(-2 * maxSourceIdleTime).Unix()})
	}
	s.findFixedSource(makeAddress(9999))
	require.Equal(t, minSourceCount, s.sources.Len())
	for port := range uint16(2 * minSourceCount) {
		s.findFixedSource(makeAddress(port))
	}
	require.Equal(t, 2*minSourceCount+1, s.sources.Len())
}

// The loopback interface has ::1 and 127.0.0.1, of which the kernel prefers the latter for remote. It lacks 127.0.0.2.
func TestSourceStaysIfTheKernelPrefersAnotherAddressOfItsInterface(t *testing.T) {
	preferred, remote := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddrPort("127.0.0.1:9")
	if !shareInterface(preferred, netip.IPv6Loopback()) {
		t.Skip("the loopback interface has no IPv6 address")
	}
	s := &rawSocket{sources: lru.New[netip.AddrPort, sourceEntry](1)}
	for source, isExpected := range map[netip.Addr]bool{netip.IPv6Loopback(): true, preferred: false, preferred.Next(): false} {
		s.sources.Add(remote, sourceEntry{address: source, isChecked: true, isDefault: true})
		_, isFixed := s.findFixedSource(remote)
		require.Equal(t, isExpected, isFixed, source)
	}
}
