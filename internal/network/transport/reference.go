package transport

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
)

// reference is a reachable peer whose round trips show the queue of the local access link.
type reference struct {
	contact         ring.Contact
	baseRTT, minRTT time.Duration
	// lateCount counts the consecutive late pings, and latestRTT is the latest sample.
	lateCount int
	latestRTT time.Duration
	// variation is the average difference between consecutive samples.
	variation time.Duration
	// missCount counts the consecutive pings that were lost while other datagrams arrived.
	missCount int
}

// isDelayConstant reports whether rtt is late by as much as before the latest decreases of the rate.
func (r *reference) isDelayConstant(rtt time.Duration) bool {
	return r.lateCount > 1 && (rtt-r.latestRTT).Abs() < (rtt-r.baseRTT)/16
}

// addSample reports whether rtt is close to the base. A delay that outlasts several decreases
// of the rate has another cause, such as the household's upload, and becomes the new base.
func (r *reference) addSample(rtt, jitter time.Duration) (isTimely bool) {
	isTimely = rtt <= r.baseRTT+max(maxDelayGrowth, 6*jitter-maxDelayGrowth)
	r.variation += ((rtt - cmp.Or(r.latestRTT, r.baseRTT)).Abs() - r.variation) / 4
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
	if p.isExcluded != nil && p.isExcluded(contact.ID) || slices.ContainsFunc(p.references, func(r *reference) bool { return r.contact.ID == contact.ID }) {
		return
	}
	// The base includes only the delay that all other references have accepted as constant.
	for _, r := range p.references {
		rtt = min(rtt, minRTT+max(r.baseRTT-r.minRTT, 0))
	}
	p.candidate = reference{contact: contact, baseRTT: rtt, minRTT: minRTT, variation: p.pairDifference}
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
		clear(p.pairGaps[:])
	}
}

// dropIfDeparted removes a reference that no candidate has replaced, once only its departure explains its losses.
// Those have lowered the rate, and no round raises it while a reference is missing.
func (t *Endpoint) dropIfDeparted(r *reference, isAnswered bool) {
	p := &t.probe
	if isAnswered {
		r.missCount = 0
	} else if p.silentLossCount <= referenceCount {
		r.missCount++
	}
	if index := slices.Index(p.references, r); index >= 0 && r.missCount >= maxMissCount {
		p.references, p.losses, p.round = slices.Delete(p.references, index, index+1), 0, nil
		t.uplink.pacer.RaiseRate(math.MaxInt)
	}
}
