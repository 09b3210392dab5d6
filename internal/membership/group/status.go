package group

import (
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// Status describes one membership.
type Status struct {
	Config *ring.Config
	Slot   int
	// State is "catching_up", "ready", "active", "frozen", "retired" or "promised".
	State                                   string
	Ready, Active, Frozen, Retired, Stalled bool
	// IsJoint is set while a frozen member acknowledges writes.
	IsJoint  bool
	Suspects ring.Slots
	// Survivors has an entry for each predecessor of a recovery that this process has finished merging.
	Survivors []Survivors
}

// Survivors are the members of a recovered configuration whose records a member of its successor has merged.
type Survivors struct {
	Config *ring.Config
	Slots  ring.Slots
}

// Counters count the configurations that became active with the local peer as a member.
type Counters struct {
	// Handoffs includes splits, merges and recoveries.
	Handoffs, Recoveries uint64
}

func (c *Counters) count(origin ring.Origin) {
	switch origin {
	case ring.OriginGenesis, ring.OriginReset:
		return
	case ring.OriginRecovery:
		c.Recoveries++
	default:
	}
	c.Handoffs++
}

// Counters returns the counters of this process.
func (g *Manager) Counters() Counters { return g.counters }

// Statuses describes the memberships in proven configurations.
func (g *Manager) Statuses() (statuses []Status) {
	for _, m := range g.memberships {
		if m.proof != nil {
			statuses = append(statuses, Status{
				Config: m.config, Slot: m.slot, State: m.state.GetStage().String(),
				Ready: m.state.Has(lifecycle.CaughtUp), Active: m.isActive(),
				Frozen:  m.state.Has(lifecycle.Frozen | lifecycle.Promised),
				Retired: m.state.GetStage() == lifecycle.StageRetired, Stalled: m.stalled,
				IsJoint:  m.getVotePermission().Write == lifecycle.WriteJoint,
				Suspects: g.detector.ListSuspects(m.config), Survivors: m.survivors,
			})
		}
	}
	return statuses
}
