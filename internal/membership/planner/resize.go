package planner

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// Merge is a member's knowledge of the other half of its parent range.
//
// A merge takes three decisions. The lower half copies the upper one and commits to absorb it. The upper half sees that
// commitment and releases its range. Once a quorum has confirmed that, the lower half decides the merged configuration,
// a handoff with two predecessors.
//
// The merge takes the higher generation of the two. The other half first reserves that generation, so that a recovery of
// either half alone outranks the merge. See spec/merge_generation.pml.
type Merge struct {
	// Sibling is the newest known configuration of the other half, or nil.
	Sibling *ring.Config

	// In a lower half, Release is the last decision of the upper half, or nil.
	Release                              *ring.Config
	IsReleaseConfirmed, HoldsSiblingCopy bool

	// In an upper half, IsSiblingServing is set if the lower half has recently said that it serves.
	IsSiblingServing bool
	// The member has signed a plan, or knows an order, for a recovery of its own configuration.
	HasRecoveryPlan, HasRecoveryOrder bool
}

// getSiblingGeneration returns the highest known generation of the other half.
func (m *Merge) getSiblingGeneration() (generation uint64) {
	if m.Sibling != nil {
		generation = m.Sibling.Generation
	}
	if m.Release != nil {
		generation = max(generation, m.Release.Generation)
	}
	return generation
}

// IsResizeOrdered reports whether list, which may be nil, orders resize for exactly config, which is not loading.
func IsResizeOrdered(config *ring.Config, list *ring.CandidateList, resize ring.Resize) bool {
	return list != nil && list.Prefix == config.Prefix && list.Resize == resize && !config.IsLoading()
}

// mayStartMerge reports whether a merge is ordered, and this half has not committed to it yet. The range may pass to the
// members of the sibling, so that must be large enough.
func (p *Planner) mayStartMerge() bool {
	return IsResizeOrdered(p.Config, p.List, ring.ResizeMerge) && !p.Config.MergePrepared &&
		p.Merge.Sibling != nil && p.Merge.Sibling.Size() >= p.getMinSuccessorSize()
}

func (p *Planner) allowsResize(transition message.Transition) bool {
	config := p.Config
	lacksReservation := p.Merge.getSiblingGeneration() > config.ReservedGeneration()
	switch transition {
	case message.TransitionSplit:
		isMerging := config.MergePrepared && !p.Network.Resets.HasEndedMerge(config)
		return !isMerging && config.Prefix.Length < ring.MaxDepth && IsResizeOrdered(config, p.List, ring.ResizeSplit)
	case message.TransitionAbsorb:
		if config.MergePrepared || config.Prefix.IsUpperHalf() {
			return lacksReservation && (config.MergePrepared || p.mayStartMerge())
		}
		return p.mayStartMerge() && p.Merge.HoldsSiblingCopy
	case message.TransitionMergeRelease:
		return p.mayStartMerge() && !lacksReservation && p.allowsMergeRelease()
	case message.TransitionMerge:
		return p.Merge.Release != nil && !lacksReservation
	default:
		return false
	}
}

func (p *Planner) allowsMergeRelease() bool {
	sibling, order := p.Merge.Sibling, p.Config.Order
	// An arbiter does not release its range while a recovery that it ordered for the sibling is open.
	isOrderOpen := order != nil && order.Newest.Prefix.Overlaps(sibling.Prefix) && sibling.Compare(order.Newest) <= 0
	// After a plan or an order for its own range, even one that came too late, a group could not confirm a release, and
	// the arbiter would refuse to recover both halves. It releases in a later epoch. A locked release may be decided
	// elsewhere, so it stays due.
	mayBeRecovered := p.Merge.HasRecoveryOrder || p.Merge.HasRecoveryPlan && !p.HasLock
	return sibling.MergePrepared && p.Merge.IsSiblingServing && !isOrderOpen && !mayBeRecovered
}

func (p *Planner) deriveResize(transition message.Transition) *ring.Config {
	if !p.allowsResize(transition) {
		return nil
	}
	next := draftSuccessor(p.Config)
	switch transition {
	case message.TransitionSplit:
		next.Origin, next.Prefix, next.MergePrepared = ring.OriginSplit, next.Prefix.Extend(0, 1), false
		next.SplitEpochs = append(slices.Clip(next.SplitEpochs), next.GetSplitEpoch())
	case message.TransitionAbsorb:
		next.MergePrepared = !next.Prefix.IsUpperHalf()
		next.SetReservedGeneration(max(next.ReservedGeneration(), p.Merge.getSiblingGeneration()))
	case message.TransitionMergeRelease:
		next.Origin = ring.OriginMergeRelease
	default:
		return p.deriveMerge()
	}
	return next
}

// deriveMerge returns nil before the release is confirmed, and if this half has been recovered beyond the generation that
// the upper half reserved. The agreement then stalls, and the arbiter chooses between the recoveries.
func (p *Planner) deriveMerge() *ring.Config {
	upper := p.Merge.Release
	if !p.Merge.IsReleaseConfirmed || p.Config.Generation > upper.ReservedGeneration() {
		return nil
	}
	next := draftSuccessor(p.Config)
	next.Origin = ring.OriginMerge
	widenToParent(next)
	next.Generation, next.Epoch = max(next.Generation, upper.Generation), max(next.Epoch, upper.Epoch+1)
	next.Predecessors = append(next.Predecessors, upper.Predecessors[0])
	next.InheritOrderer(upper)
	next.ListNumber = max(next.ListNumber, upper.ListNumber)
	next.SetReservedGeneration(0)
	return next
}

// widenToParent makes the draft of a lower half hold both halves.
func widenToParent(draft *ring.Config) {
	draft.Prefix, draft.MergePrepared = draft.Prefix.Parent(), false
	draft.SplitEpochs = draft.SplitEpochs[:max(0, len(draft.SplitEpochs)-1)]
}
