package virtual_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/testnet/virtual"
)

func TestBusyHostQueuesWithoutStarvingItsNeighbor(t *testing.T) {
	network := virtual.New(1)
	core := network.AddCore()
	core.SetCosts(virtual.Costs{Receive: time.Millisecond})
	var lastDelays [2]time.Duration
	for index, datagramCount := range []int{1000, 1} {
		host := network.AddHost("host", virtual.MakeAddress(index))
		host.SetCore(core)
		host.SetReceiver(func(netip.AddrPort, []byte) { lastDelays[index] = host.GetReceiveDelay() })
		for range datagramCount {
			host.Receive(virtual.MakeAddress(2), nil)
		}
	}
	network.RunFor(time.Minute)
	assert.Equal(t, [2]time.Duration{time.Second, 3 * time.Millisecond}, lastDelays)
	assert.Equal(t, 1001*time.Millisecond, core.BusyTime())
}

func TestNetworkStackDelaysPacketsAndDropsItsExcess(t *testing.T) {
	network := virtual.New(1)
	core := network.AddCore()
	core.SetCosts(virtual.Costs{StackWakeup: time.Millisecond, StackPacket: time.Microsecond})
	forwardedCount, lastAt := 0, time.Duration(0)
	for range 2000 {
		core.ForwardPacket(func() { forwardedCount, lastAt = forwardedCount+1, network.Now() })
	}
	network.RunFor(time.Minute)
	assert.Equal(t, 1024, forwardedCount)
	assert.Equal(t, 2023*time.Microsecond, lastAt, "the packets share one wake-up")
}

func TestHypervisorWithholdsItsShareOfABusyCore(t *testing.T) {
	network := virtual.New(1)
	core := network.AddCore()
	core.SetCosts(virtual.Costs{Receive: 10 * time.Millisecond})
	core.StealTime(90, 100, 1)
	host := network.AddHost("host", virtual.MakeAddress(0))
	host.SetCore(core)
	host.SetReceiver(func(netip.AddrPort, []byte) {})
	for range 10_000 {
		host.Receive(virtual.MakeAddress(1), nil)
	}
	network.RunFor(time.Hour)
	assert.InDelta(t, 0.3, 1-100/core.BusyTime().Seconds(), 0.03)
}
