// Package eventloop implements env.Env on a real socket and clock.
//
// There is no dispatcher goroutine. A callback runs under one mutex on the goroutine that read
// the datagram, whose timer fired, or that called Do, so an event costs one wake-up.
package eventloop

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// maxDatagramSize is the largest UDP payload.
	maxDatagramSize = 1<<16 - 1
	// maxCallbacksPerTurn limits the timers and posted callbacks that run before the mutex is
	// released, so that they cannot starve the socket.
	maxCallbacksPerTurn = 256
	// A datagram that has waited for minBacklogDelay probably has others behind it. Timers then wait
	// for up to maxBatchDuration, so that no timeout precedes its reply and replies share datagrams.
	minBacklogDelay  = 5 * time.Millisecond
	maxBatchDuration = 10 * time.Millisecond
	// maxReadErrorCount is the number of consecutive read errors that stop the loop. Single
	// errors are normal on Windows, which reports ICMP messages through the next read.
	maxReadErrorCount = 10_000
)

// ErrStopped is returned by Do after Run has returned.
var ErrStopped = errors.New("event loop has stopped")

// Socket is the part of *net.UDPConn that a Loop uses. Close must interrupt a pending read.
type Socket interface {
	ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error)
	Close() error
}

// GetReceiveDelay returns the time since the arrival of the datagram that was last read from
// socket, or zero if socket has no method GetReceiveDelay.
func GetReceiveDelay(socket Socket) time.Duration {
	if timed, isTimed := socket.(interface{ GetReceiveDelay() time.Duration }); isTimed {
		return timed.GetReceiveDelay()
	}
	return 0
}

// Clock supplies the two times of env.Env.
type Clock interface {
	// Now returns positive monotonic time. It may stop, but must not run faster than real time.
	Now() time.Duration
	WallTime() time.Time
}

type systemClock struct{ origin time.Time }

func (c systemClock) Now() time.Duration { return time.Since(c.origin) }
func (systemClock) WallTime() time.Time  { return time.Now() }

// systemSource reads each number from the operating system. A generator in the process would repeat
// its exchange IDs and nonces after a memory snapshot is restored, and so accept replayed replies. A kernel
// that does not reseed repeats itself too, so each number also depends on both clocks.
type systemSource struct {
	clock Clock
	input [32]byte
}

func (s *systemSource) Uint64() uint64 {
	_, _ = cryptorand.Read(s.input[:16]) // It never returns an error.
	binary.LittleEndian.PutUint64(s.input[16:], uint64(s.clock.Now()))
	binary.LittleEndian.PutUint64(s.input[24:], uint64(s.clock.WallTime().UnixNano()))
	digest := sha256.Sum256(s.input[:])
	return binary.LittleEndian.Uint64(digest[:])
}

// Options configure a Loop.
type Options struct {
	// Logger defaults to a logger that discards everything.
	Logger *slog.Logger
	// Clock defaults to the clocks of the operating system.
	Clock Clock
}

// Loop runs callbacks one at a time. Post and Do are safe on any goroutine. The methods of
// env.Env are safe inside a callback, and on the constructing goroutine before Run starts.
type Loop struct {
	socket Socket
	// closeSocket returns only when the port is free. A second Close of a socket does not wait for the first.
	closeSocket func()
	options     Options
	random      *rand.Rand
	posted      postQueue
	// turnRequests wakes the goroutine that runs posted callbacks.
	turnRequests chan struct{}

	// mutex is held while a callback runs. It guards the fields below.
	mutex      sync.Mutex
	isStopped  bool
	timers     timerHeap
	timerCount uint64
	// receiveDelay is zero unless a datagram from the socket is being handled.
	receiveDelay time.Duration
	// turnTime is the start of the running callback, or zero.
	turnTime time.Duration
	// batchStart is the time since which timers wait for a backlog of datagrams, or zero.
	batchStart time.Duration
	// wakeTimer is nil until Run starts. wakeAt is its deadline, or zero if it is not set.
	wakeTimer WakeTimer
	wakeAt    time.Duration

	// busyTime is the sum of the elapsed times of all turns.
	busyTime                           time.Duration
	machineUtilization, ownUtilization env.UtilizationMeter
}

// New returns a Loop that owns socket. Timers and posted callbacks wait until Run starts.
func New(socket Socket, options Options) *Loop {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Clock == nil {
		options.Clock = systemClock{origin: time.Now().Add(-time.Second)}
	}
	return &Loop{
		socket: socket, closeSocket: sync.OnceFunc(func() { _ = socket.Close() }), options: options,
		random: rand.New(&systemSource{clock: options.Clock}), turnRequests: make(chan struct{}, 1),
	}
}

