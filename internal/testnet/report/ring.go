package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// Poll is what the online peers of one or more machines reported about their slots.
type Poll struct {
	Time  time.Duration
	Peers int
	Slots []Slot
	// SlotsByNAT counts the active slots of honest peers.
	SlotsByNAT map[string]int
	// FollowsDeparture is set if an event caused a departure since the previous poll.
	FollowsDeparture bool
	// IsAudit is set after the measurement. Such a poll counts only for the incidents.
	IsAudit      bool
	MachineCount int
}

// Slot is one membership of one peer.
type Slot struct {
	Ref                       ring.Ref
	GroupSize                 uint8
	IsActive, IsReadyColluder bool
	// IsWorking is set if the member is complete and active, has no successor and reports no stall.
	IsWorking bool
	// The remaining fields only describe incidents. Peer is the number in the client names of the history.
	SuspectCount uint8
	Peer         int
	State        string
	RecordCount  uint64
}

// memberCounts describes one configuration.
type memberCounts struct{ size, active, readyColluders int }

func (p *Poll) countMembers() map[ring.Ref]memberCounts {
	configs := map[ring.Ref]memberCounts{}
	for _, slot := range p.Slots {
		counts := configs[slot.Ref]
		counts.size = int(slot.GroupSize)
		if slot.IsActive {
			counts.active++
		}
		if slot.IsReadyColluder {
			counts.readyColluders++
		}
		configs[slot.Ref] = counts
	}
	return configs
}

func (p *Poll) merge(other Poll) {
	p.Time, p.Peers = other.Time, p.Peers+other.Peers
	p.FollowsDeparture = p.FollowsDeparture || other.FollowsDeparture
	p.IsAudit, p.MachineCount = other.IsAudit, p.MachineCount+other.MachineCount
	p.SlotsByNAT = AddCounts(p.SlotsByNAT, other.SlotsByNAT)
	p.Slots = append(p.Slots, other.Slots...)
}

// Health describes the groups at one poll.
type Health struct {
	Time                            time.Duration
	Peers, Groups, WithQuorum, Full int
	// NotRefilled counts the groups that were not full since the last departure caused by an event.
	NotRefilled                   int
	MaxColluders, TargetColluders int
	MaxColluderShare              float64
	// ColluderSlots of all Slots are held by ready colluders.
	ColluderSlots, Slots int
	SlotsByNAT           map[string]int
}

// Transitions counts the configurations that became active.
type Transitions struct {
	// Reconfigurations includes the other kinds.
	Reconfigurations int `json:"reconfigurations"`
	Splits           int `json:"splits"`
	Merges           int `json:"merges"`
	Recoveries       int `json:"recoveries"`
}

// RingParameters are the same on all machines.
type RingParameters struct {
	// FullSize is the size of a full group, if enough peers are online.
	FullSize  int
	TargetKey keyspace.Key
}

// Ring follows the groups through successive polls.
type Ring struct {
	RingParameters
	// Transitions covers the polls whose Time is not negative.
	Transitions Transitions
	// groups holds the newest configurations that a member reported as active.
	groups []*group
}

type group struct {
	ref  ring.Ref
	size int
	// isRefilled is set once the group was full after the last departure that an event caused.
	isRefilled bool
}

// Observe updates the groups and assesses them.
func (r *Ring) Observe(poll Poll) Health {
	configs := poll.countMembers()
	added := maps.Clone(configs)
	for _, g := range r.groups {
		g.isRefilled = g.isRefilled && !poll.FollowsDeparture
		delete(added, g.ref)
	}
	// The prefixes make the order total.
	for _, ref := range slices.SortedFunc(maps.Keys(added), func(a, b ring.Ref) int {
		return cmp.Or(a.Compare(b), cmp.Compare(a.Prefix.Bits, b.Prefix.Bits), cmp.Compare(a.Prefix.Length, b.Prefix.Length))
	}) {
		if members := added[ref]; members.active > 0 {
			r.adoptGroup(&group{ref: ref, size: members.size}, poll.Time >= 0)
		}
	}
	return r.assessHealth(poll, configs)
}

// adoptGroup replaces the groups that g supersedes, and counts the transitions that led to g. The
// counts come from the epochs and prefixes, so they include transitions between two polls.
func (r *Ring) adoptGroup(g *group, isMeasured bool) {
	var replaced *group
	for _, known := range r.groups {
		if known.ref.Prefix.Overlaps(g.ref.Prefix) {
			if !g.ref.Supersedes(known.ref) {
				return
			}
			if replaced == nil || known.ref.Compare(replaced.ref) > 0 {
				replaced = known
			}
		}
	}
	r.groups = append(slices.DeleteFunc(r.groups, func(known *group) bool { return g.ref.Supersedes(known.ref) }), g)
	if replaced == nil {
		return
	}
	g.isRefilled = replaced.isRefilled
	if !isMeasured {
		return
	}
	depthChange := int(g.ref.Prefix.Length) - int(replaced.ref.Prefix.Length)
	r.Transitions.Reconfigurations += max(1, int(g.ref.Epoch)-int(replaced.ref.Epoch))
	r.Transitions.Splits += max(0, depthChange)
	r.Transitions.Merges += max(0, -depthChange)
	r.Transitions.Recoveries += int(g.ref.Generation - replaced.ref.Generation)
}

func (r *Ring) assessHealth(poll Poll, configs map[ring.Ref]memberCounts) Health {
	health := Health{Time: poll.Time, Peers: poll.Peers, Groups: len(r.groups), SlotsByNAT: poll.SlotsByNAT}
	for _, g := range r.groups {
		members := configs[g.ref]
		if 3*members.active > 2*g.size {
			health.WithQuorum++
		}
		if g.size >= min(r.FullSize, poll.Peers) {
			if members.active >= g.size {
				health.Full++
			}
			// A group replaces failed members in batches of this size.
			g.isRefilled = g.isRefilled || g.size-members.active < max(1, g.size/ring.ListsPerTerm)
		}
		if !g.isRefilled {
			health.NotRefilled++
		}
		health.ColluderSlots, health.Slots = health.ColluderSlots+members.readyColluders, health.Slots+g.size
		health.MaxColluders = max(health.MaxColluders, members.readyColluders)
		health.MaxColluderShare = max(health.MaxColluderShare, float64(members.readyColluders)/float64(g.size))
		if g.ref.Prefix.Contains(r.TargetKey) {
			health.TargetColluders = members.readyColluders
		}
	}
	return health
}

// IsCovered reports whether every key has a group.
func (r *Ring) IsCovered() bool {
	coverage := 0.0
	for _, g := range r.groups {
		coverage += math.Ldexp(1, -int(g.ref.Prefix.Length))
	}
	return coverage == 1
}

// FindTarget returns the configuration of the group of TargetKey.
func (r *Ring) FindTarget() (ref ring.Ref, isKnown bool) {
	for _, g := range r.groups {
		if g.ref.Prefix.Contains(r.TargetKey) {
			return g.ref, true
		}
	}
	return ring.Ref{}, false
}
