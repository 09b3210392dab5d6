package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// A conditional write reads its base and the highest promise, has a quorum accept its fence above both, and sends its
// record. An unconditional write is saved only by members without a higher fence. So one honest member sees both: either the
// other write came first and is in the base, or it fails.
//
// A fence above a running write leaves that with an unknown outcome. So a conditional write waits once for each that it
// finds, and members store its fence only if no further one has arrived.

const (
	// A write that yields waits for one to 1 + maxBackoffFactor times the duration of a round.
	firstBackoffFactor, maxBackoffFactor = 2, 8
	// A conditional write stops deferring to others after maxDeferralCount unconditional writes, or fences that change no record. Other
	// devices could starve it with the former, and one faulty member by replaying each fence that the others have refused.
	maxDeferralCount = 3
	// It then steps firstForcedStep, a second of clock, ahead of them, and twice as far after each failure.
	firstForcedStep, maxForcedStep = 1 << 18, 1 << 24
)

// conflictState is the progress of a conditional write among other writes.
type conflictState struct {
	// highest and base are the versions that the previous attempt has found.
	highest, base record.Version
	// retryCount counts the failed attempts, and deferralCount those that maxDeferralCount limits.
	retryCount, deferralCount int
	startedAt                 time.Duration
	// The write waits for the first reservation that it finds, which has reservedSequence, until reservedUntil.
	reservedSequence uint64
	reservedUntil    time.Duration
}

// readBase starts an attempt. It tests the condition first, so that a write whose condition fails leaves no fence.
func (w *keyWrite) readBase() {
	c, isFinal := w.client, w.last.draft.IsFinal()
	// An aggregator holds reads, so its answer would be outdated whenever other devices write the name.
	options := GetOptions{Timeout: c.getRemainingTime(w.deadline), IsInAccount: w.last.draft.IsSignedByDevice(), bypassesAggregators: true}
	options.AllowsRollback = record.IsAccount(w.last.draft.Owner) && w.last.draft.Name == ""
	var base GetResult
	var highest *record.Record
	pendingCount := 2
	finishRead := func(err error) {
		pendingCount--
		switch {
		case err != nil:
			w.queue.finishWrite(err)
		case pendingCount == 0 && isFinal:
			w.sendFinal()
		case pendingCount == 0:
			w.checkBase(base, highest)
		}
	}
	w.conflicts.startedAt = c.env.Now()
	cancelRead := c.Get(w.queue.key, options, func(found GetResult) {
		base = found
		if found.Err != nil || w.checkCondition(base) {
			finishRead(found.Err)
		}
	})
	call := c.readHighest(w.queue.key, w.deadline, func(found *record.Record, err error) {
		highest = found
		finishRead(err)
	})
	w.buildTimeoutError = call.BuildTimeoutError
	w.cancelStep = func() {
		cancelRead()
		call.Stop()
	}
}

// checkBase prepares the fence, unless another write is running. highest is nil for an unused name.
func (w *keyWrite) checkBase(base GetResult, highest *record.Record) {
	state, baseVersion := &w.conflicts, getVersion(base.Record)
	if getVersion(highest).Compare(baseVersion) < 0 {
		highest = base.Record
	}
	seen := getVersion(highest)
	isNew := seen != state.highest && !w.isOwnReservation(seen)
	areFencesSucceeding := highest != nil && highest.Role == record.RoleFence && baseVersion != state.base
	state.highest, state.base, w.highestSequence = seen, baseVersion, seen.Sequence
	if isNew && !areFencesSucceeding && state.retryCount > 0 {
		state.deferralCount++
	}
	defers, extraStep := areFencesSucceeding || state.deferralCount < maxDeferralCount || w.last.draft.IsAccountControl(), uint64(0)
	if !defers {
		extraStep = min(uint64(firstForcedStep)<<min(state.deferralCount-maxDeferralCount, 8), maxForcedStep)
	}
	switch {
	case w.last.owner == nil && w.isSuperseded(base.Record, highest):
		w.queue.finishWrite(newSupersededError(&w.last.draft, highest))
	case w.awaitsReservation(baseVersion, highest) || defers && isNew && seen != baseVersion:
		w.backOff()
	case w.sign(extraStep):
		terms := message.WriteTerms{Yields: defers, Seen: seen, Base: baseVersion, NeedsTime: !defers}
		w.fence = w.newPrepare(record.RoleFence, terms, w.handleFence)
		w.startRound(w.fence)
	}
}

