package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// successorSet holds the configurations that may follow a member's own. Its methods do no I/O and change nothing. Those in
// recovery_predecessors.go say which of them a recovery must replace.
type successorSet struct {
	own      *view
	ownState *lifecycle.State
	// isCurrent is false for a configuration that a known route supersedes. isDropped is stored.Dropped.Includes.
	isCurrent func(*view) bool
	isDropped func(ring.Ref) bool

	// successors are decided, and durable.
	successors []*view
	// ordered is the newest known recovery of own, or one that conflicts with promised, to which the member has promised.
	// Both are durable.
	ordered, promised *view
	// voidOrders are the ordered successors for which the member has seen that they can never be proven.
	voidOrders []ring.Hash

	// In a lower half, mergeRelease is the last decision of the upper half. outdatedOrder is a recovery of the upper half
	// that was ordered too late to be proven. The arbiter recovers both halves only with a plan that replaces it.
	mergeRelease, outdatedOrder *view
}

// listRelatedViews returns the other configurations that the member waits for or acts on.
func (s *successorSet) listRelatedViews() []*view {
	related := append(slices.Clone(s.successors), s.promised, s.ordered, s.mergeRelease, s.outdatedOrder)
	return slices.Compact(slices.DeleteFunc(related, func(v *view) bool { return v == nil }))
}

// listServedViews returns the configurations for which the member is a source.
func (s *successorSet) listServedViews() []*view {
	if s.promised != nil {
		return []*view{s.promised}
	}
	return slices.Clone(s.successors)
}

// listReplacements returns the proven configurations that take the range over from this member.
func (s *successorSet) listReplacements() []*view {
	if s.promised != nil && s.promised.proof != nil {
		return []*view{s.promised}
	}
	return slices.DeleteFunc(slices.Clone(s.successors), func(v *view) bool { return v.config.Origin == ring.OriginMergeRelease })
}

// areAllReplacements reports whether the member has replacements and each satisfies condition.
func (s *successorSet) areAllReplacements(condition func(*view) bool) bool {
	if len(s.successors) == 0 && s.promised == nil {
		return false
	}
	replacements := s.listReplacements()
	return len(replacements) > 0 && !slices.ContainsFunc(replacements, func(v *view) bool { return !condition(v) })
}

// isReplaced reports whether the successors are active.
func (s *successorSet) isReplaced() bool { return s.areAllReplacements((*view).isActive) }

// awaitsMerge reports whether the group has released its range and knows no merged successor yet.
func (s *successorSet) awaitsMerge() bool {
	return len(s.successors) == 1 && s.successors[0].config.Origin == ring.OriginMergeRelease
}

// isMergeReleaseConfirmed reports whether too few members are left to request a recovery of the upper half
// alone before the merge is overdue. After one, the merged configuration would never find its sources.
func (s *successorSet) isMergeReleaseConfirmed() bool {
	upper := s.mergeRelease.predecessors[0]
	return upper.pool.ListSigners(buildMergeReleaseClaim(s.mergeRelease)).Count() >= upper.config.Quorum()
}

// listUnprovenRecoveries returns the ordered successors that still lack promises. There are two
// if the member could not promise to the latest order.
func (s *successorSet) listUnprovenRecoveries() []*view {
	return slices.Compact(slices.DeleteFunc([]*view{s.promised, s.ordered}, func(v *view) bool { return v == nil || v.proof != nil }))
}
