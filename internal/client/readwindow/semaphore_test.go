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
		claims = append(claims, window.acquire(false, c.Now()+time.Minute, func() {}))
	}
	c.RunFor(time.Second)
	claims[0].reportCongestion(false)
	claims[1].reportCongestion(false)
	require.Equal(t, maxCapacity/2, window.capacity)
	for index, claim := range claims {
		claim.release(index <= 2)
	}
	require.Equal(t, maxCapacity/2+1, window.capacity, "only a success without congestion raises the capacity")
	c.RunFor(2 * congestionMemory)
	window.acquire(false, c.Now()+time.Minute, func() {})
	require.Equal(t, maxCapacity, window.capacity, "an idle window is reset")
}

func TestOnlyAnOverloadPausesTheRounds(t *testing.T) {
	c := virtual.New(1)
	window := newSemaphore(c.AddHost("client", virtual.MakeAddress(1)), MaxRangeReads)
	c.RunFor(time.Second)
	// runRounds runs count rounds in a row, and returns the wait of the last.
	runRounds := func(count int, succeeded, isOverloaded bool) (wait time.Duration) {
		for range count {
			queuedAt, isGranted := c.Now(), false
			claim := window.acquire(false, c.Now()+time.Minute, func() { isGranted = true })
			require.True(t, c.RunUntil(time.Minute, func() bool { return isGranted }))
			wait = c.Now() - queuedAt
			c.RunFor(time.Millisecond)
			if !succeeded {
				claim.reportCongestion(isOverloaded)
			}
			claim.release(succeeded)
		}
		return wait
	}
	require.Zero(t, runRounds(20, false, false), "an unavailable range")
	require.InEpsilon(t, minPause, runRounds(2, false, true), 0.25)
	require.InEpsilon(t, maxPause, runRounds(20, false, true), 0.25)
	require.Zero(t, runRounds(16, true, false), "successes end the pauses")
	runRounds(20, false, true)
	c.RunFor(2*maxPause + congestionMemory)
	require.Zero(t, runRounds(2, false, false), "an idle window forgets the pauses")
}

func TestBackgroundRoundsGetAQuarterOfABusyWindow(t *testing.T) {
	c := virtual.New(1)
	window, order := newSemaphore(c.AddHost("client", virtual.MakeAddress(1)), 1), ""
	c.RunFor(time.Second)
	addClaims := func(name string, count int, deadline time.Duration) {
		for range count {
			var claim *permit
			claim = window.acquire(false, deadline, func() {
				order += name
				claim.release(true)
			})
		}
	}
	addClaims("b", 4, Background)
	addClaims("r", 7, c.Now()+time.Minute)
	c.RunFor(time.Second)
	require.Equal(t, "rrrbrrrbrbb", order)
}

func TestRoundsThatFailTogetherPauseBrieflyAndPromptSuccessesEndThePause(t *testing.T) {
	c := virtual.New(1)
	window := newSemaphore(c.AddHost("client", virtual.MakeAddress(1)), 3)
	failRounds := func(count int) {
		var claims []*permit
		for range count {
			claims = append(claims, window.acquire(false, c.Now()+time.Minute, func() {}))
		}
		c.RunFor(2*window.pause + time.Second)
		for _, claim := range claims {
			claim.reportCongestion(true)
			claim.release(false)
		}
	}
	failRounds(3)
	require.Equal(t, minPause, window.pause)
	for range 3 {
		failRounds(1)
	}
	require.Equal(t, maxPause, window.pause)
	for range 10 {
		var claim *permit
		claim = window.acquire(false, c.Now()+time.Minute, func() { claim.release(true) })
	}
	c.RunFor(3 * maxPause)
	require.Zero(t, window.countClaims())
}
