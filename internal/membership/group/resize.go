package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/storage/retention"
)

// resizing is a member's knowledge of its sibling during a merge.
//
// A merge takes three decisions. The lower half copies the upper one and commits to absorb it.
// The upper half sees that commitment and yields. Once a quorum has confirmed that, the lower
// half decides the merged configuration, a handoff with two predecessors.
//
// The merge takes the higher generation of the two. The other half first reserves that generation,
// so that a recovery of either half alone outranks the merge. See spec/merge_generation.pml.
type resizing struct {
	// sibling is the newest known configuration of the other half.
	sibling *ring.Config
	// yielded is the last decision of the upper half, held by the lower half.
	yielded          *view
	siblingCheckedAt time.Duration
	// An upper half asked at siblingProbedAt whether the lower half serves, and it last did at siblingServedAt.
	siblingProbedAt, siblingServedAt time.Duration
}

// isOrdered reports whether the current list orders resize for exactly this group, which is not loading.
func (m *membership) isOrdered(resize ring.Resize) bool {
	list := m.findList()
	return list != nil && list.Prefix == m.config.Prefix && list.Resize == resize && !m.config.IsLoading()
}

// isSibling reports whether config is the other half of the split that created this group.
func (m *membership) isSibling(config *ring.Config) bool {
	return config.Prefix == m.config.Prefix.Sibling() && config.Era == m.config.Era && !config.IsLoading() &&
		slices.Equal(config.SplitEpochs, m.config.SplitEpochs) && !m.network.Resets.IsReplaced(config.Ref)
}

// awaitsMerge reports whether the group has yielded and knows no merged successor yet.
func (m *membership) awaitsMerge() bool {
	return len(m.successors) == 1 && m.successors[0].config.Origin == ring.OriginMergeRelease
}

// prepareMerge follows the sibling while a merge is ordered or in progress.
func (m *membership) prepareMerge() {
	prefix := m.config.Prefix
	isPreparing := len(m.successors) == 0 && (m.config.MergePrepared || m.isOrdered(ring.ResizeMerge))
	if prefix.Length == 0 || !isPreparing && !m.awaitsMerge() {
		return
	}
	siblingKey := prefix.Sibling().FirstKey()
	if m.tryStartInterval(&m.siblingCheckedAt, m.timing.repair) {
		m.router.Resolve(siblingKey, true, func(*ring.Proof, error) { m.scheduleTick(m.timing.debounce) })
	}
	proof := m.router.Find(siblingKey)
	if m.sibling = nil; proof == nil || !m.isSibling(proof.Config()) {
		return
	}
	m.sibling = proof.Config()
	if m.yielded != nil && !m.isMergeReleaseCurrent(m.yielded) {
		m.yielded = nil
	}
	switch {
	case m.awaitsMerge():
		m.notifyOne(m.sibling, m.sibling.AllSlots(), m.successors[0])
	case !prefix.IsUpperHalf():
		if l := m.manager.findLearner(m.manager.internView(m.sibling)); l != nil {
			l.renew()
		}
	case m.sibling.MergePrepared && m.tryStartInterval(&m.siblingProbedAt, m.timing.tick):
		retention.CheckServing(m.transport, m.sibling, func() {
			m.siblingServedAt = m.env.Now()
			m.scheduleTick(0)
		})
	}
}

// isMergeReleaseCurrent is false for a yield that colluders hid until the upper half had been recovered.
func (m *membership) isMergeReleaseCurrent(yield *view) bool {
	route := m.router.Find(yield.config.Prefix.FirstKey())
	return route == nil || !route.Config().Supersedes(yield.config.Ref)
}

func buildMergeReleaseClaim(yield *view) ring.Claim {
	return ring.Claim{Kind: ring.ClaimMergeRelease, Subject: yield.hash}
}

// confirmMergeRelease tells the lower half that the member does not support a recovery of the upper half
// alone. It has signed none, and signs one only if the merge is overdue.
func (m *membership) confirmMergeRelease() {
	if m.awaitsMerge() && m.state.Has(lifecycle.CaughtUp) && m.ordered == nil && len(m.recoveryPlans) == 0 {
		m.publish(buildMergeReleaseClaim(m.successors[0]))
	}
}

// isMergeReleaseConfirmed reports whether too few members are left to request a recovery of the upper half
// alone before the merge is overdue. After one, the merged configuration would never find its sources.
func (m *membership) isMergeReleaseConfirmed() bool {
	upper := m.yielded.predecessors[0]
	return upper.pool.ListSigners(buildMergeReleaseClaim(m.yielded)).Count() >= upper.config.Quorum()
}

