package virtual

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// initialUptime is the first reading of a host's monotonic clock, which must be positive.
	initialUptime = time.Second
	// maxBufferedDatagrams is the capacity of the socket buffer of a paused host.
	maxBufferedDatagrams = 128
)

// Host is one run of one process. It implements env.Env. A restart is a new Host.
type Host struct {
	network  *Network
	name     string
	address  netip.AddrPort
	random   *rand.Rand
	logger   *slog.Logger
	receiver func(from netip.AddrPort, datagram []byte)

	// monotonicOffset is the monotonic clock minus virtual time.
	monotonicOffset time.Duration
	wallOffset      time.Duration
	receiveDelay    time.Duration
	rateError       float64
	// wallLag is the total time for which the wall clock was stopped.
	wallLag time.Duration

	// core is nil if computation takes no time.
	core    *Core
	backlog backlog

	isKilled, isPaused, isSuspended bool
	isWallClockStopped              bool
	suspendedAt                     time.Duration
	deferredTimers                  []*event
	bufferedPackets                 []Packet
}

var _ env.Env = (*Host)(nil)

// AddHost starts a host at address. It kills the host that had this address before.
func (n *Network) AddHost(name string, address netip.AddrPort) *Host {
	if previous := n.hosts[address]; previous != nil {
		previous.Kill()
	}
	host := &Host{
		network:         n,
		name:            name,
		address:         address,
		random:          rand.New(rand.NewPCG(n.random.Uint64(), n.random.Uint64())),
		logger:          n.makeLogger(name),
		monotonicOffset: initialUptime - n.now,
	}
	n.hosts[address] = host
	return host
}

// Name returns the name given to AddHost.
func (h *Host) Name() string { return h.name }

// Address returns the address at which the host receives.
func (h *Host) Address() netip.AddrPort { return h.address }

// IsRunning reports whether the host is neither killed nor paused.
func (h *Host) IsRunning() bool { return !h.isKilled && !h.isPaused }

// SetReceiver sets the function that handles incoming datagrams.
func (h *Host) SetReceiver(receiver func(from netip.AddrPort, datagram []byte)) {
	h.receiver = receiver
}

// SetAddress moves a live host to an address that no other host has.
func (h *Host) SetAddress(address netip.AddrPort) {
	delete(h.network.hosts, h.address)
	h.address = address
	h.network.hosts[address] = h
}

// SetClockOffset sets the error of the wall clock.
func (h *Host) SetClockOffset(offset time.Duration) { h.wallOffset = offset }

// SetReceiveDelay sets the result of GetReceiveDelay. It does not delay datagrams.
func (h *Host) SetReceiveDelay(delay time.Duration) { h.receiveDelay = delay }

// GetReceiveDelay implements env.Env.
func (h *Host) GetReceiveDelay() time.Duration { return h.receiveDelay }

// SetClockRateError makes both clocks run fast by a fraction. It must precede the first use of h.
func (h *Host) SetClockRateError(rateError float64) { h.rateError = rateError }

// getUptime returns the reading of a monotonic clock without a rate error.
func (h *Host) getUptime() time.Duration {
	if h.isSuspended {
		return h.suspendedAt + h.monotonicOffset
	}
	return h.network.now + h.monotonicOffset
}

func (h *Host) getDrift() time.Duration {
	return time.Duration(h.rateError * float64(h.getUptime()-initialUptime))
}

// Now implements env.Env.
func (h *Host) Now() time.Duration { return h.getUptime() + h.getDrift() }

// WallTime implements env.Env.
func (h *Host) WallTime() time.Time {
	return h.network.WallTime().Add(h.wallOffset + h.getDrift() - h.wallLag)
}

// Random implements env.Env with a seeded generator that is not cryptographically strong.
func (h *Host) Random() *rand.Rand { return h.random }

// Logger implements env.Env.
func (h *Host) Logger() *slog.Logger { return h.logger }

// After implements env.Env.
func (h *Host) After(delay time.Duration, callback func()) env.Cancel {
	if h.rateError != 0 && delay > 0 { // The microsecond keeps rounding from making a timer early.
		delay = time.Duration(float64(delay)/(1+h.rateError)) + time.Microsecond
	}
	return h.network.schedule(delay, &event{callback: callback, host: h, monotonicDeadline: h.getUptime() + delay})
}

// Send implements env.Env. A host that is not running sends nothing.
func (h *Host) Send(to netip.AddrPort, datagram []byte) {
	if h.IsRunning() {
		h.network.link(h, Packet{From: h.address, To: to, Payload: bytes.Clone(datagram)})
	}
}

// Receive passes datagram to the receiver now, or buffers it while the host is paused or waits for its core.
func (h *Host) Receive(from netip.AddrPort, datagram []byte) {
	if h.core != nil && h.IsRunning() {
		h.core.queueDatagram(h, from, datagram)
	} else {
		h.deliverDatagram(from, datagram)
	}
}

func (h *Host) deliverDatagram(from netip.AddrPort, datagram []byte) {
	switch {
	case h.isKilled || h.isSuspended || h.receiver == nil:
	case !h.isPaused:
		h.receiver(from, datagram)
	case len(h.bufferedPackets) < maxBufferedDatagrams:
		h.bufferedPackets = append(h.bufferedPackets, Packet{From: from, Payload: datagram})
	}
}

// Kill stops the host permanently: none of its timers fires and its address becomes free.
func (h *Host) Kill() {
	if !h.isKilled {
		h.isKilled, h.receiver, h.deferredTimers, h.bufferedPackets = true, nil, nil, nil
		delete(h.network.hosts, h.address)
	}
}

// Pause stops callbacks until Resume, like SIGSTOP: the clocks advance and datagrams are buffered.
func (h *Host) Pause() { h.isPaused = true }

// Suspend is like Pause, but the monotonic clock stops and incoming datagrams are lost.
func (h *Host) Suspend() {
	if !h.isSuspended {
		h.isPaused, h.isSuspended, h.suspendedAt = true, true, h.network.now
	}
}

// SuspendAllClocks is like Suspend, but the wall clock resumes where it stopped too.
func (h *Host) SuspendAllClocks() {
	h.Suspend()
	h.isWallClockStopped = true
}

// Resume ends a pause or a suspension.
func (h *Host) Resume() {
	if h.isSuspended {
		h.monotonicOffset -= h.network.now - h.suspendedAt
	}
	if h.isWallClockStopped {
		h.wallLag += h.network.now - h.suspendedAt
	}
	h.isPaused, h.isSuspended, h.isWallClockStopped = false, false, false
	for _, timer := range h.deferredTimers {
		h.network.queue.push(h.network.now, timer)
	}
	for _, packet := range h.bufferedPackets {
		h.network.After(0, func() { h.Receive(packet.From, packet.Payload) })
	}
	h.deferredTimers, h.bufferedPackets = nil, nil
}

// admitTimer reports whether timer fires now. Otherwise it discards or reschedules timer.
func (h *Host) admitTimer(timer *event) bool {
	switch {
	case h.isKilled:
	case h.isPaused:
		h.deferredTimers = append(h.deferredTimers, timer)
	case timer.monotonicDeadline > h.getUptime():
		h.network.queue.push(timer.monotonicDeadline-h.monotonicOffset, timer)
	default:
		return true
	}
	return false
}
