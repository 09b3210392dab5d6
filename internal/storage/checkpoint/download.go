package checkpoint

import (
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// maxRunningAttempts limits the comparisons of one download that run at once; the oldest gives way.
	maxRunningAttempts = 8
	// maxAttemptCount attempts take one to two minutes.
	maxAttemptCount = 3 * maxRunningAttempts
	// maxSkipCount is small, because honest sources of a large difference also exceed the limit.
	maxSkipCount = 3
)

// indexHandler receives the index of a root, its hints, and the peer that they came from.
type indexHandler func(index store.Index, hints []statesync.Entry, source ring.Contact)

// download obtains the index of one root, from one source after another. The next attempt starts soon
// after a refusal or silence. It waits much longer for a source that is sending, because all members
// download at once, and each duplicate of a large index would delay the others.
type download struct {
	handoff *handoff
	digest  ring.Hash
	// getMaxNewerCount, if set, returns statesync.Comparison.MaxNewerCount for an attempt.
	getMaxNewerCount func() int
	// firstDelay is the time in which the first source normally replies.
	firstDelay   time.Duration
	chooseSource func(attemptIndex int) ring.Contact
	onIndex      indexHandler
	// onFailure, if set, runs when maxAttemptCount attempts have failed. Without it the download goes
	// on until it is cancelled, which suits only a root that honest members hold.
	onFailure func()

	attemptCount int
	running      []*attempt
	cancelTimer  env.Cancel
}

type attempt struct {
	// repliedAt is the time of the first reply, or zero.
	repliedAt time.Duration
	cancel    env.Cancel
}

func (h *handoff) startDownload(d *download) env.Cancel {
	d.handoff = h
	d.startAttempt()
	return d.stop
}

// computeWait returns how much longer the next attempt waits for the sources that are sending.
func (d *download) computeWait() (wait time.Duration) {
	senderCount := 0
	for _, a := range d.running {
		if a.repliedAt != 0 {
			delay := ratelimit.ComputeBackoff(callTimeout/2, 4*callTimeout, 2*senderCount)
			wait = a.repliedAt + overload.ExtendTimeout(d.handoff.transport, delay, overload.Fallback) - d.handoff.env.Now()
			senderCount++
		}
	}
	return wait
}

// selectSource passes over up to maxSkipCount false sources, each of which would cost another list.
func (d *download) selectSource() ring.Contact {
	source := d.chooseSource(d.attemptCount)
	for skipCount := 1; skipCount <= maxSkipCount && d.handoff.falseSources[source.ID]; skipCount++ {
		source = d.chooseSource(d.attemptCount + skipCount)
	}
	return source
}

func (d *download) startAttempt() {
	h := d.handoff
	if wait := d.computeWait(); wait > 0 {
		d.cancelTimer = h.env.After(wait, d.startAttempt)
		return
	}
	if d.onFailure != nil && d.attemptCount == maxAttemptCount {
		d.stop()
		d.onFailure()
		return
	}
	if len(d.running) == maxRunningAttempts {
		d.running[0].cancel()
		d.running = d.running[1:]
	}
	a, backoffCount := &attempt{}, d.attemptCount/maxRunningAttempts
	comparison := statesync.Comparison{
		Source: d.selectSource(), Scope: h.scope, Prefix: h.predecessor.Prefix, Base: h.sync.Store.Snapshot(),
		Root: &d.digest, UsesSketch: true, IsOpenEnded: true, FailureCount: backoffCount,
		OnFirstReply: func() { a.repliedAt = h.env.Now() },
	}
	if h.signedProposal != nil {
		comparison.Base, comparison.OmitsHints = *h.signedProposal, true
	}
	if d.getMaxNewerCount != nil {
		comparison.MaxNewerCount = d.getMaxNewerCount()
	}
	d.attemptCount, d.running = d.attemptCount+1, append(d.running, a)
	d.cancelTimer = overload.StartTimer(h.env, h.transport, ratelimit.ComputeBackoff(d.firstDelay, d.firstDelay+callTimeout, backoffCount), overload.Reply, d.startAttempt)
	a.cancel = h.sync.Compare(comparison, func(difference statesync.Difference, err error) {
		index := statesync.ApplyChanges(comparison.Base, difference.Changes)
		switch {
		case err == nil && (d.getMaxNewerCount == nil || !comparison.OmitsHints || len(h.listMissing(index)) <= d.getMaxNewerCount()):
			d.stop()
			d.onIndex(index, difference.Hints, comparison.Source)
			return
		case d.onFailure != nil && (err == nil || errors.Is(err, statesync.ErrWorkLimit) && h.sync.IsCopying(h.predecessor.Prefix)):
			// The store lacks too much of the root, whichever source lists it.
			d.stop()
			d.onFailure()
			return
		}
		if errors.Is(err, statesync.ErrInvalidReply) || errors.Is(err, statesync.ErrWorkLimit) {
			h.falseSources[comparison.Source.ID] = true
		}
		d.running = slices.DeleteFunc(d.running, func(other *attempt) bool { return other == a })
		d.cancelTimer()
		failureCount := d.attemptCount
		if h.isUrgent() {
			failureCount /= 4
		}
		d.cancelTimer = h.sync.StartRetryTimer(failureCount, d.startAttempt)
	})
}

func (d *download) stop() {
	d.cancelTimer()
	for _, a := range d.running {
		a.cancel()
	}
}
