package lookup

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// A device that yields leaves no trace, so faster ones could change a name for ever between its read and its fence. One whose
// condition keeps failing therefore stores a reservation: the promise of a record that it never sends. The conditional writes
// of other devices wait for its next attempt. Unlike a fence, a promise makes no running write fail. Safety does not depend on it.

const (
	// A client reserves a name once it has found minLossCount versions in place of its own, over at least minLossDuration.
	minLossCount, minLossDuration = 2, time.Second
	// maxReservationWait limits what an unused reservation costs each write of another device.
	maxReservationWait = 3 * time.Second
	// reservationOffset marks the sequence of a reservation, within its sequenceUnit. Put sends no other promise with it.
	reservationOffset = sequenceUnit - maxCoalescedPuts
	// maxContendedKeys limits the keys whose losses a client remembers.
	maxContendedKeys = 256
)

// losses describes the latest series of failed conditions of one key.
type losses struct {
	count           int
	firstAt, lastAt time.Duration
	// base is the version on which the latest has failed, and reservation the latest that the client has sent.
	base, reservation record.Version
}

// failCondition ends w with err, which its condition has returned for base. It first reserves the name if that is due.
func (w *keyWrite) failCondition(base *record.Record, err error) {
	c, now := w.client, w.client.env.Now()
	series, found := c.losses.Get(w.queue.key)
	if !found || !env.IsRecent(series.lastAt, now, maxReservationWait) {
		series = losses{firstAt: now}
	}
	isChanged := getVersion(base) != series.base
	if isChanged {
		series.count, series.lastAt, series.base = series.count+1, now, getVersion(base)
	}
	isDue := isChanged && !w.last.options.RequiresAbsence && series.count >= minLossCount && now-series.firstAt >= minLossDuration
	isReserving := isDue && w.signReservation(series)
	if isReserving {
		series.reservation = w.signed.Version()
	}
	c.losses.Add(w.queue.key, series)
	if !isReserving {
		w.queue.finishWrite(err)
		return
	}
	w.cancelStep.Stop()
	w.startRound(w.newPrepare(record.RolePromise, message.WriteTerms{AllowsNewer: true}, func(roundResult) { w.queue.finishWrite(err) }))
}

// signReservation sets w.signed, far enough above the base to outrank the writes that are saved while it is on its way.
func (w *keyWrite) signReservation(series losses) (isSigned bool) {
	draft := w.last.draft
	if w.last.owner == nil || draft.IsFinal() {
		return false
	}
	extraStep := uint64(firstForcedStep) << min(series.count-minLossCount, 3)
	sequence, err := w.client.chooseSequence(w.queue.key, series.base.Sequence, extraStep, true)
	if err != nil || sequence%sequenceUnit != 0 {
		return false
	}
	draft.Sequence = sequence - sequenceUnit + reservationOffset
	w.signed, err = record.Sign(draft, w.client.network.ID, w.last.owner)
	return err == nil
}

// isOwnReservation reports whether version is the latest reservation of this client.
func (w *keyWrite) isOwnReservation(version record.Version) bool {
	series, found := w.client.losses.Get(w.queue.key)
	return found && series.reservation == version
}

// awaitsReservation reports whether another device has reserved the name, and has neither written it nor exceeded its time.
func (w *keyWrite) awaitsReservation(base record.Version, highest *record.Record) bool {
	state, now := &w.conflicts, w.client.env.Now()
	isReservation := highest != nil && highest.Role == record.RolePromise && highest.Sequence%sequenceUnit == reservationOffset
	if isReservation && w.isOwnReservation(highest.Version()) {
		return false
	}
	if isReservation && state.reservedSequence == 0 {
		state.reservedSequence = highest.Sequence
		state.reservedUntil = now + min(maxReservationWait, w.client.getRemainingTime(w.deadline)/2)
	}
	return base.Sequence < state.reservedSequence && now < state.reservedUntil
}
