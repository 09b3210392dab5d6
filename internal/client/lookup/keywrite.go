package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// maxExpiryError is the error of a guessed expiry that causes no second prepare. The votes have whole seconds.
const maxExpiryError = time.Second

// keyWrite is the write of one record for one or more puts. It may sign and prepare several records, but sends at most
// one: a reader may have seen that, so a second one would apply the call twice. spec/register.pml is the model.
type keyWrite struct {
	client *Client
	queue  *putQueue
	// puts holds the calls that still wait for the result. last is the one whose record is written, even if it has left.
	puts     []*put
	last     *put
	deadline time.Duration

	// signed is the record of the current attempt.
	signed *record.Record
	isSent bool
	// isMissing says that the members lack a blob that may have existed.
	isMissing bool
	// isInformed says that a quorum has shown, during the write, that nothing is above highestSequence.
	isInformed      bool
	highestSequence uint64
	// time is the network time by votes during the write, or zero. signedAt is the one from which the lifetimes count.
	time      timeSample
	signedAt  timeSample
	conflicts conflictState
	// fence is the latest prepare of a conditional write, or nil, and fenceConfig where it was accepted.
	fence       *round
	fenceConfig *ring.Config

	releaseWindow     func(succeeded bool)
	cancelStep        env.Cancel
	buildTimeoutError func() error
}

func newKeyWrite(q *putQueue, puts []*put) *keyWrite {
	w := &keyWrite{client: q.client, queue: q, puts: puts, last: puts[len(puts)-1], releaseWindow: func(bool) {}}
	for _, p := range puts {
		w.deadline = max(w.deadline, p.deadline)
	}
	return w
}

func (w *keyWrite) start() {
	draft, options := &w.last.draft, w.last.options
	if draft.Kind != record.KindBlob || options.Lifetime == 0 && !w.client.needsExpiryCheck(draft, options) {
		w.claimWindow()
		return
	}
	// A blob has no prepare that could tell the time. With a lifetime, its range is not known yet either.
	w.describeStep("while asking for the network time")
	w.cancelStep = w.client.timeQueries.awaitSampleOfAnyGroup(w.queue.key, w.deadline, func(sample timeSample, err error) {
		w.time = sample
		if err != nil {
			w.queue.finishWrite(err)
			return
		}
		if options.Lifetime > 0 {
			draft.ExpiresAt = computeExpiry(sample.time, options.Lifetime)
		}
		w.claimWindow()
	})
}

func (w *keyWrite) describeStep(step string) {
	w.buildTimeoutError = func() error { return fmt.Errorf("%w: key %.8s: timeout %s", ErrUnavailable, w.queue.key, step) }
}

func (w *keyWrite) stop(succeeded bool) {
	w.cancelStep.Stop()
	w.releaseWindow(succeeded)
}

// claimWindow starts an attempt when the write window has space for it.
func (w *keyWrite) claimWindow() {
	draft := &w.last.draft
	w.buildTimeoutError = func() error { return newQueueTimeoutError(w.queue.key) }
	w.releaseWindow = w.client.writes.Enqueue(draft, draft.Key(), estimateSize(draft), w.deadline, func(err error) {
		switch {
		case err != nil:
			w.queue.finishWrite(err)
		case w.last.options.Condition != nil && draft.Kind != record.KindBlob:
			w.readBase()
		case draft.IsFinal():
			w.sendFinal()
		default:
			w.prepare()
		}
	})
}

// sendFinal needs no promise, because nothing can replace a blob or a revocation.
func (w *keyWrite) sendFinal() {
	if !w.sign(0) {
		return
	}
	if key := w.signed.Key(); key != w.last.draft.Key() {
		// The wait for the window has moved the expiry of the blob, and so its range.
		w.releaseWindow(false)
		w.releaseWindow = w.client.writes.Continue(w.signed, key, estimateSize(w.signed))
	}
	w.send()
}

// sign sets signed, with a sequence that is at least extraStep above highestSequence, or ends w and returns false.
func (w *keyWrite) sign(extraStep uint64) bool {
	c, last := w.client, w.last
	if last.owner == nil {
		w.signed = &last.draft
		return true
	}
	var err error
	draft := last.draft
	if !draft.IsFinal() {
		draft.Sequence, err = c.chooseSequence(w.queue.key, w.highestSequence, extraStep, last.mayCoalesce())
	}
	w.signedAt = c.extrapolateTime(w.time)
	if err == nil {
		w.signed, err = w.signDraft(last, draft)
	}
	if err != nil {
		w.queue.finishWrite(err)
	}
	return err == nil
}

func (w *keyWrite) signDraft(p *put, draft record.Record) (*record.Record, error) {
	if lifetime := p.options.Lifetime; lifetime > 0 {
		// The lifetime of a named record counts from the end of its prepare.
		start := w.signedAt.time
		if !draft.IsFinal() {
			start = start.Add(min(w.client.writeLatency, maxExpiryError))
		}
		draft.ExpiresAt = computeExpiry(start, lifetime)
	}
	return record.Sign(draft, w.client.network.ID, p.owner)
}

