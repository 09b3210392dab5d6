package portmap

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

// testMapper records the ports that it reports.
type testMapper struct {
	*mapper
	ports []uint16
}

func newTestMapper(gateway *mockGateway) *testMapper {
	m := new(testMapper)
	m.mapper = &mapper{Options: makeOptions(gateway, func(port uint16) { m.ports = append(m.ports, port) })}
	return m
}

func startMapper(t *testing.T, serve func(*mockGateway, *testing.T)) (*mockGateway, *testMapper) {
	gateway := newMockGateway()
	serve(gateway, t)
	m := newTestMapper(gateway)
	m.refreshMappings(t.Context())
	require.Equal(t, []uint16{testPort}, m.ports)
	return gateway, m
}

var datagramProtocols = map[string]func(*mockGateway, *testing.T){"NAT-PMP": (*mockGateway).servePMP, "PCP": (*mockGateway).servePCP}

func TestLostRequestIsRetransmitted(t *testing.T) {
	slowtest.Skip(t)
	for name, serve := range datagramProtocols {
		t.Run(name, func(t *testing.T) {
			gateway, m := startMapper(t, serve)
			requests := make(chan []byte, 10)
			gateway.setIntercept(func(request []byte, answer func() []byte) [][]byte {
				requests <- request
				if len(requests) == 1 {
					return nil
				}
				return [][]byte{answer()}
			})
			m.refreshMappings(t.Context())
			require.Equal(t, []uint16{testPort, testPort}, m.ports)
			lost, repeated := <-requests, <-requests
			require.Equal(t, lost, repeated)
		})
	}
}

func TestPortOfASilentRouterHoldsUntilItsLeaseEnds(t *testing.T) {
	for name, serve := range datagramProtocols {
		t.Run(name, func(t *testing.T) {
			gateway, m := startMapper(t, serve)
			gateway.setIntercept(func([]byte, func() []byte) [][]byte { return nil })
			for _, remaining := range []time.Duration{time.Minute, 0} {
				m.expiresAt = time.Now().Add(remaining)
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				m.refreshMappings(ctx)
				cancel()
			}
			require.Equal(t, []uint16{testPort, testPort, 0}, m.ports)
		})
	}
}

func TestRestartedProcessKeepsItsPCPMapping(t *testing.T) {
	gateway, _ := startMapper(t, (*mockGateway).servePCP)
	restarted, otherHost := newTestMapper(gateway), newTestMapper(gateway)
	otherHost.Secret = []byte{2}
	restarted.refreshMappings(t.Context())
	otherHost.refreshMappings(t.Context())
	require.Equal(t, []uint16{testPort, 0}, slices.Concat(restarted.ports, otherHost.ports))
	require.NotEqual(t, newPCPRouter(net.IPv4(127, 0, 0, 1), nil).nonce, newPCPRouter(net.IPv4(127, 0, 0, 2), nil).nonce)
}

func TestPCPRenewalSuggestsTheAssignmentAndDeletionNothing(t *testing.T) {
	gateway, m := startMapper(t, (*mockGateway).servePCP)
	suggestions := make(chan netip.AddrPort, 10)
	gateway.setIntercept(func(request []byte, answer func() []byte) [][]byte {
		suggestions <- netip.AddrPortFrom(netip.AddrFrom16([16]byte(request[44:])).Unmap(), binary.BigEndian.Uint16(request[42:]))
		return [][]byte{answer()}
	})
	m.refreshMappings(t.Context())
	m.deleteMapping(t.Context(), m.udp)
	for _, expected := range []string{"192.0.2.1:4242", "192.0.2.1:4242", "0.0.0.0:0"} {
		require.Equal(t, expected, (<-suggestions).String())
	}
}

func TestPCPIgnoresResponsesToOtherRequests(t *testing.T) {
	gateway, m := startMapper(t, (*mockGateway).servePCP)
	gateway.setIntercept(func(_ []byte, answer func() []byte) [][]byte {
		valid := answer()
		answers := [][]byte{{}, valid[:30]}
		// These are the offsets of the opcode, the nonce, the protocol and the internal port.
		for _, offset := range []int{1, 24, 36, 41} {
			other := slices.Clone(valid)
			other[offset]++
			other[43]++
			answers = append(answers, other)
		}
		return append(answers, valid)
	})
	m.refreshMappings(t.Context())
	require.Equal(t, []uint16{testPort, testPort}, m.ports)
}

func TestRefusedPCPRequestIsNotRepeatedDuringTheLifetimeOfItsError(t *testing.T) {
	gateway, m := startMapper(t, (*mockGateway).servePCP)
	var requestCount atomic.Int32
	gateway.setIntercept(func(request []byte, answer func() []byte) [][]byte {
		refusal := answer()
		if request[0] == pcpVersion {
			requestCount.Add(1)
			refusal[3] = 8
		}
		return [][]byte{refusal}
	})
	m.refreshMappings(t.Context())
	m.refreshMappings(t.Context())
	require.Equal(t, []uint16{testPort, 0, 0}, m.ports)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestMappingFollowsANewGateway(t *testing.T) {
	_, m := startMapper(t, (*mockGateway).servePCP)
	other := newMockGateway()
	other.servePMP(t)
	m.Discovery = other
	m.refreshMappings(t.Context())
	require.Len(t, other.getMappings(), 2)
}

func TestUPnPMappingFollowsTheLocalAddress(t *testing.T) {
	gateway, m := startMapper(t, (*mockGateway).serveUPnP)
	former := netip.MustParseAddr("127.0.0.9")
	m.udp.localAddress, m.tcp.localAddress = former, former
	for _, name := range []string{"UDP4242", "TCP4242"} {
		require.True(t, gateway.setClient(name, "") && gateway.setClient(name, former.String()))
	}
	m.refreshMappings(t.Context())
	require.Equal(t, []uint16{testPort, testPort}, m.ports)
	require.True(t, gateway.setClient("UDP4242", "127.0.0.1") && gateway.setClient("TCP4242", "127.0.0.1"))
}

func TestSlowUPnPRouterGrantsTheSecondAttempt(t *testing.T) {
	slowtest.Skip(t)
	gateway := newMockGateway()
	gateway.responseDelay = shortTimeout + 100*time.Millisecond
	gateway.serveUPnP(t)
	m := newTestMapper(gateway)
	m.refreshMappings(t.Context())
	m.refreshMappings(t.Context())
	require.Equal(t, []uint16{0, testPort}, m.ports)
}
