package group

import (
	"bytes"
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// listRecoveryPredecessors returns this configuration and every known one that might serve
// after it: decided successors, the other half of a merge, and earlier recoveries that are not void.
func (s *successorSet) listRecoveryPredecessors() []*view {
	chain := []*view{s.own}
	for _, v := range append(s.listViableSuccessors(), s.promised, s.ordered) {
		if v == nil {
			continue
		}
		chain = append(chain, v)
		for _, predecessor := range v.predecessors {
			// A promise to a void order may have replaced one to an earlier order.
			if !s.isVoid(v) || predecessor.config.Origin == ring.OriginRecovery && predecessor.config.Prefix.Overlaps(s.own.config.Prefix) {
				chain = append(chain, predecessor)
			}
		}
	}
	// The upper half is this group's arbiter and can no longer decide, so it is taken over too. That binds it
	// to the order, so not if that needs promises from another configuration here, which may lack a majority.
	if s.mergeRelease != nil && s.isCurrent(s.mergeRelease) && (len(chain) == 1 || slices.Contains(chain, s.mergeRelease.predecessors[0])) {
		chain = append(chain, s.mergeRelease.predecessors...)
		if s.outdatedOrder != nil {
			chain = append(chain, s.outdatedOrder)
		}
	}
	chain = slices.DeleteFunc(chain, func(v *view) bool { return s.own.config.Supersedes(v.config.Ref) || s.isVoid(v) })
	known := slices.Clone(chain)
	if s.mergeRelease != nil && slices.Contains(chain, s.mergeRelease.predecessors[0]) {
		known = append(known, s.mergeRelease)
	}
	chain = slices.DeleteFunc(chain, func(v *view) bool { return s.isSuperseded(v, known) })
	slices.SortFunc(chain, func(a, b *view) int {
		return cmp.Or(a.config.Compare(b.config.Ref), bytes.Compare(a.hash[:], b.hash[:]))
	})
	chain = slices.Compact(chain)
	if len(chain) > ring.MaxPredecessors && s.promised != nil && s.promised.holdsPredecessorState() {
		chain = slices.DeleteFunc(chain, func(v *view) bool { return s.promised.succeeds(v) && s.isFailedRecovery(v) })
	}
	return chain
}

// isFailedRecovery reports whether v is an ordered successor of this configuration.
func (s *successorSet) isFailedRecovery(v *view) bool {
	return v.config.Origin == ring.OriginRecovery && v.succeeds(s.own)
}

// holdsPredecessorState reports whether the proven recovery v can stand for the earlier orders that it replaces.
// Its proof has stopped them, and enough of its members for a takeover, the local one included, have their records.
func (v *view) holdsPredecessorState() bool {
	return v.proof != nil && (v.member == nil || v.member.state.Has(lifecycle.TookOver)) &&
		v.pool.ListSigners(v.buildReadyClaim()).Count() >= v.order.Threshold(v.config)
}

// representsOmitted reports whether successor relies on the proven recovery v for earlier recoveries that it leaves out.
// Only ready members of v are its sources then. See spec/recovery_chain.pml.
func (v *view) representsOmitted(successor *view) bool {
	if v.config.Origin != ring.OriginRecovery || !successor.sharesPredecessor(v) {
		return false
	}
	if v.proof == nil {
		// The member may have missed the proof. A plan omits recoveries only if it cannot name them all.
		named := successor.config.Predecessors
		omitted := slices.DeleteFunc(slices.Clone(v.config.Predecessors), func(hash ring.Hash) bool { return slices.Contains(named, hash) })
		return len(named)+len(omitted) > ring.MaxPredecessors
	}
	return !v.isComplete() || slices.ContainsFunc(v.predecessors, func(earlier *view) bool {
		return earlier.config.Origin == ring.OriginRecovery && successor.sharesPredecessor(earlier) && !successor.succeeds(earlier)
	})
}

// listViableSuccessors returns the decided successors that may yet serve the range. A merge release never
// does. Nor does a merge that a recovery of the upper half has superseded: the member has left that
// merge for good and has not retired for it, which is all that a promise there would say.
func (s *successorSet) listViableSuccessors() []*view {
	return slices.DeleteFunc(slices.Clone(s.successors), func(v *view) bool {
		isSuperseded := v.config.Origin == ring.OriginMerge && s.own.config.MergePrepared &&
			!s.ownState.Has(lifecycle.Retired) && v.member == nil && s.isDropped(v.config.Ref)
		return v.config.Origin == ring.OriginMergeRelease || isSuperseded
	})
}

// isSuperseded reports whether a proven configuration in known outranks v and does not take over from
// it. Then v never serves again. Its members drop it, so it could not supply promises either.
func (s *successorSet) isSuperseded(v *view, known []*view) bool {
	if v == s.own || s.ownState.Has(lifecycle.Retired) && slices.Contains(s.successors, v) {
		return false
	}
	return slices.ContainsFunc(known, func(later *view) bool {
		return later.proof != nil && later.config.Supersedes(v.config.Ref) && !later.succeeds(v)
	})
}

func (s *successorSet) coversKnownSuccessors(plan *ring.Succession) bool {
	return !slices.ContainsFunc(s.listRecoveryPredecessors(), func(v *view) bool {
		return !slices.Contains(plan.Config.Predecessors, v.hash)
	})
}

// findRepeatablePlan returns the order that the member has promised to, if it lacks promises and no
// other plan could do with fewer. The operator can lower its threshold. A plan that replaced it would
// need the same promises and more, unless the arbiter then drops a strict threshold.
func (s *successorSet) findRepeatablePlan() *ring.Succession {
	if s.promised == nil || s.promised.proof != nil || s.isVoid(s.promised) {
		return nil
	}
	if slices.ContainsFunc(s.promised.predecessors, func(v *view) bool { return v.member != nil && v.member.refusesForOrder(s.promised) }) {
		return nil
	}
	isFirstStrictOrder := len(s.promised.predecessors) == 1 && s.promised.order.Threshold(s.own.config) > s.own.config.Majority()
	if isFirstStrictOrder || !slices.Equal(s.listRecoveryPredecessors(), append(slices.Clone(s.promised.predecessors), s.promised)) {
		return nil
	}
	return &s.promised.describe().Succession
}

// listVoidOrders returns, in ascending order, the orders that the member has found void, and those
// that the signers of its latest orders have.
func (s *successorSet) listVoidOrders() []ring.Hash {
	hashes := slices.Clone(s.voidOrders)
	for _, v := range []*view{s.ordered, s.promised} {
		if v != nil {
			hashes = append(hashes, v.config.VoidOrders()...)
		}
	}
	slices.SortFunc(hashes, func(a, b ring.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}

func (s *successorSet) isVoid(v *view) bool {
	return v.proof == nil && slices.Contains(s.listVoidOrders(), v.hash)
}

// isOrderObsolete reports whether ordered outranks successor and must stay. A lower half has two orderers, its
// arbiter and that of both halves, whose orders can conflict at any rank. The next plan must cover both, or those who have promised to one cannot
// promise to it. So a conflicting one replaces an order that promised still holds.
func (s *successorSet) isOrderObsolete(successor *view) bool {
	if s.promised != nil && s.promised.config.Excludes(successor.hash) {
		return true
	}
	return s.ordered != nil && s.ordered != s.promised && !s.isVoid(s.ordered) && s.ordered.config.Compare(successor.config.Ref) > 0
}

// isOutdatedOrder reports whether successor was to replace a handoff that has completed. The member
// does not promise to it, but others may have, so it counts until the next epoch makes it void.
func (s *successorSet) isOutdatedOrder(successor *view) bool {
	return s.own.isActive() && successor.sharesPredecessor(s.own)
}

// lacksOmittedState reports whether the member has not taken over from the recoveries that successor leaves out. It
// may then lack their records, and the proof that shows its Order to be the latest.
func (s *successorSet) lacksOmittedState(successor *view) bool {
	return !s.ownState.Has(lifecycle.TookOver) && s.own.representsOmitted(successor)
}
