package invariant

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// Write follows one call that writes a name, and checks it against the other calls, whatever their outcomes:
//
//   - Its record outranks every record that was sent before it began. So a failed write never replaces a later one.
//   - It sends at most one record, and none after it has ended. So it takes effect at most once.
//   - If its error rules out an effect, no read returns its record.
//   - If it has a condition, no saved write lies between the version that passed the condition and its record.
//     Of two such calls that replace one version, at most one succeeds.
type Write struct {
	monitor *Monitor
	history *keyHistory
	// floor is the highest version that was sent before the call began.
	floor record.Version
	// sent is zero until the call sends its record.
	sent record.Version
	// base is the latest version that passed the condition. It is nil without one.
	base                   *record.Version
	hasEnded, isSaved      bool
	hasNoEffect            bool
	requiresUniqueSequence bool
}

// BeginWrite notes the start of a write of the name at key. For a record that is signed elsewhere, that is when
// its signer asks for a sequence, or else the start of the call that publishes it.
func (m *Monitor) BeginWrite(key keyspace.Key) *Write {
	history := m.findHistory(key)
	return &Write{monitor: m, history: history, floor: history.promised.getLatest()}
}

// RequireUniqueSequence declares that the signer chose the sequence. Two such records with one sequence are never both saved.
func (w *Write) RequireUniqueSequence() { w.requiresUniqueSequence = true }

// RecordBase notes that version has passed the condition of the write.
func (w *Write) RecordBase(version record.Version) { w.base = &version }

// RecordSent notes that the record with version leaves the client.
func (w *Write) RecordSent(version record.Version) {
	m, h := w.monitor, w.history
	switch {
	case w.hasEnded:
		m.ReportDefect("late effect: a write of key %.8s sent sequence %d after it had ended", h.key, version.Sequence)
	case w.sent.Sequence != 0 && w.sent != version:
		m.ReportDefect("second effect: one write of key %.8s sent sequences %d and %d", h.key, w.sent.Sequence, version.Sequence)
	case version.Compare(w.floor) < 0:
		m.reportKeyViolation(h.key, "misordered write: key %.8s got sequence %d from a write that began after %d was sent",
			h.key, version.Sequence, w.floor.Sequence)
	}
	// A revocation needs no promise, and no write can outrank one that has failed.
	w.sent = version
	if version.IsRevocation() {
		return
	}
	h.writes = append(h.writes, w)
	h.promised.add(version, m.getTime())
	if w.base != nil {
		h.fenced.add(version, m.getTime())
	}
	w.checkPairs()
}

// RecordSaved notes that the call has succeeded with the record of version.
func (w *Write) RecordSaved(version record.Version) {
	// A call that finds its record saved already need not send it.
	if version != w.sent {
		w.RecordSent(version)
	}
	w.hasEnded, w.isSaved = true, true
	w.checkPairs()
	w.monitor.RecordSaved(w.history.key, version)
}

// RecordFailure notes that the call has failed or was cancelled, and whether its error rules out an effect.
func (w *Write) RecordFailure(hasNoEffect bool) {
	w.hasEnded, w.hasNoEffect = true, hasNoEffect
	w.monitor.checkEffect(w.history, w.sent)
}

func (w *Write) checkPairs() {
	for _, other := range w.history.writes {
		if other != w {
			w.checkPair(other)
			other.checkPair(w)
		}
	}
}

func (w *Write) checkPair(other *Write) {
	m, key := w.monitor, w.history.key
	switch areSaved := w.isSaved && other.isSaved; {
	case w.sent.IsRevocation() || other.sent.IsRevocation() || !other.isSaved:
	case w.base != nil && w.base.Compare(other.sent) < 0 && other.sent.Compare(w.sent) < 0:
		m.reportKeyViolation(key, "skipped write: key %.8s has the saved sequence %d between the base %d and the conditional write %d",
			key, other.sent.Sequence, w.base.Sequence, w.sent.Sequence)
	case areSaved && w.base != nil && other.base != nil && *w.base == *other.base:
		m.reportKeyViolation(key, "skipped write: two conditional writes of key %.8s replaced sequence %d", key, w.base.Sequence)
	case areSaved && w.requiresUniqueSequence && other.requiresUniqueSequence && w.sent.Sequence == other.sent.Sequence && w.sent != other.sent:
		m.reportKeyViolation(key, "saved tie: two published records of key %.8s have sequence %d", key, w.sent.Sequence)
	}
}

// checkEffect reports version if a read has returned it, although every call that sent it has ruled out an effect.
func (m *Monitor) checkEffect(h *keyHistory, version record.Version) {
	isRuledOut := slices.ContainsFunc(h.writes, func(w *Write) bool { return w.sent == version && w.hasNoEffect })
	isPossible := slices.ContainsFunc(h.writes, func(w *Write) bool { return w.sent == version && !w.hasNoEffect })
	if h.returned[version] && isRuledOut && !isPossible {
		m.reportKeyViolation(h.key, "denied effect: key %.8s returned sequence %d, whose write reported no effect", h.key, version.Sequence)
	}
}
