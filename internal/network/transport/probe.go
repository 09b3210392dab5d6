package transport

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// The probes go to the latest peers that have answered a call, in turn. A few colluders can then not fake a slow uplink.
	minReferenceCount, maxReferenceCount = 3, 8
	// maxReferenceFailures is the number of lost pings that shows the departure of a reference.
	maxReferenceFailures = 6
	// probeInterval separates the probes at the full rate. They are rarer in proportion to the traffic.
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// minProbedBurst is in bytes.
	minProbedBurst = 1000
)

// probeState measures the capacity of the uplink. Replies get no acknowledgement, so a busy peer sends one ping before a burst
// and one after it. The gap between the pongs is the time that the burst has taken, whatever delay the path or a standing queue adds.
type probeState struct {
	references []ring.Contact
	isExcluded func(identity.ID) bool
	probeCount int
	// sentBytes counts the upload since startedAt, the time of the latest probe.
	sentBytes int
	startedAt time.Duration
}

// offerReference records that the peer at a published address has answered.
func (p *probeState) offerReference(contact ring.Contact) {
	isKnown := slices.ContainsFunc(p.references, func(other ring.Contact) bool { return other.ID == contact.ID })
	if !isKnown && contact.IsReachable() && (p.isExcluded == nil || !p.isExcluded(contact.ID)) {
		p.references = append(p.references[max(len(p.references)+1-maxReferenceCount, 0):], contact)
	}
}

// isProbeDue reports whether to measure the burst that is about to leave. A busy processor would distort the gap.
func (t *Endpoint) isProbeDue(now time.Duration) bool {
	p, pacer, queue := &t.probe, &t.uplink.pacer, &t.uplink.queue
	if now-p.startedAt < probeInterval || queue.CountBytes(pacer.GetWait(now, true) == 0) < minProbedBurst || t.load.IsProcessorBusy(now) {
		return false
	}
	if float64(p.sentBytes) < pacer.GetProbeSpacing(queue.CountBytes(true) > queue.CountBytes(false))*probeInterval.Seconds() {
		return false
	}
	p.references = slices.DeleteFunc(p.references, func(r ring.Contact) bool { return t.GetLink(r.ID).FailureCount >= maxReferenceFailures })
	if len(p.references) < minReferenceCount {
		pacer.ForgetSamples()
		return false
	}
	return true
}

// probeBurst runs sendBurst between two pings, and passes the result to the pacer.
func (t *Endpoint) probeBurst(sendBurst func()) {
	p, pacer := &t.probe, &t.uplink.pacer
	reference := p.references[p.probeCount%len(p.references)]
	p.probeCount, p.sentBytes, p.startedAt = p.probeCount+1, 0, t.env.Now()
	var arrivals [2]time.Duration
	pendingCount, burstSize, rate, startedAt := len(arrivals), 0, pacer.GetRate(), p.startedAt
	handleResults := func() {
		now := t.env.Now()
		switch {
		case arrivals[1] == 0:
			// The queue has probably overflowed.
			pacer.AddSample(now, rate/2, time.Second, probeTimeout/2)
		case arrivals[0] == 0:
			// Random loss takes the first ping as often as the second, and cancels out.
			pacer.AddSample(now, burstSize, 0, 0)
		default:
			pacer.AddSample(now, burstSize, arrivals[1]-arrivals[0], arrivals[0]-startedAt)
		}
	}
	sendPing := func(index int) {
		c := &call{isProbe: true, contact: reference, options: rpc.CallOptions{Timeout: probeTimeout, Once: true}}
		c.onReply = func(_ message.Message, err error) {
			if err == nil {
				arrivals[index] = t.env.Now() - t.env.GetReceiveDelay()
			}
			pendingCount--
			if pendingCount == 0 && c.request != nil {
				handleResults()
			}
		}
		t.submitCall(c, &message.Ping{})
	}
	sendPing(0)
	firstSize := p.sentBytes
	sendBurst()
	sendPing(1)
	burstSize = p.sentBytes - firstSize
}
