package loader

import (
	"slices"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// markForcedOpen runs onMarked once the network file and the supervisors know that the reset opens a group that its old
// members may not name.
func (t *transfer) markForcedOpen(onMarked func()) {
	if t.outcome == OutcomeNew {
		onMarked()
		return
	}
	if !t.Network.Resets.IsForcedOpen(t.plan.getNumber()) {
		list, err := t.Network.Resets.AppendForcedOpen(t.Network.ID, t.RootKey, t.LoaderKey.ID())
		if err == nil {
			err = t.adoptResets(list)
		}
		if err != nil {
			t.finishWithError(err)
			return
		}
	}
	publish := func(onResult func(error)) { t.fetchSealedProofs(t.prefix, onResult) }
	t.retryStep(StepCommit, t.prefix, publish, func(err error) {
		if err != nil {
			t.finishWithError(err)
			return
		}
		onMarked()
	})
}

// mayHaveForcedOpen reports whether earlier may have opened a group in prefix that the members before it do not name. For
// a reset of this loader, the Workspace shows which groups it has opened.
func (l *loader) mayHaveForcedOpen(known *ring.ResetList, earlier *ring.Reset, prefix keyspace.Prefix) bool {
	if !known.IsForcedOpen(earlier.Number) {
		return false
	}
	for length := range prefix.Length + 1 {
		if earlier.LoaderKey != l.LoaderKey.ID() || l.hasState(formatStateName(openingKind, earlier.Number, prefix.Truncate(length))) {
			return true
		}
	}
	return false
}

// findMissingReset returns the number of an earlier reset whose groups may hold writes that sources lack, or 0. A loading
// group stands only for its own reset.
func (t *transfer) findMissingReset(sources reset.Sources) uint32 {
	for _, earlier := range slices.Backward(t.Network.Resets.GetResets()) {
		var found []keyspace.Prefix
		for _, source := range sources.Groups {
			if number := source.Config.ResetNumber(); number == earlier.Number || number > earlier.Number && !source.Config.IsLoading() {
				found = append(found, source.Config.Prefix)
			}
		}
		isMissing := func(listed ring.ResetRange) bool {
			part := t.restrictToRange(listed.Prefix)
			return t.prefix.Covers(part) && !part.IsCoveredBy(found) && t.mayHaveForcedOpen(t.Network.Resets, &earlier, part)
		}
		if earlier.Number < t.plan.getNumber() && slices.ContainsFunc(earlier.Ranges, isMissing) {
			return earlier.Number
		}
	}
	return 0
}
