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
