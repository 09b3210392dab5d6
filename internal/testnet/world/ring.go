package world

import (
	"cmp"
	"math"
	"slices"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/report"
)

// ringState is the ring as the statuses of the peers describe it.
type ringState struct {
	// groups holds the newest configurations that an honest member reported as active.
	groups []*group
}

type group struct {
	ref  ring.Ref
	size int
	// members are the online peers that are ready in ref.
	members     []*process
	activeCount int
	// isRefilled is set once the group was full after the last departure that an event caused.
	isRefilled bool
}

func (p *process) countSlots() (slotCount int) {
	for _, membership := range p.status.Memberships {
		if membership.Ready && !membership.Retired {
			slotCount++
		}
	}
	return slotCount
}

// observeRing updates the groups from the last status of each online peer.
func (d *driver) observeRing() report.Health {
	peers := d.filterProcesses(func(p *process) bool { return p.spec.Kind == KindPeer && p.isOnline() })
	byRef := map[ring.Ref]*group{}
	var observed []*group
	for _, p := range peers {
		for _, membership := range p.status.Memberships {
			g := byRef[membership.Ref]
			if g == nil {
				g = &group{ref: membership.Ref, size: membership.GroupSize}
				byRef[g.ref], observed = g, append(observed, g)
			}
			if membership.Ready {
				g.members = append(g.members, p)
			}
			if membership.Active && !membership.Retired {
				g.activeCount++
			}
		}
	}
	for _, g := range d.groups {
		current := cmp.Or(byRef[g.ref], new(group))
		g.members, g.activeCount = current.members, current.activeCount
	}
	slices.SortStableFunc(observed, func(a, b *group) int { return a.ref.Compare(b.ref) })
	for _, g := range observed {
		if g.activeCount > 0 {
			d.adoptGroup(g)
		}
	}
	return d.assessHealth(peers)
}

// adoptGroup replaces the groups that g supersedes, and counts the transitions that led to g. The
// counts come from the epochs and prefixes, so they include transitions between two polls.
func (d *driver) adoptGroup(g *group) {
	var replaced *group
	for _, known := range d.groups {
		if known.ref.Prefix.Overlaps(g.ref.Prefix) {
			if !g.ref.Supersedes(known.ref) {
				return
			}
			if replaced == nil || known.ref.Compare(replaced.ref) > 0 {
				replaced = known
			}
		}
	}
	d.groups = append(slices.DeleteFunc(d.groups, func(known *group) bool { return g.ref.Supersedes(known.ref) }), g)
	if replaced == nil {
		return
	}
	g.isRefilled = replaced.isRefilled
	if d.phase == history.PhasePreload || d.phase == history.PhaseWarmup {
		return
	}
	transitions, depthChange := &d.measured.Transitions, int(g.ref.Prefix.Length)-int(replaced.ref.Prefix.Length)
	transitions.Reconfigurations += max(1, int(g.ref.Epoch)-int(replaced.ref.Epoch))
	transitions.Splits += max(0, depthChange)
	transitions.Merges += max(0, -depthChange)
	transitions.Recoveries += int(g.ref.Generation - replaced.ref.Generation)
}

func (d *driver) assessHealth(peers []*process) report.Health {
	health := report.Health{Peers: len(peers), Groups: len(d.groups), SlotsByNAT: map[string]int{}}
	for _, g := range d.groups {
		if 3*g.activeCount > 2*g.size {
			health.WithQuorum++
		}
		if g.activeCount >= g.size && g.size >= min(d.setup.Network.GroupSize, d.setup.Network.GenesisPeers, len(peers)) {
			health.Full++
			g.isRefilled = true
		}
		if !g.isRefilled {
			health.NotRefilled++
		}
		colluderCount := 0
		for _, p := range g.members {
			if p.isColluder() {
				colluderCount++
			} else {
				health.SlotsByNAT[p.getNATName()]++
			}
		}
		health.MaxColluders = max(health.MaxColluders, colluderCount)
		health.MaxColluderShare = max(health.MaxColluderShare, float64(colluderCount)/float64(g.size))
		if g.ref.Prefix.Contains(d.setup.TargetKeys[0]) {
			health.TargetColluders = colluderCount
		}
	}
	return health
}

func (d *driver) resetRefills() {
	for _, g := range d.groups {
		g.isRefilled = false
	}
}

func (d *driver) isRingCovered() bool {
	coverage := 0.0
	for _, g := range d.groups {
		coverage += math.Ldexp(1, -int(g.ref.Prefix.Length))
	}
	return coverage == 1
}

// listTargetMembers returns the online members of the group of the first target key.
func (d *driver) listTargetMembers() []*process {
	for _, g := range d.groups {
		if g.ref.Prefix.Contains(d.setup.TargetKeys[0]) {
			return slices.DeleteFunc(slices.Clone(g.members), func(p *process) bool { return !p.isOnline() })
		}
	}
	return nil
}
