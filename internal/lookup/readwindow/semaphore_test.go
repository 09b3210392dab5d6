package readwindow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/virtual"
)

func TestWindowHalvesOncePerRoundAndRecovers(t *testing.T) {
	const maxCapacity = 8
	c := virtual.New(1)
	window := newSemaphore(c.AddHost("client", virtual.MakeAddress(1)), maxCapacity)
	c.RunFor(time.Second)
	var claims []*permit
	for range maxCapacity {
		claims = append(claims, window.acquire(c.Now()+time.Minute, func() {}))
	}
	c.RunFor(time.Second)
	claims[0].reportCongestion()
	claims[1].reportCongestion()
	require.Equal(t, maxCapacity/2, window.capacity)
	for index, claim := range claims {
		claim.release(index <= 2)
	}
	require.Equal(t, maxCapacity/2+1, window.capacity, "only a success without congestion raises the capacity")
	c.RunFor(2 * congestionMemory)
	window.acquire(c.Now()+time.Minute, func() {})
	require.Equal(t, maxCapacity, window.capacity, "an idle window is reset")
}

func TestLateReadsAreRejectedOnlyIfTheQueueOutlastsTheirTimeout(t *testing.T) {
	const readCount, readDuration = 4 * minRejectionLength, 10 * time.Millisecond
	for timeout, expectsRejections := range map[time.Duration]bool{readCount * readDuration: false, time.Second: true} {
		c := virtual.New(1)
		window, rejectedCount := newSemaphore(c.AddHost("client", virtual.MakeAddress(1)), 1), 0
		c.RunFor(time.Second)
		for range readCount {
			var claim *permit
			claim = window.acquire(c.Now()+timeout, func() { window.env.After(readDuration, func() { claim.release(true) }) })
			claim.onRejected = func() { rejectedCount++ }
		}
		c.RunFor(timeout / 2)
		require.Equal(t, expectsRejections, rejectedCount > 0)
		require.LessOrEqual(t, rejectedCount, readCount-minRejectionLength)
	}
}
