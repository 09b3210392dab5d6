package loader

import (
	"slices"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// classifySources returns the supply of the worst group in sources.
func (t *transfer) classifySources(sources reset.Sources, getMembers func(reset.Source) ring.Slots) supply {
	var supplies []supply
	hasRecords, hasIntactGroup := false, false
	for _, source := range sources.Groups {
		s := classifyGroup(source.Config, getMembers(source).Count(), t.era)
		supplies, hasRecords = append(supplies, s), hasRecords || s.level > levelNone
		hasIntactGroup = hasIntactGroup || s.level >= levelMinPromises && !source.IsOutdated && !source.Config.IsLoading()
	}
	if missingReset := t.findMissingReset(sources); missingReset != 0 || !sources.IsComplete {
		supplies = append(supplies, supply{missingReset: missingReset})
	}
	worst := findWorstSupply(supplies...)
	if hasRecords {
		worst.level = max(worst.level, levelFew)
	}
	worst.hasIntactGroup = hasIntactGroup
	return worst
}

// listGroupBoundaries returns the narrower groups in the range, so that each gets its own outcome: the newest known ones,
// and those that are intact while a wider one is not.
func (t *transfer) listGroupBoundaries() (boundaries []keyspace.Prefix) {
	for _, part := range t.plan.partitionByNewest(t.prefix) {
		boundaries = append(boundaries, part.Prefix)
	}
	if t.classifySources(t.sources, getSealed).level < levelMinPromises {
		for _, source := range t.sources.Groups {
			if !source.IsOutdated && source.Sealed.Count() >= source.Config.MinPromises() {
				boundaries = append(boundaries, source.Config.Prefix)
			}
		}
	}
	return slices.DeleteFunc(boundaries, func(boundary keyspace.Prefix) bool { return boundary.Covers(t.prefix) })
}

func getSealed(source reset.Source) ring.Slots { return source.Sealed }

// listRequiredRanges returns what the reset lacks: the neighbours to which a source binds the range, in their own eras,
// and the later era of a source.
func (t *transfer) listRequiredRanges() (required []plannedRange) {
	var covered []keyspace.Prefix
	for _, own := range t.Network.Resets.GetResets() {
		// An earlier round that has replaced the sources has also given the neighbours their groups.
		if own.LoaderKey == t.LoaderKey.ID() && own.Covers(t.prefix) {
			for _, listed := range own.Ranges {
				covered = append(covered, listed.Prefix)
			}
		}
	}
	if !t.sources.RequiredPrefix.IsCoveredBy(covered) {
		required = append(required, plannedRange{prefix: t.sources.RequiredPrefix})
	}
	archivedEra, isArchived := t.findArchivedEra(t.plannedRange)
	for _, source := range t.sources.Groups {
		era := source.Config.GetMinEra()
		// A group from before the undoing of its discard lacks the restored records, so it needs an archive that has them.
		hasRestoredRecords := t.isDiscardUndone(era) && t.AcceptRollback && isArchived && archivedEra == t.era
		if era > t.era && !source.IsOutdated && !hasRestoredRecords {
			required = append(required, plannedRange{prefix: t.restrictToRange(source.Config.Prefix), era: era})
		}
	}
	return required
}

// restrictToRange returns the part of the overlapping prefix that lies in the range.
func (t *transfer) restrictToRange(prefix keyspace.Prefix) keyspace.Prefix {
	if prefix.Covers(t.prefix) {
		return t.prefix
	}
	return prefix
}
