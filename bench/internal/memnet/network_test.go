package memnet_test

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/bench/internal/memnet"
	"pollen.example/pollen/internal/testnet/link"
)

const roundTrip = 20 * time.Millisecond

func newNetwork(lossShare float64) *memnet.Network {
	return memnet.New(link.NewTopology(1, nil, func(float64) time.Duration { return roundTrip }), lossShare)
}

func TestDatagramsArriveInOrderAfterHalfARoundTrip(t *testing.T) {
	const datagramCount = 200
	network := newNetwork(0)
	sender, receiver := network.Listen(0), network.Listen(1)
	sentAt, buffer := time.Now(), make([]byte, 1)
	for index := range datagramCount {
		buffer[0] = byte(index)
		_, err := sender.WriteTo(buffer, receiver.LocalAddr())
		require.NoError(t, err)
	}
	for index := range datagramCount {
		_, from, err := receiver.ReadFrom(buffer)
		require.NoError(t, err)
		require.Equal(t, byte(index), buffer[0])
		require.Equal(t, sender.LocalAddr(), from)
		require.GreaterOrEqual(t, time.Since(sentAt), roundTrip/2)
	}
	require.Equal(t, uint64(datagramCount*(1+link.HeaderBytes)), network.Counters().Bytes)
}

func TestUndeliverableDatagrams(t *testing.T) {
	const noHost = 2
	for name, c := range map[string]struct {
		lossShare        float64
		disconnectedHost int
		to               netip.AddrPort
		expectedCount    uint64
	}{
		"lost":                  {1, noHost, memnet.GetAddress(1), 1},
		"disconnected sender":   {0, 0, memnet.GetAddress(1), 0},
		"disconnected receiver": {0, 1, memnet.GetAddress(1), 1},
		"unknown destination":   {0, noHost, memnet.GetAddress(noHost), 1},
	} {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(c.lossShare)
			sender, receiver := network.Listen(0), network.Listen(1)
			network.Disconnect(c.disconnectedHost)
			_, err := sender.WriteToUDPAddrPort([]byte{1}, c.to)
			require.NoError(t, err)
			require.NoError(t, receiver.SetDeadline(time.Now().Add(2*roundTrip)))
			_, _, err = receiver.ReadFrom(nil)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, c.expectedCount, network.Counters().Datagrams)
		})
	}
}

func TestCloseInterruptsRead(t *testing.T) {
	socket := newNetwork(0).Listen(0)
	time.AfterFunc(time.Millisecond, func() { _ = socket.Close() })
	_, _, err := socket.ReadFrom(nil)
	require.ErrorIs(t, err, net.ErrClosed)
}
