package overload

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// baselineDelay covers jitter and scheduling on a path without a queue.
	baselineDelay = 25 * time.Millisecond
	// maxDelay limits the signal, and so the timeouts that include it.
	maxDelay = 4 * time.Second
	// retryDelayFactor is the ratio of the retry delay to the wait for the processor.
	retryDelayFactor = 32
	// maxRetryDelay leaves a lookup time for several attempts.
	maxRetryDelay = 3 * time.Second
	// sampleLifetime is the time after which the signal of an idle peer is zero again.
	sampleLifetime = 15 * time.Second
	// maxPeerCount is the size of a group. Slow replies arrive last, so a shorter history could
	// hold only the colluders' replies to a query of all members.
	maxPeerCount = 64
	// minPeerCount is the lowest number of peers in the median, if that many have ever answered.
	minPeerCount = 17
	// minSampleCount keeps the first faulty peers that a new process meets from raising the signal.
	minSampleCount = 5
)

// Meter computes the load signal from the local wait for the processor, and from the queueing delay
// of round trips. Each peer has one sample in a median, so a minority cannot raise the signal.
// The zero Meter is ready for use.
type Meter struct {
	local      sample
	roundTrips []sample
	// roundTripDelay is valid for baselineDelay after computedAt.
	roundTripDelay, computedAt time.Duration
}

type sample struct {
	peer           uint64
	delay, takenAt time.Duration
}

// AddLocalDelay records how long a datagram has waited for the processor. The sample is clamped,
// so that a single pause of the process hardly raises the average.
func (m *Meter) AddLocalDelay(now, delay time.Duration) {
	average := m.local.getDelay(now)
	m.local = sample{delay: average + (min(delay, 3*average+4*baselineDelay)-average)/8, takenAt: now}
}

// AddRoundTrip records the excess of a round trip over the shortest one to the same peer. The local
// peer must have chosen that peer itself, or else colluders could name a majority.
func (m *Meter) AddRoundTrip(now time.Duration, peer uint64, excess time.Duration) {
	index := slices.IndexFunc(m.roundTrips, func(s sample) bool { return s.peer == peer })
	if index >= 0 || len(m.roundTrips) == maxPeerCount {
		index = max(index, 0)
		m.roundTrips = slices.Delete(m.roundTrips, index, index+1)
	}
	m.roundTrips = append(m.roundTrips, sample{peer, max(excess, 0), now})
}

// GetDelay returns the load signal: about the mean time that an exchange waits in queues.
func (m *Meter) GetDelay(now time.Duration) time.Duration {
	if !env.IsRecent(m.computedAt, now, baselineDelay) {
		m.roundTripDelay, m.computedAt = m.computeRoundTripDelay(now), now
	}
	return min(max(m.local.getDelay(now)-baselineDelay, m.roundTripDelay, 0), maxDelay)
}

// GetRetryDelay returns what a request waits in addition if it repeats or replaces an unanswered or refused
// one. It is zero unless the processor is busy: another path may avoid a full uplink, but not a full processor.
func (m *Meter) GetRetryDelay(now time.Duration) time.Duration {
	return min(retryDelayFactor*max(m.local.getDelay(now)-baselineDelay, 0), maxRetryDelay)
}

// IsProcessorBusy reports whether recent datagrams have waited for the processor.
func (m *Meter) IsProcessorBusy(now time.Duration) bool { return m.local.getDelay(now) > baselineDelay }

// computeRoundTripDelay separates the delay that all round trips share, such as the queue of a
// household's upload, from the part that varies. A Reply wait includes the first only once.
func (m *Meter) computeRoundTripDelay(now time.Duration) time.Duration {
	delays := make([]time.Duration, 0, maxPeerCount)
	for _, s := range slices.Backward(m.roundTrips) {
		if len(delays) < minPeerCount || env.IsRecent(s.takenAt, now, sampleLifetime) {
			delays = append(delays, max(s.getDelay(now)-baselineDelay, 0))
		}
	}
	if len(delays) < minSampleCount {
		return 0
	}
	slices.Sort(delays)
	lastIndex := len(delays) - 1
	median := delays[lastIndex/2]
	// A minority can move one quartile, but not both. For an exponential distribution, the result is the mean.
	spread := min(median-delays[lastIndex/4], delays[lastIndex*3/4]-median)
	return (median+min(median, baselineDelay))/time.Duration(Reply) + spread*2
}

func (s sample) getDelay(now time.Duration) time.Duration {
	if env.IsRecent(s.takenAt, now, sampleLifetime) {
		return s.delay
	}
	return 0
}
