package group

import (
	"bytes"
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/planner"
)

// listRecoveryPredecessors returns this configuration and every known one that might serve
// after it: decided successors, the other half of a merge, and earlier recoveries that are not void.
func (m *membership) listRecoveryPredecessors() []*view {
	chain := []*view{m.view}
	for _, v := range append(m.listViableSuccessors(), m.promised, m.ordered) {
		if v == nil {
			continue
		}
		chain = append(chain, v)
		for _, predecessor := range v.predecessors {
			// A promise to a void order may have replaced one to an earlier order.
			if !m.isVoid(v) || predecessor.config.Origin == ring.OriginRecovery && predecessor.config.Prefix.Overlaps(m.config.Prefix) {
				chain = append(chain, predecessor)
			}
		}
	}
	// The upper half is this group's arbiter and can no longer decide, so it is taken over too. That binds it
	// to the order, so not if that needs promises from another configuration here, which may lack a majority.
	if m.mergeRelease != nil && m.isMergeReleaseCurrent(m.mergeRelease) && (len(chain) == 1 || slices.Contains(chain, m.mergeRelease.predecessors[0])) {
		chain = append(chain, m.mergeRelease.predecessors...)
		if m.outdatedOrder != nil {
			chain = append(chain, m.outdatedOrder)
		}
	}
	chain = slices.DeleteFunc(chain, func(v *view) bool { return m.config.Supersedes(v.config.Ref) || m.isVoid(v) })
	known := slices.Clone(chain)
	if m.mergeRelease != nil && slices.Contains(chain, m.mergeRelease.predecessors[0]) {
		known = append(known, m.mergeRelease)
	}
	chain = slices.DeleteFunc(chain, func(v *view) bool { return m.isSuperseded(v, known) })
	slices.SortFunc(chain, func(a, b *view) int {
		return cmp.Or(a.config.Compare(b.config.Ref), bytes.Compare(a.hash[:], b.hash[:]))
	})
	chain = slices.Compact(chain)
	if len(chain) > ring.MaxPredecessors && m.promised != nil && m.promised.holdsPredecessorState() {
		chain = slices.DeleteFunc(chain, func(v *view) bool { return m.promised.succeeds(v) && m.isFailedRecovery(v) })
	}
	return chain
}

// isFailedRecovery reports whether v is an ordered successor of this configuration.
func (m *membership) isFailedRecovery(v *view) bool {
	return v.config.Origin == ring.OriginRecovery && v.succeeds(m.view)
}

// holdsPredecessorState reports whether the proven recovery v can stand for the earlier orders that it replaces.
// Its proof has stopped them, and enough of its members for a takeover, the local one included, have their records.
func (v *view) holdsPredecessorState() bool {
	return v.proof != nil && (v.member == nil || v.member.state.Has(lifecycle.TookOver)) &&
		v.pool.ListSigners(v.buildReadyClaim()).Count() >= v.order.Threshold(v.config)
}

// lacksOmittedState reports whether the member has not taken over from the recoveries that successor leaves out. It
// may then lack their records, and the proof that shows its Order to be the latest.
func (m *membership) lacksOmittedState(successor *view) bool {
	return !m.state.Has(lifecycle.TookOver) && m.representsOmitted(successor)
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
func (m *membership) listViableSuccessors() []*view {
	return slices.DeleteFunc(slices.Clone(m.successors), func(v *view) bool {
		isSuperseded := v.config.Origin == ring.OriginMerge && m.config.MergePrepared &&
			!m.state.Has(lifecycle.Retired) && v.member == nil && m.manager.dropped.Includes(v.config.Ref)
		return v.config.Origin == ring.OriginMergeRelease || isSuperseded
	})
}

// isSuperseded reports whether a proven configuration in known outranks v and does not take over from
// it. Then v never serves again. Its members drop it, so it could not supply promises either.
func (m *membership) isSuperseded(v *view, known []*view) bool {
	if v == m.view || m.state.Has(lifecycle.Retired) && slices.Contains(m.successors, v) {
		return false
	}
	return slices.ContainsFunc(known, func(later *view) bool {
		return later.proof != nil && later.config.Supersedes(v.config.Ref) && !later.succeeds(v)
	})
}

func (m *membership) coversKnownSuccessors(plan *ring.Succession) bool {
	return !slices.ContainsFunc(m.listRecoveryPredecessors(), func(v *view) bool {
		return !slices.Contains(plan.Config.Predecessors, v.hash)
	})
}

// findRepeatablePlan returns the order that the member has promised to, if it lacks promises and no
// other plan could do with fewer. The operator can lower its threshold. A plan that replaced it would
// need the same promises and more, unless the arbiter then drops a strict threshold.
func (m *membership) findRepeatablePlan() *ring.Succession {
	if m.promised == nil || m.promised.proof != nil || m.isVoid(m.promised) {
		return nil
	}
	if slices.ContainsFunc(m.promised.predecessors, func(v *view) bool { return v.member != nil && v.member.refusesForOrder(m.promised) }) {
		return nil
	}
	isFirstStrictOrder := len(m.promised.predecessors) == 1 && m.promised.order.Threshold(m.config) > m.config.Majority()
	if isFirstStrictOrder || !slices.Equal(m.listRecoveryPredecessors(), append(slices.Clone(m.promised.predecessors), m.promised)) {
		return nil
	}
	return &m.promised.describe().Succession
}

// buildRecoveryPlan returns the plan that the member may sign, or nil.
func (m *membership) buildRecoveryPlan() *ring.Succession {
	if plan := m.findRepeatablePlan(); plan != nil {
		return plan
	}
	chain := m.listRecoveryPredecessors()
	// A plan that replaces a decided merge must also replace its other half.
	isIncomplete := func(v *view) bool {
		return v.config.Origin == ring.OriginMerge && slices.Contains(m.successors, v) && !v.isComplete()
	}
	if slices.ContainsFunc(chain, isIncomplete) {
		return nil
	}
	history := planner.History{
		Predecessors: describePredecessors(chain), Successors: listConfigs(m.successors), VoidOrders: m.listVoidOrders(),
	}
	for _, v := range []*view{m.promised, m.ordered} {
		if v != nil {
			history.Successors = append(history.Successors, v.config)
		}
	}
	if m.ordered != nil && !m.isVoid(m.ordered) && !slices.Contains(chain, m.ordered) {
		history.VoidOrders = append(history.VoidOrders, m.ordered.hash)
	}
	return m.newPlanner().BuildRecoveryPlan(history)
}

func describePredecessors(views []*view) (predecessors []planner.Predecessor) {
	for _, v := range views {
		predecessors = append(predecessors, planner.Predecessor{Config: v.config, IsProven: v.proof != nil, LatestOrder: v.findLatestOrder()})
	}
	return predecessors
}

// inheritRecoveryPlans keeps the plans that were requested during the handoff. The arbiter may
// have ordered one, and then accepts a recovery of this epoch only if it covers that one.
func (m *membership) inheritRecoveryPlans() {
	for _, predecessor := range m.predecessors {
		if predecessor.member == nil {
			continue
		}
		for _, plan := range predecessor.member.recoveryPlans {
			if plan.IsRequested && slices.Contains(plan.Config.Predecessors, m.hash) {
				m.recoveryPlans.Add(plan)
			}
		}
	}
}
