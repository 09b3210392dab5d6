package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/planner"
	"pollen.example/pollen/internal/storage/retention"
)

// resizing is a member's knowledge of its sibling during a merge, whose steps planner.Merge explains.
type resizing struct {
	// sibling is the newest known configuration of the other half.
	sibling          *ring.Config
	siblingCheckedAt time.Duration
	// An upper half asked at siblingProbedAt whether the lower half serves, and it last did at siblingServedAt.
	siblingProbedAt, siblingServedAt time.Duration
}

// isSibling reports whether config is the other half of the split that created this group.
func (m *membership) isSibling(config *ring.Config) bool {
	return config.Prefix == m.config.Prefix.Sibling() && config.GetEras() == m.config.GetEras() && !config.IsLoading() &&
		slices.Equal(config.SplitEpochs, m.config.SplitEpochs) && !m.network.Resets.IsReplaced(config.Ref)
}

// prepareMerge follows the sibling while a merge is ordered or in progress.
func (m *membership) prepareMerge() {
	prefix := m.config.Prefix
	isPreparing := len(m.successors) == 0 && (m.config.MergePrepared || planner.IsResizeOrdered(m.config, m.findList(), ring.ResizeMerge))
	if prefix.Length == 0 || !isPreparing && !m.awaitsMerge() {
		return
	}
	siblingKey := prefix.Sibling().FirstKey()
	if m.tryStartInterval(&m.siblingCheckedAt, m.timing.Repair) {
		m.router.Resolve(siblingKey, true, func(*ring.Proof, error) { m.scheduleTick(m.timing.Debounce) })
	}
	proof := m.router.Find(siblingKey)
	m.sibling = nil
	if proof == nil || !m.isSibling(proof.Config()) {
		return
	}
	m.sibling = proof.Config()
	if m.mergeRelease != nil && !m.isRouteCurrent(m.mergeRelease) {
		m.mergeRelease = nil
	}
	switch {
	case m.awaitsMerge():
		m.notifyOne(m.sibling, m.sibling.AllSlots(), m.successors[0])
	case !prefix.IsUpperHalf():
		m.manager.learners.Copy(m.manager.internView(m.sibling).toSource())
	case m.sibling.MergePrepared && m.tryStartInterval(&m.siblingProbedAt, m.timing.Tick):
		retention.CheckServing(m.transport, m.sibling, func() {
			m.siblingServedAt = m.env.Now()
			m.scheduleTick(0)
		})
	}
}

// isRouteCurrent reports whether no known route supersedes v. Colluders can withhold a release until the upper half has been recovered.
func (s *services) isRouteCurrent(v *view) bool {
	route := s.router.Find(v.config.Prefix.FirstKey())
	return route == nil || !route.Config().Supersedes(v.config.Ref)
}

func buildMergeReleaseClaim(release *view) ring.Claim {
	return ring.Claim{Kind: ring.ClaimMergeRelease, Subject: release.hash}
}

// confirmMergeRelease tells the lower half that the member does not support a recovery of the upper half
// alone. It has signed none, and signs one only if the merge is overdue.
func (m *membership) confirmMergeRelease() {
	if m.awaitsMerge() && m.state.Has(lifecycle.CaughtUp) && m.ordered == nil && len(m.recoveryPlans) == 0 {
		m.publish(buildMergeReleaseClaim(m.successors[0]))
	}
}

// acceptMergeRelease keeps v if it is the decision that this group waits for.
func (m *membership) acceptMergeRelease(v *view) {
	isMergeRelease := v.config.Origin == ring.OriginMergeRelease && v.isComplete() && len(v.predecessors) == 1
	// The commitment may be in a successor whose handoff has stalled.
	isMergePrepared := m.config.MergePrepared || slices.ContainsFunc(m.successors, func(successor *view) bool { return successor.config.MergePrepared })
	if isMergeRelease && m.mergeRelease != v && isMergePrepared && m.isSibling(v.config) && m.isRouteCurrent(v) {
		m.mergeRelease = v
		m.scheduleTick(m.timing.Debounce)
	}
}
