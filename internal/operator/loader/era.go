package loader

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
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
	return ring.ResetRange{Prefix: r.prefix, Era: era, KeptEraCount: era - r.era}
}

// hasRequestedEras reports whether the latest reset of r in list has eras that serve the request. An earlier run may have
// signed it with other flags.
func (l *loader) hasRequestedEras(list *ring.ResetList, r plannedRange) bool {
	latest := list.FindLatest(r.prefix)
	index := slices.IndexFunc(list.Resets, func(listed ring.Reset) bool { return listed.Number == latest.Number })
	signed, requested := latest.FindRange(r.prefix), l.buildResetRange(&ring.ResetList{Resets: list.Resets[:index]}, r)
	return signed != nil && signed.Era >= requested.Era
}
