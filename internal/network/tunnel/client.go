package tunnel

import (
	"bytes"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
)

const (
	// firstAnswerTimeout is how long a process that has never received a datagram waits for one.
	// The streams then race the answer, so a wrong guess costs only a few connections.
	firstAnswerTimeout = 300 * time.Millisecond
	// Later, silenceTimeout without a datagram starts a check, which probes up to maxCheckProbes
	// destinations and waits for checkTimeout.
	silenceTimeout = 2 * time.Second
	checkTimeout   = time.Second
	maxCheckProbes = 3
	// A datagram that ends a check after its timeout shows a slow network. For slownessMemory, a silence must then
	// last twice as long as that one, up to maxSilenceTimeout.
	slownessMemory    = 10 * time.Minute
	maxSilenceTimeout = time.Minute
	// recoveryInterval separates the UDP probes of a blocked process.
	recoveryInterval = 30 * time.Second

	// The datagrams that may be lost, or that have no NAT mapping, are kept within these limits, and repeated on a stream.
	maxBacklogCount = 64
	maxBacklogAge   = 2 * time.Second
)

// udpState is what a process assumes about UDP. Any incoming datagram leads to udpWorking.
type udpState uint8

const (
	udpUntested udpState = iota
	udpWorking
	udpChecking
	udpBlocked
)

// client decides between UDP and streams.
type client struct {
	*Tunnel
	state udpState
	// silentSince is the time of the first datagram sent after the latest one received, or zero.
	silentSince time.Duration
	// sentCount is the number of datagrams since then.
	sentCount int
	// refutedSilence is the longest silence that has wrongly counted as a block, and refutedAt the end of the latest long one.
	refutedSilence, refutedAt time.Duration
	// lastSource is the sender of the latest UDP datagram.
	lastSource  netip.AddrPort
	probeQuota  int
	probedAt    time.Duration
	cancelCheck env.Cancel
	backlog     []backlogEntry
	pool        *pool
}

type backlogEntry struct {
	to       netip.AddrPort
	datagram []byte
	sentAt   time.Duration
}

func newClient(t *Tunnel) *client {
	c := &client{Tunnel: t}
	c.pool = newPool(t, c.handleOpen)
	return c
}

func (c *client) isActive() bool { return c.state == udpBlocked && c.pool.hasOpenStream() }

// confirmUDP returns to UDP. The streams stay open until they are idle, for replies in flight.
func (c *client) confirmUDP(source netip.AddrPort) {
	if c.isActive() {
		c.Logger().Info("UDP works, leaving TCP")
	}
	if silence := c.Now() - c.silentSince; c.silentSince != 0 && silence > silenceTimeout+checkTimeout && c.sentCount > maxCheckProbes && !c.isActive() {
		c.refutedSilence, c.refutedAt = max(silence, c.getSilenceTimeout()/2), c.Now()
	}
	c.cancelCheck.Stop()
	if c.state != udpWorking {
		c.backlog = nil
	}
	c.state, c.silentSince, c.sentCount, c.cancelCheck = udpWorking, 0, 0, nil
	c.lastSource = source
}

func (c *client) send(to netip.AddrPort, datagram []byte) {
	if c.state == udpBlocked || !c.reserveMapping(flow{remote: to}, gatewayThreshold) {
		c.pool.findGateway(to)
		if c.pool.send(to, datagram) {
			if c.pool.countGateways() == 0 {
				// The stream may be dead, and the caller may not retransmit for seconds.
				c.addToBacklog(to, datagram)
			}
			c.probeIfDue(to)
			return
		}
		if !c.reserveMapping(flow{remote: to}, maxUDPMappings) {
			c.addToBacklog(to, datagram)
			return
		}
	}
	c.Env.Send(to, datagram)
	c.detectSilence(to)
	if c.state != udpWorking {
		c.addToBacklog(to, datagram)
	}
}

func (c *client) addToBacklog(to netip.AddrPort, datagram []byte) {
	c.backlog = append(c.backlog[max(0, len(c.backlog)+1-maxBacklogCount):], backlogEntry{to, bytes.Clone(datagram), c.Now()})
}

// detectSilence advances the state after a UDP datagram to the address to.
func (c *client) detectSilence(to netip.AddrPort) {
	c.sentCount++
	switch {
	case c.state == udpUntested:
		c.startCheck(firstAnswerTimeout, 0)
	case c.state != udpWorking:
	case c.silentSince == 0:
		c.silentSince = c.Now()
	case c.Now()-c.silentSince > c.getSilenceTimeout():
		// The silence proves nothing yet, because one-way messages and dead peers give no answer.
		c.sendProbe(c.lastSource)
		c.startCheck(checkTimeout, maxCheckProbes)
	}
	if c.state == udpChecking && c.probeQuota > 0 {
		c.probeQuota--
		c.sendProbe(to)
	}
}

func (c *client) getSilenceTimeout() time.Duration {
	if env.IsRecent(c.refutedAt, c.Now(), slownessMemory) {
		return min(2*c.refutedSilence, maxSilenceTimeout)
	}
	return silenceTimeout
}

func (c *client) startCheck(timeout time.Duration, probeQuota int) {
	c.state, c.probeQuota = udpChecking, probeQuota
	c.cancelCheck = overload.StartTimer(c.Env, c.endpoint, timeout, overload.Reply, func() {
		// An open stream would otherwise keep a wrong verdict for recoveryInterval.
		c.state, c.probedAt = udpBlocked, c.Now()-recoveryInterval
		for _, entry := range c.backlog {
			c.pool.findGateway(entry.to)
		}
		c.flushBacklog()
	})
}

func (c *client) probeIfDue(to netip.AddrPort) {
	if c.state == udpBlocked && c.Now()-c.probedAt >= recoveryInterval {
		c.sendProbe(to)
	}
}

func (c *client) sendProbe(to netip.AddrPort) {
	if c.IsCommonFamily(to) {
		c.probedAt = c.Now()
		c.sendUDP(to, []byte{byte(packet.FormProbe)})
	}
}

// handleOpen uses a new stream. Its remote end is alive, so a probe there tests only UDP.
func (c *client) handleOpen(remote netip.AddrPort) {
	if c.state == udpBlocked {
		c.Logger().Debug("no UDP answer, using TCP", "remote", remote)
		c.sendProbe(remote)
	}
	c.flushBacklog()
}

func (c *client) flushBacklog() {
	var unsent []backlogEntry
	for _, entry := range c.backlog {
		if c.Now()-entry.sentAt <= maxBacklogAge && !c.pool.send(entry.to, entry.datagram) {
			unsent = append(unsent, entry)
		}
	}
	c.backlog = unsent
}
