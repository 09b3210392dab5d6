package transport

import (
	"math/bits"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// referenceCount is the number of peers whose round trips must all have grown. Remote queues and
	// colluders rarely affect that many.
	referenceCount = 3
	// referenceInterval is the time after which a reference is replaced, so that the probes move on
	// from the bootstrap peers.
	referenceInterval = 40 * time.Second
	// probeInterval separates the rounds at the full rate. They are rarer in proportion to the traffic.
	probeInterval = 500 * time.Millisecond
	// maxDelayGrowth is the growth of a round trip that counts as congestion.
	maxDelayGrowth = 35 * time.Millisecond
)

// probeState detects a queue in the local access link. Replies get no acknowledgement, so a busy peer
// pings one reference, and the others if that is late. Any timely answer ends the round.
type probeState struct {
	references []*reference
	// candidate is the latest reachable peer that has answered a call, and replaces the next reference.
	candidate  reference
	replacedAt time.Duration
	excluded   identity.ID
	pingCount  int
	// losses has one bit for each of the latest pings.
	losses uint8

	// round is nil between rounds.
	round *probeRound
	// sentBytes and bulkBytes count the upload and the bulk download since the start of the latest round.
	sentBytes, bulkBytes int
	startedAt            time.Duration
}

// probeRound holds the growth of each late round trip of one round.
type probeRound []time.Duration

type reference struct {
	contact         ring.Contact
	baseRTT, minRTT time.Duration
	// lateCount counts the consecutive late or lost pings, and latestRTT is the latest sample.
	lateCount int
	latestRTT time.Duration
}

// isDelayConstant reports whether rtt is late by as much as before the latest decreases of the rate.
func (r *reference) isDelayConstant(rtt time.Duration) bool {
	return r.lateCount > 1 && (rtt-r.latestRTT).Abs() < (rtt-r.baseRTT)/16
}

// addSample reports whether rtt is close to the base. A delay that outlasts several decreases
// of the rate has another cause, such as the household's upload, and becomes the new base.
func (r *reference) addSample(rtt time.Duration) (isTimely bool) {
	isTimely = rtt <= r.baseRTT+maxDelayGrowth
	r.baseRTT, r.latestRTT = min(r.baseRTT, rtt), rtt
	if r.lateCount++; isTimely {
		r.lateCount = 0
	} else if r.lateCount > referenceCount {
		r.baseRTT, r.lateCount = min(rtt, maxRetryInterval), 0
	}
	return isTimely
}

// offerReference records that the peer at a published address has answered after rtt.
func (p *probeState) offerReference(now time.Duration, contact ring.Contact, rtt, minRTT time.Duration) {
	if contact.ID == p.excluded || slices.ContainsFunc(p.references, func(r *reference) bool { return r.contact.ID == contact.ID }) {
		return
	}
	// The base includes only the delay that all other references have accepted as constant.
	for _, r := range p.references {
		rtt = min(rtt, minRTT+max(r.baseRTT-r.minRTT, 0))
	}
	p.candidate = reference{contact: contact, baseRTT: rtt, minRTT: minRTT}
	if len(p.references) < referenceCount {
		p.replaceReference(now, nil)
	} else if now-p.replacedAt > referenceInterval {
		p.replaceReference(now, p.references[0])
	}
}

// replaceReference does nothing without a candidate.
func (p *probeState) replaceReference(now time.Duration, old *reference) {
	if p.candidate.contact.IsReachable() && (old == nil || slices.Contains(p.references, old)) {
		p.references = append(slices.DeleteFunc(p.references, func(r *reference) bool { return r == old }), new(p.candidate))
		p.candidate, p.replacedAt = reference{}, now
	}
}

func (t *Endpoint) startProbeIfDue() {
	p := &t.probe
	hasTraffic := float64(p.sentBytes+p.bulkBytes) >= float64(t.uplink.pacer.GetRate())*probeInterval.Seconds()
	if hasTraffic && p.round == nil && len(p.references) == referenceCount && t.env.Now()-p.startedAt >= probeInterval {
		p.sentBytes, p.bulkBytes, p.startedAt, p.round = 0, 0, t.env.Now(), new(probeRound)
		t.pingReference(p.round)
	}
}

func (t *Endpoint) pingReference(round *probeRound) {
	p, queuedAt := &t.probe, t.env.Now()
	p.pingCount++
	r := p.references[p.pingCount%referenceCount]
	c := &call{isInternal: true, contact: r.contact, options: rpc.CallOptions{Timeout: r.baseRTT + overload.MaxQueueDelay, Once: true}}
	c.onReply = func(reply message.Message, _ error) {
		pong, isAnswered := reply.(*message.Pong)
		rtt := t.env.Now() - max(c.request.sentAt, queuedAt)
		if p.losses <<= 1; isAnswered {
			rtt = max(rtt-t.env.GetReceiveDelay()-time.Duration(pong.DelayMillis)*time.Millisecond, 0)
		} else {
			p.losses |= 1
			t.uplink.pacer.ConfirmRate()
			p.replaceReference(t.env.Now(), r)
		}
		if p.losses == 0 && r.isDelayConstant(rtt) {
			r.baseRTT = rtt
			t.uplink.pacer.RestoreRate()
		}
		growth := rtt - r.baseRTT
		switch isTimely := isAnswered && r.addSample(rtt); {
		case round != p.round:
		case isTimely:
			p.round = nil
			t.uplink.pacer.IncreaseRate(t.env.Now())
			t.bulk.increaseWindow()
		case !isAnswered && bits.OnesCount8(p.losses) >= referenceCount:
			// Consecutive losses show a full queue.
			t.handleCongestion(growth * time.Duration(p.losses>>1&1))
		default:
			t.handleLatePing(growth)
		}
	}
	t.submitCall(c, &message.Ping{})
}

func (t *Endpoint) handleLatePing(growth time.Duration) {
	round := t.probe.round
	switch *round = append(*round, growth); len(*round) {
	case 1:
		for range referenceCount - 1 {
			t.pingReference(round)
		}
	case referenceCount:
		t.handleCongestion(slices.Min(*round))
	}
}

// handleCongestion ends the round. A round trip does not tell the direction of its queue, so a bulk
// download that exceeds the upload yields first.
func (t *Endpoint) handleCongestion(queueDelay time.Duration) {
	p, now := &t.probe, t.env.Now()
	p.round = nil
	if p.bulkBytes <= p.sentBytes || !t.bulk.decreaseWindow() {
		sentRate := float64(p.sentBytes) / max(now-p.startedAt, maxDelayGrowth).Seconds()
		t.uplink.pacer.DecreaseRate(now, queueDelay, int(sentRate))
	}
}
