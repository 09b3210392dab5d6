package registrationload

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

// meter is the supervisor's env.Env. It adds up the real time of the callbacks, and the traffic.
type meter struct {
	*virtual.Host
	usage *usage
	// timers holds the pending callbacks, so that release can drop all references to the supervisor.
	timers     map[uint64]func()
	timerCount uint64
}

type usage struct {
	busyTime, longestCallback time.Duration
	datagramCount, sentBytes  int
}

func (m *meter) measureCallback(callback func()) {
	start := time.Now()
	callback()
	elapsed := time.Since(start)
	m.usage.busyTime, m.usage.longestCallback = m.usage.busyTime+elapsed, max(m.usage.longestCallback, elapsed)
}

// After implements env.Env.
func (m *meter) After(delay time.Duration, callback func()) env.Cancel {
	m.timerCount++
	id := m.timerCount
	m.timers[id] = callback
	m.Host.After(delay, func() {
		if pending := m.timers[id]; pending != nil {
			delete(m.timers, id)
			m.measureCallback(pending)
		}
	})
	return func() { delete(m.timers, id) }
}

// Send implements env.Env.
func (m *meter) Send(to netip.AddrPort, datagram []byte) {
	m.usage.datagramCount++
	m.usage.sentBytes += len(datagram) + link.HeaderBytes
	m.Host.Send(to, datagram)
}

func (m *meter) setReceiver(receive func(netip.AddrPort, []byte)) {
	m.SetReceiver(func(from netip.AddrPort, datagram []byte) {
		m.usage.datagramCount++
		m.measureCallback(func() { receive(from, datagram) })
	})
}

func (m *meter) release() {
	m.SetReceiver(nil)
	m.Kill()
	m.timers = nil
}
