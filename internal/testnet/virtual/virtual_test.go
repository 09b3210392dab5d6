package virtual_test

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/virtual"
)

func TestEventsRunInDeadlineThenInsertionOrder(t *testing.T) {
	network := virtual.New(1)
	const eventCount = 5000
	var order []int
	for index := range eventCount {
		delay := network.Random().IntN(100)
		network.After(time.Duration(delay), func() { order = append(order, delay*eventCount+index) })
	}
	network.After(5, func() { t.Error("cancelled event ran") })()
	network.RunFor(time.Second)
	require.Len(t, order, eventCount)
	require.True(t, slices.IsSorted(order))
	require.Equal(t, time.Second, network.Now())
}

func TestHostInterruptions(t *testing.T) {
	for name, testCase := range map[string]struct {
		interrupt             func(*virtual.Host)
		expectedTimerTime     time.Duration
		expectedDatagramCount int
	}{
		"kill":    {(*virtual.Host).Kill, 0, 0},
		"pause":   {(*virtual.Host).Pause, time.Minute, 1},
		"suspend": {(*virtual.Host).Suspend, time.Minute + time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			network := virtual.New(1)
			sender := network.AddHost("sender", virtual.MakeAddress(0))
			host := network.AddHost("receiver", virtual.MakeAddress(1))
			var timerTime time.Duration
			datagramCount := 0
			host.SetReceiver(func(netip.AddrPort, []byte) { datagramCount++ })
			host.After(time.Second, func() { timerTime = network.Now() })
			testCase.interrupt(host)
			sender.Send(host.Address(), []byte{1})
			network.RunFor(time.Minute)
			require.Zero(t, datagramCount)
			host.Resume()
			network.RunFor(time.Minute)
			require.Equal(t, testCase.expectedTimerTime, timerTime)
			require.Equal(t, testCase.expectedDatagramCount, datagramCount)
		})
	}
}

func TestLinkControlsDelivery(t *testing.T) {
	network := virtual.New(1)
	network.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		network.Deliver(time.Second, packet)
		network.Deliver(2*time.Second, packet)
	})
	host := network.AddHost("host", virtual.MakeAddress(0))
	var received []string
	host.SetReceiver(func(_ netip.AddrPort, datagram []byte) {
		received = append(received, string(datagram))
		clear(datagram)
	})
	host.Send(host.Address(), []byte("x"))
	require.True(t, network.RunUntil(time.Minute, func() bool { return len(received) == 2 }))
	require.Equal(t, []string{"x", "x"}, received)
	require.Equal(t, 2*time.Second, network.Now())
}

func TestLoggerPrintsVirtualTimeAndHost(t *testing.T) {
	network := virtual.New(1)
	var output bytes.Buffer
	network.SetLogOutput(&output, slog.LevelInfo)
	host := network.AddHost("peer-3", virtual.MakeAddress(3))
	host.SetClockOffset(time.Hour)
	network.RunFor(1500 * time.Millisecond)
	host.Logger().Info("started")
	require.Equal(t, "time=1.500 level=INFO msg=started host=peer-3\n", output.String())
	require.Equal(t, time.Hour, host.WallTime().Sub(network.WallTime()))
}