// isSuperseded reports whether the record, which was signed elsewhere, can no longer get its fence accepted. An earlier
// call of this client may have stored that.
func (w *keyWrite) isSuperseded(base, highest *record.Record) bool {
	own := &w.last.draft
	if own.IsAccountControl() {
		// Its sequence is a generation, for which no second record may certify devices. So its fence always yields, too.
		return own.Sequence <= getVersion(highest).Sequence
	}
	order := own.Version().Compare(getVersion(highest))
	isForeignFence := order == 0 && highest.Role == record.RoleFence &&
		highest.Signature != w.client.buildPromise(own, record.RoleFence).Signature
	return order < 0 || isForeignFence || own.Sequence <= getVersion(base).Sequence
}

func (w *keyWrite) handleFence(result roundResult) {
	newer := result.base
	// Few members may hold it. Later reads must still return it, or each attempt would begin with the older base.
	if newer != nil {
		w.client.cache.remember(observation{GetResult: GetResult{Record: newer, Era: result.config.Era}})
	}
	w.fenceConfig = result.config
	switch {
	case errors.Is(result.err, errContested) || errors.Is(result.err, errEarlierEra) && w.last.owner != nil:
		w.backOff()
	case result.err != nil:
		w.queue.finishWrite(result.explainError(w.signed, false, false))
	case w.adoptTime(result.time):
		// The fence that is now the highest is that of w.
		w.conflicts.highest = w.signed.Version()
		w.readBase()
	case newer == nil:
		w.client.losses.Remove(w.queue.key)
		w.sendAfterFence()
	case result.time.decideExpiry(newer) == quorum.ExpiryUnknown || newer.IsSignedByDevice():
		// The condition needs to know whether the newer base has expired, or its device is revoked.
		w.backOff()
	default:
		isExpired := result.time.decideExpiry(newer) == quorum.ExpiryPassed
		if w.checkCondition(GetResult{Record: newer, Expired: isExpired}) {
			w.sendAfterFence()
		}
	}
}

// sendAfterFence first stores the promise of a control record, whose generation no second record may have. A fence does not
// ensure that, because a transfer replaces it by a higher one of its sequence. That one then meets the promise, or the promise
// meets it. spec/account_change.pml is the model.
func (w *keyWrite) sendAfterFence() {
	if !w.signed.IsAccountControl() {
		w.send()
		return
	}
	w.startRound(w.newPrepare(record.RolePromise, message.WriteTerms{AllowsNewer: true}, func(result roundResult) {
		if result.err != nil {
			w.queue.finishWrite(result.explainError(w.signed, false, false))
		} else {
			w.send()
		}
	}))
}

// checkCondition reports whether the condition holds for base, and otherwise ends w.
func (w *keyWrite) checkCondition(base GetResult) bool {
	if base.Record != nil && base.Record.Kind == record.KindRevocation && !w.last.draft.IsFinal() {
		w.queue.finishWrite(errWriteRevoked)
		return false
	}
	err := w.last.options.Condition(base)
	if err != nil {
		w.failCondition(base.Record, err)
	}
	return err == nil
}

// checkFenceAge fails if the votes of last, which has accepted the record, prove nothing about the fence. Equal fences
// of two devices have one version, so a new member copies either. The votes reveal that, unless a second handoff has
// undone it.
func (w *keyWrite) checkFenceAge(last *ring.Config) error {
	first := w.fenceConfig
	if w.fence == nil || last.Epoch <= first.Epoch+1 {
		return nil
	}
	return fmt.Errorf("%w: the group changed from %s to %s during a conditional write", ErrUnavailable, first.Ref, last.Ref)
}

// backOff starts another attempt after a random delay. It leaves the write window meanwhile, so that it blocks no other name.
func (w *keyWrite) backOff() {
	e, state := w.client.env, &w.conflicts
	duration := max(cmp.Or(w.client.writeLatency, e.Now()-state.startedAt), minWriteLatency)
	spread := ratelimit.ComputeBackoff(firstBackoffFactor*duration, maxBackoffFactor*duration, state.retryCount)
	delay := duration + time.Duration(e.Random().Int64N(int64(spread)))
	state.retryCount++
	w.releaseWindow(false)
	w.describeStep("while other devices write the same name")
	w.cancelStep = e.After(min(delay, w.client.getRemainingTime(w.deadline)/2), w.claimWindow)
}
