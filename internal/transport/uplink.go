package transport

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	// minBurstBytes lets a read from all 64 members leave at once, even during bulk transfer,
	// which may use only the top third of the bucket.
	minBurstBytes = 24 << 10
	// burstDuration sets the burst at upload limits above minBurstBytes / burstDuration.
	burstDuration = 100 * time.Millisecond
	// maxQueueDelay is the wait at which a class sheds new messages. Later messages of other classes may
	// double it. A reply that waited much longer would arrive after the timeout of its call.
	maxQueueDelay = time.Second
	// maxLinkQueueBytes is the backlog for one peer at which its non-control messages are shed.
	maxLinkQueueBytes = 64 << 10
	// minPacingInterval limits the wake-ups while datagrams wait.
	minPacingInterval = 10 * time.Millisecond
	// bulkPacingInterval replaces it while only bulk datagrams wait. Three then leave together at
	// the default limit, and share the wake-ups of the sender, a relay and the receiver.
	bulkPacingInterval = 30 * time.Millisecond
)

// packet is a sealed datagram on its way out.
type packet struct {
	class
	address  netip.AddrPort
	datagram []byte
	// hop and transfer are nil for a datagram that belongs to no message.
	hop      *link
	transfer *transfer
}

func (p *packet) getSize() int { return getIPSize(p.address, len(p.datagram)) }

func (p *packet) discard() {
	if p.transfer != nil {
		p.transfer.queuedCount--
	}
}

func discardPackets(packets []packet) {
	for _, p := range packets {
		p.discard()
	}
}

// uplink enforces the upload limit with a token bucket and a fairQueue.
type uplink struct {
	env   env.Env
	stats *Stats
	// rate is in bytes per second. tokens goes below zero by at most one datagram.
	rate, burst, tokens float64
	refilledAt          time.Duration

	// overload is set by shedRead.
	overload   ratelimit.RateDetector
	queued     fairQueue
	congestion congestion
	stopTimer  env.Cancel
	wakeAt     time.Duration
}

func (u *uplink) setRate(bytesPerSecond int) {
	u.rate = float64(bytesPerSecond)
	u.burst = max(minBurstBytes, u.rate*burstDuration.Seconds())
	u.tokens, u.refilledAt = u.burst, u.env.Now()
}

// admit reports whether a new message for hop, which may be nil, can be queued. A message is
// queued whole or not at all.
func (u *uplink) admit(c class, hop *link) bool {
	isLinkFull := hop != nil && c.priority > message.PriorityControl && hop.queuedBytes >= maxLinkQueueBytes
	lowest, highest := u.queued.countBytesAhead(c, 0)
	if isLinkFull || u.getDuration(max(lowest, highest/2)) >= maxQueueDelay {
		u.stats.Drops[dropQueueFull]++
		return false
	}
	return true
}

// estimateDelay returns the least time for which the queues delay size further bytes of c.
func (u *uplink) estimateDelay(c class, size int) time.Duration {
	byteCount, _ := u.queued.countBytesAhead(c, size)
	return u.getDuration(byteCount)
}

// GetQueueDelay implements rpc.Transport. It counts only the queues of lookups, which pass the others.
func (t *Endpoint) GetQueueDelay() time.Duration {
	byteCounts := &t.uplink.queued.byteCounts
	return t.uplink.getDuration(float64(byteCounts[message.PriorityControl] + byteCounts[message.PriorityNormal]))
}

func (u *uplink) sendIfAdmitted(p packet) {
	if u.admit(p.class, p.hop) {
		u.send(p)
	}
}

// send transmits p now or queues it.
func (u *uplink) send(p packet) {
	u.refillTokens()
	if len(u.queued.busy) == 0 && u.getWait(p.priority == message.PriorityBulk) <= 0 {
		u.transmit(&p)
		return
	}
	u.queued.addPacket(p)
	u.drainQueues()
}

func (u *uplink) refillTokens() {
	now := u.env.Now()
	u.queued.isOverloaded = u.overload.IsSet(now)
	u.tokens, u.refilledAt = min(u.burst, u.tokens+u.rate*(now-u.refilledAt).Seconds()), now
}

func (u *uplink) getDuration(byteCount float64) time.Duration {
	return time.Duration(byteCount / u.rate * float64(time.Second))
}

// getWait returns the time until a datagram may leave, which is not positive if it may now.
func (u *uplink) getWait(isBulkOnly bool) time.Duration {
	if isBulkOnly {
		return max(u.getDuration(u.burst*2/3-u.tokens), u.congestion.bulkReadyAt-u.env.Now())
	}
	return u.getDuration(-u.tokens)
}

func (u *uplink) drainQueues() {
	for len(u.queued.busy) > 0 {
		isBulkOnly := u.queued.countInteractiveBytes() == 0
		if wait := u.getWait(isBulkOnly); wait > 0 {
			if isBulkOnly {
				wait = max(bulkPacingInterval, wait)
			}
			u.scheduleDrain(max(minPacingInterval, wait))
			return
		}
		p := u.queued.removePacket(u.congestion.bulkReadyAt > u.env.Now())
		u.transmit(&p)
	}
}

func (u *uplink) scheduleDrain(delay time.Duration) {
	if u.stopTimer != nil && u.wakeAt <= u.env.Now()+delay {
		return
	}
	u.stopTimer.Stop()
	u.wakeAt = u.env.Now() + delay
	u.stopTimer = u.env.After(delay, func() {
		u.stopTimer = nil
		u.refillTokens()
		u.drainQueues()
	})
}

func (u *uplink) transmit(p *packet) {
	if x := p.transfer; x != nil {
		x.queuedCount--
		if x.cancelled {
			return
		}
		x.sentAt = u.env.Now()
	}
	u.tokens -= float64(p.getSize())
	if p.priority == message.PriorityBulk {
		u.congestion.chargeBulk(u.env.Now(), u.getDuration(float64(p.getSize())))
	}
	u.stats.Sent[p.name] = u.stats.Sent[p.name].addDatagram(p.getSize())
	u.env.Send(p.address, p.datagram)
}