// Run passes datagrams to receive, which must not retain them, until ctx ends or the socket
// fails. It closes the socket, and no callback runs after it returns. It returns nil if ctx
// ended. Call it once.
func (l *Loop) Run(ctx context.Context, receive func(from netip.AddrPort, datagram []byte)) error {
	defer l.stop()
	finished := make(chan struct{})
	defer close(finished)
	go l.serveTurnRequests(finished)
	defer context.AfterFunc(ctx, l.closeSocket)()
	wakeTimer := NewWakeTimer()
	defer wakeTimer.Close()
	_ = l.Do(func() { l.wakeTimer = wakeTimer })
	go func() {
		for wakeTimer.Wait() {
			_ = l.runTurn(func() (delay time.Duration) {
				delay, l.wakeAt = l.turnTime-l.wakeAt, 0
				return delay
			})
		}
	}()
	err := l.readDatagrams(receive)
	switch {
	case ctx.Err() != nil:
		return nil
	case l.posted.hasOverflowed():
		return ErrOverloaded
	}
	return fmt.Errorf("read from socket: %w", err)
}

func (l *Loop) readDatagrams(receive func(netip.AddrPort, []byte)) error {
	buffer := make([]byte, maxDatagramSize)
	for errorCount := 0; ; {
		size, from, err := l.socket.ReadFromUDPAddrPort(buffer)
		if err == nil {
			errorCount = 0
			_ = l.runTurn(func() (delay time.Duration) {
				l.receiveDelay = GetReceiveDelay(l.socket)
				receive(netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), buffer[:size])
				delay, l.receiveDelay = l.receiveDelay, 0
				return delay
			})
			continue
		}
		errorCount++
		if errorCount == maxReadErrorCount || errors.Is(err, net.ErrClosed) {
			return err
		}
	}
}

func (l *Loop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped = true
	l.closeSocket()
}

// Do runs callback as a callback of the loop and waits for it, also before Run starts. It
// deadlocks if it is called from inside a callback.
func (l *Loop) Do(callback func()) error {
	return l.runTurn(func() time.Duration {
		callback()
		return 0
	})
}

// runTurn runs handleEvent, which returns how long its event has waited for the processor.
// After a late turn it yields, because the deadlines of callers may share the only processor.
func (l *Loop) runTurn(handleEvent func() time.Duration) error {
	isLate, err := l.runLockedTurn(handleEvent)
	if isLate {
		runtime.Gosched()
	}
	return err
}

func (l *Loop) runLockedTurn(handleEvent func() time.Duration) (isLate bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return false, ErrStopped
	}
	l.posted.beginTurn()
	startedAt := l.options.Clock.Now()
	l.turnTime = startedAt
	switch delay := handleEvent(); {
	case l.wakeTimer == nil:
	case delay < minBacklogDelay || l.batchStart != 0 && l.turnTime-l.batchStart > maxBatchDuration:
		l.finishTurn()
		isLate = delay+l.turnTime-startedAt >= minBacklogDelay
	case l.batchStart == 0:
		l.batchStart = l.turnTime
		l.requestTurn()
	}
	l.turnTime, l.busyTime = 0, l.busyTime+l.options.Clock.Now()-startedAt
	return isLate, nil
}

// finishTurn runs the posted callbacks and due timers, and schedules the next wake-up.
func (l *Loop) finishTurn() {
	l.batchStart = 0
	for range maxCallbacksPerTurn {
		hasRunPosted := l.runPosted()
		l.turnTime = l.options.Clock.Now()
		if !l.runDueTimer() && !hasRunPosted {
			break
		}
	}
	l.setWakeTimer()
	if l.posted.endTurn() {
		l.requestTurn()
	}
}

// Now implements env.Env. It is constant during a callback.
func (l *Loop) Now() time.Duration {
	if l.turnTime != 0 {
		return l.turnTime
	}
	return l.options.Clock.Now()
}

// WallTime implements env.Env. The result has no monotonic reading, so differences between
// results include the time for which the machine was suspended.
func (l *Loop) WallTime() time.Time { return l.options.Clock.WallTime().Round(0) }

// GetReceiveDelay implements env.Env.
func (l *Loop) GetReceiveDelay() time.Duration { return l.receiveDelay }

// Random implements env.Env.
func (l *Loop) Random() *rand.Rand { return l.random }

// Logger implements env.Env.
func (l *Loop) Logger() *slog.Logger { return l.options.Logger }

// Send implements env.Env. A socket error counts as packet loss.
func (l *Loop) Send(to netip.AddrPort, datagram []byte) {
	if _, err := l.socket.WriteToUDPAddrPort(datagram, to); err != nil {
		l.options.Logger.Debug("send failed", "to", to, "error", err)
	}
}
