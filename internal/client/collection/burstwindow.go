package collection

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// minBurstWindow reads and their cookie echoes fit the 200 ms queue of an uplink of 384 kbit/s.
	minBurstWindow = 32
	// maxBurstDelay is the growth of the time to an acknowledgement that shows a queue in the uplink.
	maxBurstDelay = 60 * time.Millisecond
	// burstSampleCount acknowledgements include one of a near and honest entry.
	burstSampleCount = 8
	// maxAckWait is how long a silent entry occupies the window.
	maxAckWait = 300 * time.Millisecond
	// burstDuration covers the reads of a login on most links.
	burstDuration = 3 * time.Second
)

// burstWindow paces the first reads of many groups by their acknowledgements. The upload rate follows the uplink only
// after seconds, and a login would by then have overflowed a slow one and have replaced most of its entries.
// It observes the shared reads that pass through it as a Transport.
type burstWindow struct {
	rpc.Transport
	env     env.Env
	router  *routing.Router
	waiting []func()
	// pacedAt is when the latest first contact of a burst began to wait, or zero.
	pacedAt time.Duration
	// extraCapacity is added to minBurstWindow. It and the samples last until no read is pending.
	pendingCount, extraCapacity int
	// samples holds the latest times to an acknowledgement, and lowest is the least of all.
	samples []time.Duration
	lowest  time.Duration
	// backlog is how long the latest reply has waited for the processor, until handledAt.
	backlog, handledAt time.Duration
}

// admit runs start, which sends a read, once the window has room. Retries go first, because they decide the p99.
func (w *burstWindow) admit(isRetry bool, start func()) {
	if isRetry {
		w.waiting = slices.Insert(w.waiting, 0, start)
	} else {
		w.waiting = append(w.waiting, start)
	}
	w.startWaiting()
}

// isPacing reports whether the reads of a burst may still run.
func (w *burstWindow) isPacing() bool { return env.IsRecent(w.pacedAt, w.env.Now(), burstDuration) }

func (w *burstWindow) startWaiting() {
	for len(w.waiting) > 0 && w.pendingCount < minBurstWindow+w.extraCapacity {
		start := w.waiting[0]
		w.waiting = w.waiting[1:]
		start()
	}
	if w.pendingCount == 0 {
		*w = burstWindow{Transport: w.Transport, env: w.env, router: w.router, pacedAt: w.pacedAt, backlog: w.backlog, handledAt: w.handledAt}
	}
}

// Call implements rpc.Transport.
func (w *burstWindow) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if _, isRead := m.(*message.SharedRead); !isRead {
		if w.isPacing() {
			// A challenge takes less time than padding.
			options.ReplySize = 0
		}
		return w.Transport.Call(to, m, options, onReply)
	}
	queueDelay, isPending := w.GetQueueDelay(), true
	departsAt := w.env.Now() + queueDelay
	w.pendingCount++
	// The first acknowledgements may already wait behind referrals.
	rtt := w.router.EstimateRTT(to)
	w.lowest = min(cmp.Or(w.lowest, rtt), rtt)
	release := func() {
		isPending = false
		w.pendingCount--
		w.startWaiting()
	}
	cancelWait := w.env.After(queueDelay+maxAckWait, release)
	return w.Transport.Call(to, m, options, func(reply message.Message, err error) {
		if err == nil {
			w.backlog, w.handledAt = w.env.GetReceiveDelay(), w.env.Now()
		}
		if isPending && err == nil {
			cancelWait()
			w.addSample(max(w.env.Now()-departsAt-w.env.GetReceiveDelay(), time.Millisecond))
			release()
		}
		onReply(reply, err)
	})
}

// addSample widens the window while the uplink has no queue, and narrows it otherwise.
func (w *burstWindow) addSample(sample time.Duration) {
	w.samples = append(w.samples[max(len(w.samples)+1-burstSampleCount, 0):], sample)
	w.lowest = min(cmp.Or(w.lowest, sample), sample)
	switch {
	case w.estimateQueueDelay() > 0:
		w.extraCapacity = max(w.extraCapacity-2, -minBurstWindow/2)
	case len(w.waiting) > 0:
		w.extraCapacity += 2
	}
}

// estimateQueueDelay returns what the uplink adds to an acknowledgement, or zero if that is below maxBurstDelay.
func (w *burstWindow) estimateQueueDelay() time.Duration {
	if len(w.samples) < burstSampleCount || slices.Min(w.samples) <= w.lowest+maxBurstDelay {
		return 0
	}
	return slices.Min(w.samples) - w.lowest
}

// estimateAckDelay returns the time that the most punctual of the latest acknowledgements has taken beyond a usual round trip.
func (w *burstWindow) estimateAckDelay() time.Duration {
	if len(w.samples) < burstSampleCount {
		return 0
	}
	return max(slices.Min(w.samples)-rpc.AddTimeoutMargin(rpc.AssumedRTT), 0)
}

// GetLoadDelay implements rpc.Transport. A read and its cookie echo both pass the queue.
func (w *burstWindow) GetLoadDelay() time.Duration {
	if !w.isPacing() {
		return w.Transport.GetLoadDelay()
	}
	return max(w.Transport.GetLoadDelay(), w.estimateQueueDelay()/2)
}

// burstSignal is the overload.Signal for the timeouts of a delegation. The backlog of a burst comes from the burst itself, so
// it delays each reply once, and does not show that the entries are slow.
type burstSignal struct{ *burstWindow }

// GetLoadDelay implements overload.Signal.
func (s burstSignal) GetLoadDelay() time.Duration {
	if !s.isPacing() {
		return s.Transport.GetLoadDelay()
	}
	delay := s.estimateQueueDelay() / 2
	if env.IsRecent(s.handledAt, s.env.Now(), s.backlog) {
		delay += s.backlog * 5 / 4 / time.Duration(overload.Reply)
	}
	return delay
}