// acceptMergeRelease keeps v if it is the decision that this group waits for.
func (m *membership) acceptMergeRelease(v *view) {
	isMergeRelease := v.config.Origin == ring.OriginMergeRelease && v.isComplete() && len(v.predecessors) == 1
	// The commitment may be in a successor whose handoff has stalled.
	isMergePrepared := m.config.MergePrepared || slices.ContainsFunc(m.successors, func(successor *view) bool { return successor.config.MergePrepared })
	if isMergeRelease && m.yielded != v && isMergePrepared && m.isSibling(v.config) && m.isMergeReleaseCurrent(v) {
		m.yielded = v
		m.scheduleTick(m.timing.debounce)
	}
}

// getSiblingGeneration returns the highest known generation of the other half.
func (m *membership) getSiblingGeneration() (generation uint64) {
	if m.sibling != nil {
		generation = m.sibling.Generation
	}
	if m.yielded != nil {
		generation = max(generation, m.yielded.config.Generation)
	}
	return generation
}

// canMerge reports whether the release is confirmed, and this half has not been recovered beyond the
// generation that the upper half reserved.
func (m *membership) canMerge() bool {
	return m.isMergeReleaseConfirmed() && m.config.Generation <= m.yielded.config.ReservedGeneration()
}

func (m *membership) allowsResize(transition message.Transition) bool {
	prefix := m.config.Prefix
	isMergeable := !m.config.MergePrepared && m.sibling != nil && m.isOrdered(ring.ResizeMerge)
	// The range may pass to the members of the sibling. One that is large enough stays so.
	isMergeable = isMergeable && m.sibling.Size() >= m.getMinSuccessorSize()
	lacksReservation := m.getSiblingGeneration() > m.config.ReservedGeneration()
	switch transition {
	case message.TransitionSplit:
		return !m.config.MergePrepared && prefix.Length < ring.MaxDepth && m.isOrdered(ring.ResizeSplit)
	case message.TransitionAbsorb:
		if m.config.MergePrepared || prefix.IsUpperHalf() {
			return lacksReservation && (m.config.MergePrepared || isMergeable)
		}
		return isMergeable && m.manager.holdsCopy(prefix.Sibling())
	case message.TransitionMergeRelease:
		// An arbiter does not yield while a recovery that it ordered for the sibling is open.
		isOrderOpen := isMergeable && m.config.Order != nil && m.config.Order.Newest.Prefix.Overlaps(m.sibling.Prefix) &&
			m.sibling.Compare(m.config.Order.Newest) <= 0
		// After a plan or an order for its own range, even one that came too late, a group could not confirm a
		// yield, and the arbiter would refuse to recover both halves. It yields in a later epoch.
		// A locked yield may be decided elsewhere, so it stays due.
		hasPlanned := len(m.recoveryPlans) > 0 && m.agreement.GetState().Lock == nil
		isSiblingServing := env.IsRecent(m.siblingServedAt, m.env.Now(), m.timing.repair)
		return isMergeable && m.sibling.MergePrepared && isSiblingServing && !lacksReservation && !isOrderOpen && m.ordered == nil && !hasPlanned
	case message.TransitionMerge:
		return m.yielded != nil && !lacksReservation
	default:
		return false
	}
}

// widenToParent makes the draft of a lower half hold both halves.
func widenToParent(draft *ring.Config) {
	draft.Prefix, draft.MergePrepared = draft.Prefix.Parent(), false
	draft.SplitEpochs = draft.SplitEpochs[:max(0, len(draft.SplitEpochs)-1)]
}

func (m *membership) deriveResize(transition message.Transition) *ring.Config {
	// If the halves cannot merge, the agreement stalls, and the arbiter chooses between the recoveries.
	if !m.allowsResize(transition) || transition == message.TransitionMerge && !m.canMerge() {
		return nil
	}
	next := draftSuccessor(m.config)
	switch transition {
	case message.TransitionSplit:
		next.Origin, next.Prefix = ring.OriginSplit, next.Prefix.Extend(0, 1)
		next.SplitEpochs = append(slices.Clip(next.SplitEpochs), next.GetSplitEpoch())
	case message.TransitionAbsorb:
		next.MergePrepared = !next.Prefix.IsUpperHalf()
		next.SetReservedGeneration(max(next.ReservedGeneration(), m.getSiblingGeneration()))
	case message.TransitionMergeRelease:
		next.Origin = ring.OriginMergeRelease
	default:
		upper := m.yielded.config
		next.Origin = ring.OriginMerge
		widenToParent(next)
		next.Generation, next.Epoch = max(next.Generation, upper.Generation), max(next.Epoch, upper.Epoch+1)
		next.Predecessors = append(next.Predecessors, upper.Predecessors[0])
		next.InheritOrderer(upper)
		next.ListNumber = max(next.ListNumber, upper.ListNumber)
		next.SetReservedGeneration(0)
	}
	return next
}
