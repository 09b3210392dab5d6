package transport

import (
	"cmp"
	"time"
)

const (
	// initialRTT and minTimeoutMargin add up to the first retransmission timeout for an unknown
	// peer. It is above the round-trip time of 99% of home connections.
	initialRTT       = 350 * time.Millisecond
	minTimeoutMargin = 60 * time.Millisecond
	maxRetryInterval = 3 * time.Second
	// maxAmbiguousVariation limits the variation that retransmitted calls can build up.
	maxAmbiguousVariation = 250 * time.Millisecond
)

// rttEstimate is the estimator of RFC 6298, with the lowest sample besides.
type rttEstimate struct {
	smoothed, variation, minimum time.Duration
}

func (r *rttEstimate) addSample(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if r.smoothed == 0 {
		*r = rttEstimate{sample, sample / 4, sample}
		return
	}
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
	// The minimum drifts upwards, so that it follows a longer route.
	r.minimum = min(r.minimum+time.Millisecond/4, sample)
}

// addAmbiguousSample handles a reply to a retransmitted request, which measures nothing. It
// lengthens the timeout, or a path slower than the timeout would never be measured.
func (r *rttEstimate) addAmbiguousSample() {
	r.variation = max(r.variation, min(2*r.variation+minTimeoutMargin/4, maxAmbiguousVariation))
}

// getTimeout returns the wait for a response after backoffCount unanswered attempts.
func (r *rttEstimate) getTimeout(backoffCount int) time.Duration {
	timeout := cmp.Or(r.smoothed, initialRTT) + max(4*r.variation, minTimeoutMargin)
	for ; backoffCount > 0 && timeout < maxRetryInterval; backoffCount-- {
		timeout += timeout / 2
	}
	return min(timeout, maxRetryInterval)
}
