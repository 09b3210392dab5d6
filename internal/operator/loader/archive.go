package loader

import (
	"crypto/sha256"
	"slices"

	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

// listArchivedRanges returns the ranges of the archive that overlap prefix, and that anyone has supplied.
func (l *loader) listArchivedRanges(prefix keyspace.Prefix) []archive.Range {
	if l.Archive == nil {
		return nil
	}
	return slices.DeleteFunc(
		l.Archive.ListRanges(prefix),
		func(archived archive.Range) bool { return !archived.IsSupplied() },
	)
}

// findArchivedEra reports whether the archive has all of r in one era, which is r.era or a later one that the list of
// resets lacks. Only a group shows such an era: a range without one has the highest era of any of its records.
func (l *loader) findArchivedEra(r plannedRange) (era uint16, isArchived bool) {
	ranges, era := l.listArchivedRanges(r.prefix), r.era
	for _, archived := range ranges {
		if archived.GroupSize > 0 && archived.Prefix.Covers(r.prefix) {
			era = max(era, archived.GetMinEra())
		}
	}
	var prefixes []keyspace.Prefix
	for _, archived := range ranges {
		hasEra := archived.GetMinEra() <= era && era <= archived.Era
		if archived.GroupSize == 0 {
			hasEra = era <= archived.Era && (r.prefix.Covers(archived.Prefix) || l.hasArchivedRecord(r))
		}
		if hasEra {
			prefixes = append(prefixes, archived.Prefix)
		}
	}
	return era, r.prefix.IsCoveredBy(prefixes)
}

// hasArchivedRecord reports whether the archive has a record of r from r.era or later.
func (l *loader) hasArchivedRecord(r plannedRange) bool {
	for cursor := l.Archive.NewCursor(r.prefix); ; {
		block, err := cursor.ReadBlock()
		if err != nil {
			return false
		}
		if slices.ContainsFunc(block, func(archived *record.Record) bool { return archived.Era() >= r.era }) {
			return true
		}
	}
}

// findArchivedGroupSize returns the size of the largest archived group of the range, or 0.
func (t *transfer) findArchivedGroupSize() (size int) {
	for _, archived := range t.listArchivedRanges(t.prefix) {
		size = max(size, int(archived.GroupSize))
	}
	return size
}

// hashArchive identifies the archive of the request by its manifest, or returns nil if there is none.
func (l *loader) hashArchive() []byte {
	if l.Archive == nil {
		return nil
	}
	hash := sha256.Sum256(wire.Encode(&l.Archive.Manifest))
	return hash[:]
}

// buildArchiveStateName returns the name under which the Workspace has hashArchive for the reset of the plan.
func (l *loader) buildArchiveStateName() string {
	return formatStateName("archive", l.plan.getNumber(), keyspace.Prefix{})
}
