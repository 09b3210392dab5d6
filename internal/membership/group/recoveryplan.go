package group

import (
	"bytes"
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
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
	if m.yielded != nil && m.isMergeReleaseCurrent(m.yielded) && (len(chain) == 1 || slices.Contains(chain, m.yielded.predecessors[0])) {
		chain = append(chain, m.yielded.predecessors...)
		if m.outdatedOrder != nil {
			chain = append(chain, m.outdatedOrder)
		}
	}
	chain = slices.DeleteFunc(chain, func(v *view) bool { return m.config.Supersedes(v.config.Ref) || m.isVoid(v) })
	known := slices.Clone(chain)
	if m.yielded != nil && slices.Contains(chain, m.yielded.predecessors[0]) {
		known = append(known, m.yielded)
	}
	chain = slices.DeleteFunc(chain, func(v *view) bool { return m.isOverruled(v, known) })
	slices.SortFunc(chain, func(a, b *view) int {
		return cmp.Or(a.config.Compare(b.config.Ref), bytes.Compare(a.hash[:], b.hash[:]))
	})
	if chain = slices.Compact(chain); len(chain) > ring.MaxPredecessors && m.promised != nil && m.promised.holdsPredecessorState() {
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
	return !m.state.Has(lifecycle.TookOver) && m.standsForOmitted(successor)
}

// standsForOmitted reports whether successor relies on the proven recovery v for earlier recoveries that it leaves out.
// Only ready members of v are its sources then. See spec/recovery_chain.pml.
func (v *view) standsForOmitted(successor *view) bool {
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

// listViableSuccessors returns the decided successors that may yet serve the range. A yield never
// does. Nor does a merge that a recovery of the upper half has superseded: the member has left that
// merge for good and has not retired for it, which is all that a promise there would say.
func (m *membership) listViableSuccessors() []*view {
	return slices.DeleteFunc(slices.Clone(m.successors), func(v *view) bool {
		isSuperseded := v.config.Origin == ring.OriginMerge && m.config.MergePrepared &&
			!m.state.Has(lifecycle.Retired) && v.member == nil && m.manager.isDropped(v.config.Ref)
		return v.config.Origin == ring.OriginMergeRelease || isSuperseded
	})
}

// isOverruled reports whether a proven configuration in known outranks v and does not take over from
// it. Then v never serves again. Its members drop it, so it could not supply promises either.
func (m *membership) isOverruled(v *view, known []*view) bool {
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

// buildRecoveryPlan derives the successor from the reports, so that the survivors converge on
// one. It returns nil if the member must not sign it.
//
// Every later recovery needs a majority of an ordered successor too (spec/ordered_successor.pml). So the
// plan keeps every member that is not vacant, and has a majority for as long as those are one.
func (m *membership) buildRecoveryPlan() *ring.Succession {
	if plan := m.findRepeatablePlan(); plan != nil {
		return plan
	}
	next, maySign := m.draftRecovery()
	chain, voidOrders := m.listRecoveryPredecessors(), m.listVoidOrders()
	if m.ordered != nil && !m.isVoid(m.ordered) && !slices.Contains(chain, m.ordered) {
		voidOrders = append(voidOrders, m.ordered.hash)
	}
	// A plan that replaces a decided merge must also replace its other half.
	isIncomplete := func(v *view) bool {
		return v.config.Origin == ring.OriginMerge && slices.Contains(m.successors, v) && !v.isComplete()
	}
	if !maySign || max(len(chain), len(voidOrders)) > ring.MaxPredecessors || slices.ContainsFunc(chain, isIncomplete) {
		return nil
	}
	next.Origin, next.Predecessors = ring.OriginRecovery, nil
	for _, v := range chain {
		next.Predecessors = append(next.Predecessors, v.hash)
		next.ListNumber = max(next.ListNumber, v.config.ListNumber)
		next.SetLoading(next.IsLoading() && v.config.IsLoading())
		if v.config.Prefix.Covers(next.Prefix) {
			next.Prefix, next.MergePrepared, next.SplitEpochs = v.config.Prefix, v.config.MergePrepared, v.config.SplitEpochs
		}
	}
	// The plan also outranks the merges and orders that it leaves out.
	for _, v := range slices.Concat(chain, m.successors, []*view{m.promised, m.ordered}) {
		if v != nil {
			next.Generation, next.Epoch = max(next.Generation, v.config.ReservedGeneration()+1), max(next.Epoch, v.config.Epoch+1)
		}
	}
	next.SetReservedGeneration(0)
	next.SetVoidOrders(voidOrders)
	if slices.ContainsFunc(chain, func(v *view) bool { return !next.Prefix.Covers(v.config.Prefix) }) {
		widenToParent(next)
	}
	next.Order = findSource(chain, func(v *view) bool { return v.config.Prefix.Contains(next.Prefix.FirstKey()) }).findLatestOrder()
	next.InheritOrderer(findSource(chain, func(v *view) bool { return v.config.Prefix.NextKey() == next.Prefix.NextKey() }).config)
	return &ring.Succession{Config: next, Predecessors: listConfigs(chain)}
}

// draftRecovery returns a successor with the members of a recovery, and whether the member may sign it. Every later recovery
// needs a majority of that successor too. So a quorum of it must run, and each signer keeps its slot or has a running replacement.
func (m *membership) draftRecovery() (next *ring.Config, maySign bool) {
	proposal, failed := m.buildMemberProposal(), m.listFailedSlots()
	filled := m.assignRecoverySlots(proposal)
	lacksSigners := filled.next.Size() < m.config.Size() && m.config.Size()-proposal.Vacant.Count() < m.config.Majority()
	if failed.Count() > m.config.FaultLimit() && (lacksSigners || filled.unfilled.Count() > filled.next.FaultLimit()) {
		// Members that resign serve until they are replaced, and the recovery cannot do without them.
		proposal.Vacant = failed
		filled = m.assignRecoverySlots(proposal)
	}
	isReplaced := m.countAnswered(filled.findReplacement(m.slot)) > 0
	runningCount := m.config.Size() - (proposal.Vacant | m.detector.ListSuspects(m.config)).Count() + m.countAnswered(filled.chosen)
	return filled.next, !failed.Has(m.slot) && (filled.next.FindSlot(m.key.ID()) >= 0 || isReplaced) && runningCount >= filled.next.Quorum()
}

// assignRecoverySlots fills all vacant slots, and shrinks the group if it may and would have no quorum otherwise.
func (m *membership) assignRecoverySlots(proposal *message.Proposal) *assignment {
	list := m.findList()
	filled := fillVacancies(m.config, list, proposal, ring.MaxGroupSize)
	// A successor that has reached the minimum size may have served already.
	largest := slices.MaxFunc(append(m.listRecoveryPredecessors(), m.view), func(a, b *view) int {
		return a.config.Size() - b.config.Size()
	}).config
	minSize := m.network.GetMinSuccessorSize(largest)
	if list != nil && minSize > m.config.Size() {
		filled.grow(m.config)
	}
	for _, member := range largest.Members {
		// Without candidates, the slots stay with their members, whether those run or not.
		if filled.next.Size() < minSize && filled.next.FindSlot(member.ID) < 0 {
			filled.next.Members = append(filled.next.Members, member)
		}
	}
	// A single group need not wait for a list that lets it shrink.
	mayShrink := m.config.Prefix.Length == 0 || list != nil && int(list.Size) < m.config.Size()
	if mayShrink && filled.unfilled.Count() > m.config.FaultLimit() {
		survivorCount := m.config.Size() - proposal.Vacant.Count()
		filled.removeUnfilled(max(minSize, m.config.MinRecoverySize(survivorCount)))
	}
	return filled
}

// findSource returns the newest configuration in chain, which is in ascending order, for which holdsKey is true. A
// recovery inherits its Order and its Orderer from such a one. An unproven recovery has only copied those, possibly
// before a lower configuration in chain decided others, so it comes last. Without any, the configuration is empty.
func findSource(chain []*view, holdsKey func(*view) bool) *view {
	source, copied := (*view)(nil), &view{config: new(ring.Config)}
	for _, v := range chain {
		switch {
		case !holdsKey(v):
		case v.config.Origin == ring.OriginRecovery && v.proof == nil:
			copied = v
		default:
			source = v
		}
	}
	return cmp.Or(source, copied)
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
