package coordinator

import (
	"math"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// The resize policy. Slots per peer are counted as if every group had the depth of the one that
// is judged. A split leaves less than 1.2, so a merge needs the loss of a third of the peers.
const (
	SplitSlotsPerPeer = 0.6
	mergeSlotsPerPeer = 1.8
	// overdueSlotsPerPeer is the load below which a group that waits for its split rotates faster.
	overdueSlotsPerPeer = 0.45
	// splitFill is the share of the cap on bytes or records above which a group splits
	// whatever the population, unless that takes it beyond maxSlotsPerPeer. Halves above a quarter of it do not merge.
	splitFill       = 0.25
	maxSlotsPerPeer = 4

	// groupsPerOrder limits the open orders. After splits a peer is in many groups, and their
	// simultaneous handoffs would fill its uplink.
	groupsPerOrder = 32
	// groupsPerOrderCheck is the number of groups that add one tick to the time between two checks.
	groupsPerOrderCheck = 512
	// minMergingGroups is the lowest limit for merges, which take three epochs and reduce the slots.
	minMergingGroups = 8
	// A census that finds minStormLoss fewer peers, and 1/stormLossDivisor of all, shows a storm.
	minStormLoss     = 8
	stormLossDivisor = 100
	// orderLifetimeLists is the number of list intervals after which an order that a group has
	// not carried out is withdrawn, so that stalled groups do not block the others.
	orderLifetimeLists = 4
	// minSplitHeartbeats is the least time for which an order to split counts against the limit.
	minSplitHeartbeats = 15
)

func (s *Supervisor) checkResizes() {
	// A review takes tens of milliseconds in a large ring.
	if env.IsRecent(s.ordersCheckedAt, s.env.Now(), time.Duration(len(s.groups)/groupsPerOrderCheck)*maxTickInterval) {
		return
	}
	s.ordersCheckedAt = s.env.Now()
	openCount, signedCount, hasPreparedMerge := 0, 0, false
	for _, g := range s.groups {
		if s.isSigner(g) {
			signedCount++
		}
		s.updatePressure(g)
		hasPreparedMerge = hasPreparedMerge || g.config().MergePrepared
	}
	for _, g := range s.groups {
		s.updateOrder(g, hasPreparedMerge && s.isSigner(g) && s.isCommittedToMerge(g))
		if s.isOrderInProgress(g) {
			openCount++
		}
	}
	countPeerSlots := sync.OnceValue(s.groups.countPeerSlots)
	for _, g := range s.groups {
		limit := max(1, signedCount/groupsPerOrder)
		if g.pressure == ring.ResizeMerge {
			limit = max(limit, minMergingGroups)
		}
		if openCount < limit && g.order == ring.ResizeNone {
			openCount += s.issueOrder(g, countPeerSlots)
		}
	}
}

// isOrderInProgress reports whether the order of g counts against the limit. A split moves no data, so one
// that has not happened within a list interval is being ignored, and must not delay the others.
func (s *Supervisor) isOrderInProgress(g *group) bool {
	splitTimeout := max(s.network.Timing.ListInterval, minSplitHeartbeats*s.network.Timing.Heartbeat)
	return g.order != ring.ResizeNone && (g.order != ring.ResizeSplit || s.env.Now()-g.orderedAt <= splitTimeout)
}

func (s *Supervisor) updatePressure(g *group) {
	if pressure := s.computePressure(g); pressure != g.pressure {
		g.pressure, g.pressureSince = pressure, s.env.Now()
	}
}

// postponeMerges restarts the delay of merges during a storm. Their copies would compete with
// those that replace the lost members.
func (s *Supervisor) postponeMerges(previousPopulation int) {
	if previousPopulation-s.registryCounts.Population < max(minStormLoss, previousPopulation/stormLossDivisor) {
		return
	}
	for _, g := range s.groups {
		if g.pressure == ring.ResizeMerge {
			g.pressureSince = s.env.Now()
		}
	}
}

func (s *Supervisor) computePressure(g *group) ring.Resize {
	depth := g.prefix().Length
	slotsPerPeer := s.computeSlotsPerPeer(1 << depth)
	canSplit := depth < ring.MaxDepth && g.config().Size() == s.network.GroupSize
	isOversized := g.exceedsFill(splitFill) && 2*slotsPerPeer <= maxSlotsPerPeer && s.registryCounts.Population >= 2*s.network.GroupSize
	switch {
	case !s.isSigner(g):
		// Only the signer hears how much the range holds.
		return ring.ResizeNone
	case canSplit && (slotsPerPeer < SplitSlotsPerPeer || isOversized):
		return ring.ResizeSplit
	case depth > 0 && slotsPerPeer > mergeSlotsPerPeer && (slotsPerPeer > 2*maxSlotsPerPeer || !g.exceedsFill(splitFill/4)):
		return ring.ResizeMerge
	default:
		return ring.ResizeNone
	}
}

// updateOrder keeps ordering a merge that has begun, and withdraws an order without a reason.
func (s *Supervisor) updateOrder(g *group, isCommittedToMerge bool) {
	now := s.env.Now()
	switch {
	case isCommittedToMerge:
		g.order, g.orderedAt = ring.ResizeMerge, now
	case g.order == ring.ResizeNone:
	case g.order != g.pressure, g.order == ring.ResizeMerge && s.findMergeSibling(g) == nil:
		g.order = ring.ResizeNone
	case now-g.orderedAt > orderLifetimeLists*s.network.Timing.ListInterval:
		g.order, g.pressureSince = ring.ResizeNone, now
	}
}

// isCommittedToMerge reports whether g is an absorbing lower half or lies in the upper half that
// one waits for. An absorbing group can neither split nor yield until that merge is done.
func (s *Supervisor) isCommittedToMerge(g *group) bool {
	for prefix := g.prefix(); prefix.Length > 0; prefix = prefix.Parent() {
		if lower := s.groups.find(prefix.Parent().Extend(0, 1)); lower != nil && lower.config().MergePrepared {
			return lower.config().GetEras() == g.config().GetEras()
		}
	}
	return false
}

// findMergeSibling returns the sibling of g if the two can merge and it is under pressure to.
func (s *Supervisor) findMergeSibling(g *group) *group {
	sibling := s.groups.find(g.prefix().Sibling())
	if sibling == nil || sibling.pressure != ring.ResizeMerge || sibling.config().GetEras() != g.config().GetEras() ||
		!slices.Equal(sibling.config().SplitEpochs, g.config().SplitEpochs) {
		return nil
	}
	minSize := max(s.network.GetMinSuccessorSize(g.config()), s.network.GetMinSuccessorSize(sibling.config()))
	if min(g.config().Size(), sibling.config().Size()) < minSize {
		return nil
	}
	return sibling
}

// issueOrder orders the resize that g has needed for long enough, and returns the number of
// groups that got an order.
func (s *Supervisor) issueOrder(g *group, countPeerSlots func() map[identity.ID]int) int {
	if g.pressure == ring.ResizeNone {
		return 0
	}
	ordered := table{g}
	if g.pressure == ring.ResizeMerge {
		ordered = append(ordered, s.findMergeSibling(g))
	}
	isUnready := func(g *group) bool {
		return g == nil || s.env.Now()-g.pressureSince < s.network.Timing.ResizeDelay || s.isSilent(g)
	}
	if slices.ContainsFunc(ordered, isUnready) || g.pressure == ring.ResizeSplit && s.hasExcessSlots(g, countPeerSlots()) {
		return 0
	}
	for _, target := range ordered {
		target.order, target.orderedAt = g.pressure, s.env.Now()
	}
	s.env.Logger().Info("resize ordered", "prefix", g.prefix(), "order", resizeNames[g.order], "population", s.registryCounts.Population)
	return len(ordered)
}

// hasExcessSlots reports whether the members of g hold, on average, too many more slots than a
// random sample of the peers. A split keeps its members, so without rotation in between a few peers
// would hold every slot of the ring. The limit is half a slot, plus half for each doubling of the
// population since the split became due, so that the largest ranges split first.
func (s *Supervisor) hasExcessSlots(g *group, slotCounts map[identity.ID]int) bool {
	otherSlotCount := 0
	for _, member := range g.config().Members {
		otherSlotCount += slotCounts[member.ID] - 1
	}
	excess := float64(otherSlotCount)/float64(g.config().Size()) - s.computeSlotsPerPeer(len(s.groups))
	doublingCount := max(0, math.Log2(SplitSlotsPerPeer/s.computeSlotsPerPeer(1<<g.prefix().Length)))
	// The mean of a small group is noisy.
	return excess > max(0.5, 8/float64(g.config().Size()))+doublingCount/2
}

func (s *Supervisor) isSplitOverdue(g *group) bool {
	return g.pressure == ring.ResizeSplit && s.env.Now()-g.pressureSince >= s.network.Timing.ResizeDelay &&
		s.computeSlotsPerPeer(1<<g.prefix().Length) < overdueSlotsPerPeer
}

func (s *Supervisor) computeSlotsPerPeer(groupCount int) float64 {
	return float64(groupCount) * float64(s.network.GroupSize) / float64(max(1, s.registryCounts.Population))
}
