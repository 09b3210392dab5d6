package eventloop

import (
	"context"
	"math"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
)

const testTimeout = 20 * time.Second

var _ env.Env = (*Loop)(nil)

func newLoop(t *testing.T, options Options) (*Loop, netip.AddrPort) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return New(socket, options), socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// runLoop runs l until start or receive calls stop.
func runLoop(t *testing.T, l *Loop, start func(stop func()), receive func(from netip.AddrPort, datagram []byte)) {
	ctx, stop := context.WithTimeout(t.Context(), testTimeout)
	defer stop()
	l.Post(func() { start(stop) })
	require.NoError(t, l.Run(ctx, receive))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestTimersRunInOrderUnlessCancelled(t *testing.T) {
	l, _ := newLoop(t, Options{})
	var order []int
	runLoop(t, l, func(stop func()) {
		startedAt := l.Now()
		assert.Positive(t, startedAt)
		l.After(math.MaxInt64, func() { order = append(order, -1) })
		cancel := l.After(10*time.Millisecond, func() { order = append(order, -2) })
		l.After(0, func() { order = append(order, 1) })
		l.After(0, func() { order = append(order, 2) })
		l.After(30*time.Millisecond, func() {
			assert.GreaterOrEqual(t, l.Now()-startedAt, 30*time.Millisecond)
			stop()
		})
		cancel()
		cancel()
		assert.Empty(t, order)
	}, nil)
	require.Equal(t, []int{1, 2}, order)
}

func TestPostAndDoAreSerializedAndOrdered(t *testing.T) {
	const senderCount, postCount = 8, 2000
	l, _ := newLoop(t, Options{})
	var senders sync.WaitGroup
	var nextIndexes [senderCount]int
	callbackCount := 0
	runLoop(t, l, func(stop func()) {
		countCallback := func() {
			callbackCount++
			if callbackCount == 2*senderCount*postCount {
				stop()
			}
		}
		for sender := range senderCount {
			senders.Go(func() {
				for index := range postCount {
					l.Post(func() {
						assert.Equal(t, nextIndexes[sender], index)
						nextIndexes[sender]++
						l.Post(countCallback)
					})
					assert.NoError(t, l.Do(countCallback))
				}
			})
		}
	}, nil)
	senders.Wait()
	require.ErrorIs(t, l.Do(func() { t.Error("callback ran after Run returned") }), ErrStopped)
}

func TestBusyCallbacksDoNotStarveTheSocket(t *testing.T) {
	l, address := newLoop(t, Options{})
	var stopLoop, repost, rearm func()
	repost = func() { l.Post(repost) }
	rearm = func() { l.After(0, rearm) }
	runLoop(t, l, func(stop func()) {
		stopLoop = stop
		repost()
		rearm()
		l.Send(address, []byte("datagram"))
	}, func(from netip.AddrPort, datagram []byte) {
		assert.Equal(t, address, from)
		assert.Equal(t, "datagram", string(datagram))
		stopLoop()
	})
}

func TestPostOverflowStopsTheLoop(t *testing.T) {
	l, _ := newLoop(t, Options{})
	for range maxPostedCount + 1 {
		l.Post(func() {})
	}
	require.ErrorIs(t, l.Run(t.Context(), nil), ErrOverloaded)
}

func TestClosedSocketStopsTheLoop(t *testing.T) {
	l, _ := newLoop(t, Options{})
	l.Post(func() { assert.NoError(t, l.socket.Close()) })
	require.ErrorIs(t, l.Run(t.Context(), nil), net.ErrClosed)
}

// manualClock advances only when a callback changes it.
type manualClock struct{ now time.Duration }

func (c *manualClock) Now() time.Duration { return c.now }
func (*manualClock) WallTime() time.Time  { return time.Unix(5, 0) }

func TestTimersFollowTheClock(t *testing.T) {
	clock := &manualClock{now: time.Second}
	l, _ := newLoop(t, Options{Clock: clock})
	require.Equal(t, int64(5), l.WallTime().Unix())
	runLoop(t, l, func(stop func()) {
		l.After(time.Millisecond, stop)
		time.AfterFunc(30*time.Millisecond, func() { l.Post(func() { clock.now += time.Millisecond }) })
	}, nil)
	require.Greater(t, l.Now(), time.Second)
}
