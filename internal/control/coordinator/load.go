package coordinator

import (
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/serving/replica"
)

// usage is a member's claim about the size of its range.
type usage struct {
	recordCount, byteCount uint64
}

// load is the state from which the resize policy decides for one group.
type load struct {
	// usages holds the latest claim of each current member, by slot.
	usages map[int]usage
	// pressure is the resize that the load has asked for since pressureSince.
	pressure      ring.Resize
	pressureSince time.Duration
	// order is the resize that the group's lists carry since orderedAt.
	order     ring.Resize
	orderedAt time.Duration
}

func (g *group) recordUsage(slot int, claimed usage) {
	if g.usages == nil {
		g.usages = map[int]usage{}
	}
	g.usages[slot] = claimed
}

// forgetReplacedMembers drops the claims of the members that do not keep their slot in next.
func (g *group) forgetReplacedMembers(next *ring.Config) {
	maps.DeleteFunc(g.usages, func(slot int, _ usage) bool {
		return slot >= next.Size() || next.Members[slot].ID != g.config().Members[slot].ID
	})
}

// inheritLoad gives a half of a split half of its parent's claims. A merged group continues the
// pressure of its halves. A half does not: it has its sibling's members, and must rotate some
// before it splits again, or a few peers would hold every slot of the ring.
func (g *group) inheritLoad(displaced table) {
	if len(displaced) == 0 {
		return
	}
	source := displaced[0]
	if source.pressure == ring.ResizeMerge {
		g.pressure, g.pressureSince = source.pressure, source.pressureSince
	}
	if g.config().Origin == ring.OriginSplit && source.prefix() == g.prefix().Parent() {
		for slot, claimed := range source.usages {
			g.recordUsage(slot, usage{claimed.recordCount / 2, claimed.byteCount / 2})
		}
	}
}

// estimateUsage returns the median of the members' claims, or nil if there is none.
func (g *group) estimateUsage() *usage {
	if len(g.usages) == 0 {
		return nil
	}
	var recordCounts, byteCounts []uint64
	for _, claimed := range g.usages {
		recordCounts, byteCounts = append(recordCounts, claimed.recordCount), append(byteCounts, claimed.byteCount)
	}
	slices.Sort(recordCounts)
	slices.Sort(byteCounts)
	median := (len(g.usages) - 1) / 2
	return &usage{recordCounts[median], byteCounts[median]}
}

// exceedsFill reports whether a majority of the claims is above fill. Colluders announce
// at will, so that majority must also be more than an eighth of the members.
func (g *group) exceedsFill(fill float64) bool {
	claimCount := 0
	for _, claimed := range g.usages {
		if replica.DefaultLimits().ComputeFill(claimed.recordCount, claimed.byteCount) > fill {
			claimCount++
		}
	}
	return claimCount > max(len(g.usages)/2, g.config().Size()/8)
}
