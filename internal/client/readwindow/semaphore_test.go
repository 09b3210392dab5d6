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

func TestCongestedRoundsArePausedOnlyWhileTheLoadSignalIsRaised(t *testing.T) {
	const loadDelay = 100 * time.Millisecond
	c := virtual.New(1)
	window := newSemaphore(c.AddHost("client", virtual.MakeAddress(1)), MaxRangeReads)
	c.RunFor(time.Second)
	// runRounds runs count rounds in a row, and returns the wait of the last.
	runRounds := func(count int, succeeded bool, loadDelay time.Duration) (wait time.Duration) {
		for range count {
			queuedAt, isGranted := c.Now(), false
			claim := window.acquire(c.Now()+time.Minute, func() { isGranted = true })
			require.True(t, c.RunUntil(time.Minute, func() bool { return isGranted }))
			wait = c.Now() - queuedAt
			if c.RunFor(time.Millisecond); !succeeded {
				claim.reportCongestion()
			}
			claim.pauseGrants(succeeded, loadDelay)
			claim.release(succeeded)
		}
		return wait
	}
	require.Zero(t, runRounds(20, false, 0), "an unavailable range")
	require.InEpsilon(t, minPauseFactor*loadDelay, runRounds(2, false, loadDelay), 0.25)
	require.InEpsilon(t, maxPause, runRounds(20, false, loadDelay), 0.25)
	require.Zero(t, runRounds(6, true, loadDelay), "successes end the pauses")
	runRounds(20, false, loadDelay)
	require.Zero(t, runRounds(2, false, 0), "the end of the load ends the pauses")
}
