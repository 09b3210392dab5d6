package loader

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// buildResetRange returns r with its eras, for the reset that follows those of known. Whether a range loses writes shows
// only after the signature, so each reset that permits a rollback begins an era. spec/rollback.pml is the model.
func (l *loader) buildResetRange(known *ring.ResetList, r plannedRange) ring.ResetRange {
	era := max(r.era, known.GetEra(r.prefix))
	if l.AcceptRollback && !r.isNewEra && slices.ContainsFunc(l.Prefixes, r.prefix.Overlaps) {
		// Only ranges of one era merge, so all ranges of the reset get the same one.
		era = max(era, known.GetEra(keyspace.Prefix{}))
		for _, archived := range l.listArchivedRanges(r.prefix) {
			era = max(era, archived.Era)
		}
		era++
	}
	minEra := r.era
	if restored, found := l.findRestoredEra(known, r); found {
		minEra = min(minEra, restored)
	}
	return ring.ResetRange{Prefix: r.prefix, Era: era, KeptEraCount: era - minEra}
}

// hasRequestedEras reports whether the latest reset of r in list has eras that serve the request. An earlier run may have
// signed it with other flags.
func (l *loader) hasRequestedEras(list *ring.ResetList, r plannedRange) bool {
	latest := list.FindLatest(r.prefix)
	index := slices.IndexFunc(list.Resets, func(listed ring.Reset) bool { return listed.Number == latest.Number })
	signed, requested := latest.FindRange(r.prefix), l.buildResetRange(&ring.ResetList{Resets: list.Resets[:index]}, r)
	if signed == nil || signed.Era < requested.Era {
		return false
	}
	// Without the archive, a group that has undone a discard would report the discarded keys as absent.
	if signed.GetEras().Min < r.era {
		return l.UndoDiscard
	}
	return requested.GetEras().Min == r.era
}

// isDiscardUndone reports whether the list of resets has a discard that began minEra, and a later reset that has undone it.
func (t *transfer) isDiscardUndone(minEra uint16) bool {
	return minEra > t.era && minEra <= t.Network.Resets.GetLastDiscardEra(t.prefix)
}

// findRestoredEra returns the first valid era of r once its latest discard is undone: the one that r had when the newest
// discarded record in the archive was written. So a repetition undoes no earlier discard. It finds none unless the
// operator has asked for it, and the archive has the whole range and such a record.
func (l *loader) findRestoredEra(known *ring.ResetList, r plannedRange) (minEra uint16, found bool) {
	if !l.UndoDiscard || !l.isNamed(r.prefix) {
		return 0, false
	}
	var archived []keyspace.Prefix
	for _, supplied := range l.listArchivedRanges(r.prefix) {
		archived = append(archived, supplied.Prefix)
	}
	discardEra := max(r.era, known.GetLastDiscardEra(r.prefix))
	if discardEra == 0 || !r.prefix.IsCoveredBy(archived) {
		return 0, false
	}
	era, found := l.findNewestArchivedEra(r.prefix, discardEra)
	return known.FindMinEraDuring(r.prefix, era), found
}

// findNewestArchivedEra returns the latest era before limit in which the archive has a record of prefix that is not final.
func (l *loader) findNewestArchivedEra(prefix keyspace.Prefix, limit uint16) (era uint16, found bool) {
	for cursor := l.Archive.NewCursor(prefix); !found || era+1 < limit; {
		block, err := cursor.ReadBlock()
		if err != nil {
			break
		}
		for _, r := range block {
			if r.Role == record.RoleRecord && !r.IsFinal() && r.Era() < limit {
				era, found = max(era, r.Era()), true
			}
		}
	}
	return era, found
}

// checkUndo refuses the first round of a request to undo a discard that would restore nothing.
func (l *loader) checkUndo(known *ring.ResetList, ranges []plannedRange) error {
	if !l.UndoDiscard || l.roundCount > 0 || slices.ContainsFunc(ranges, func(r plannedRange) bool {
		_, found := l.findRestoredEra(known, r)
		return found
	}) {
		return nil
	}
	return fmt.Errorf("%w for --undo-discard: name whole groups that were discarded, and pass an --archive that has "+
		"all of them, with records from before the discard", ErrNotPermitted)
}