// signReplaced returns the record of p, which the saved one has replaced. Its sequence is lower by distance.
func (w *keyWrite) signReplaced(p *put, distance int) (*record.Record, error) {
	draft := p.draft
	draft.Sequence = w.signed.Sequence - uint64(distance)
	signed, err := w.signDraft(p, draft)
	if err == nil {
		p.options.reportAttempt(signed)
	}
	return signed, err
}

// prepare makes one attempt of an unconditional put. The first must find that its guess is the highest version. A later one
// is above all that a quorum held after the puts began, so any higher version is concurrent.
func (w *keyWrite) prepare() {
	if !w.sign(0) {
		return
	}
	r := w.newPrepare(record.RolePromise, message.WriteTerms{AllowsNewer: w.isInformed}, func(result roundResult) {
		switch {
		case errors.Is(result.err, errContested):
			w.isInformed, w.highestSequence = true, max(w.highestSequence, result.conflicting.Sequence)
			w.prepare()
		case errors.Is(result.err, errEarlierEra):
			w.prepareInEra(result.config.Era)
		case result.err != nil:
			w.queue.finishWrite(result.err)
		case w.adoptTime(result.time):
			w.isInformed, w.highestSequence = true, w.signed.Sequence
			w.prepare()
		default:
			w.send()
		}
	})
	r.isRepeatable = !w.isInformed
	w.startRound(r)
}

// prepareInEra starts an unconditional put again, above all versions of earlier eras.
func (w *keyWrite) prepareInEra(era uint16) {
	w.isInformed, w.highestSequence = false, uint64(era)<<record.EraShift
	w.prepare()
}

func (w *keyWrite) newPrepare(role record.Role, terms message.WriteTerms, onDone func(roundResult)) *round {
	c := w.client
	hasLifetime := slices.ContainsFunc(w.puts, func(p *put) bool { return p.options.Lifetime > 0 })
	terms.NeedsTime = terms.NeedsTime || hasLifetime || c.needsExpiryCheck(w.signed, w.last.options)
	write := message.Write{Records: []*record.Record{c.buildPromise(w.signed, role)}, WriteTerms: terms}
	return &round{client: c, write: write, onDone: onDone}
}

func (w *keyWrite) startRound(r *round) {
	r.start(w.deadline)
	w.cancelStep, w.buildTimeoutError = r.stop, func() error { return r.call.BuildTimeoutError() }
}

// adoptTime keeps the time of a prepare, and reports whether the record needs another expiry: its guess was wrong, or its
// lifetime has ended meanwhile. A slow prepare alone causes no more than one repetition.
func (w *keyWrite) adoptTime(measured timeSample) (needsNewExpiry bool) {
	isLocalTime := w.time.time.IsZero()
	w.time = measured
	if isLocalTime && !measured.time.IsZero() {
		// The record was signed before the votes.
		earliest := measured.median.Add(-min(measured.getDuration(), maxTimeVoteAge))
		guess := w.signedAt.time
		if guess.Before(earliest.Add(-maxExpiryError)) || guess.After(measured.median.Add(time.Second+maxExpiryError)) {
			w.signedAt = measured
			return w.last.options.Lifetime > 0
		}
	}
	return w.last.options.Lifetime > 0 && measured.decideExpiry(w.signed) != quorum.ExpiryLive
}

func (w *keyWrite) send() {
	c, options := w.client, w.last.options
	err := cmp.Or(c.checkExpiry(w.signed, options, w.time), options.checkCancelled())
	if err != nil && w.isSent {
		w.queue.finishWrite(err)
		return
	}
	if err != nil {
		w.queue.failLast(err)
		return
	}
	// Of two records that applications have given one sequence, only one may be saved, with a condition or without.
	terms := message.WriteTerms{AllowsNewer: w.last.owner != nil || options.isFresh, NeedsTime: options.RequiresLive && w.signed.ExpiresAt != 0}
	if w.fence != nil {
		terms.FenceProof = w.fence.write.Records[0].Signature
	}
	r := &round{client: c, write: message.Write{Records: []*record.Record{w.signed}, WriteTerms: terms}}
	if options.RequiresLive {
		r.liveTime = w.time
	}
	r.onSend = func() {
		if !w.isSent {
			w.isSent = true
			options.reportAttempt(w.signed)
		}
	}
	if options.MayExist && w.signed.Kind == record.KindBlob && !w.isMissing {
		r.write.Records[0], r.write.OmitsValues = w.signed.Prune(), true
	}
	r.onDone = func(result roundResult) {
		if errors.Is(result.err, errMissing) {
			w.isMissing = true
			w.send()
			return
		}
		// The replies to the prepare can be the first news of the era.
		if errors.Is(result.err, errEarlierEra) && !w.isSent && w.last.owner != nil {
			if w.fence != nil {
				w.backOff()
			} else {
				w.prepareInEra(result.config.Era)
			}
			return
		}
		if result.err != nil {
			w.queue.finishWrite(result.explainError(w.signed, w.last.owner != nil || options.AllowsNewer, true))
			return
		}
		c.rememberSaved(w.signed)
		w.queue.finishWrite(cmp.Or(c.checkExpiry(w.signed, options, result.time), w.checkFenceAge(result.config)))
	}
	w.startRound(r)
}
