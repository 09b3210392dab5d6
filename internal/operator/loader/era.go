package loader

import "pollen.example/pollen/internal/format/ring"

// buildResetRange returns r with its eras, for the reset that follows those of known.
func (l *loader) buildResetRange(known *ring.ResetList, r plannedRange) ring.ResetRange {
	era := max(r.era, known.GetEra(r.prefix))
	return ring.ResetRange{Prefix: r.prefix, Era: era, KeptEraCount: era - r.era}
}
