package eventloop

import (
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// backlogSocket holds datagramCount datagrams that have waited a second, and advances clock by 1 ms for each.
type backlogSocket struct {
	Socket
	clock         *steppedClock
	datagramCount int
}

func (s *backlogSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	if s.datagramCount == 0 {
		return s.Socket.ReadFromUDPAddrPort(buffer)
	}
	s.datagramCount--
	s.clock.elapsed.Add(int64(time.Millisecond))
	return 0, netip.AddrPort{}, nil
}

func (*backlogSocket) GetReceiveDelay() time.Duration { return time.Second }

type steppedClock struct{ elapsed atomic.Int64 }

func (c *steppedClock) Now() time.Duration { return time.Second + time.Duration(c.elapsed.Load()) }
func (*steppedClock) WallTime() time.Time  { return time.Time{} }

func TestTimersWaitForABacklogButDoNotStarve(t *testing.T) {
	clock := new(steppedClock)
	l, _ := newLoop(t, Options{Clock: clock})
	assert.NoError(t, l.socket.Close())
	// Without Run, no other goroutine takes a turn.
	l.socket, l.wakeTimer = &backlogSocket{l.socket, clock, 100}, newRuntimeWakeTimer()
	receivedCount, countAtTimer := 0, 0
	l.After(0, func() { countAtTimer = receivedCount })
	assert.ErrorIs(t, l.readDatagrams(func(netip.AddrPort, []byte) { receivedCount++ }), net.ErrClosed)
	assert.InDelta(t, maxBatchDuration.Milliseconds(), countAtTimer, 2)
}

func TestOtherGoroutinesRunDuringABacklogOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	clock := new(steppedClock)
	l, _ := newLoop(t, Options{Clock: clock})
	assert.NoError(t, l.socket.Close())
	l.socket, l.wakeTimer = &backlogSocket{l.socket, clock, 100}, newRuntimeWakeTimer()
	var receivedCount atomic.Int64
	counts := make(chan int64, 1)
	go func() { counts <- receivedCount.Load() }()
	assert.ErrorIs(t, l.readDatagrams(func(netip.AddrPort, []byte) { receivedCount.Add(1) }), net.ErrClosed)
	assert.Less(t, <-counts, 3*maxBatchDuration.Milliseconds())
}
