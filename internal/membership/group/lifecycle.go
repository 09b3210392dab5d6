package group

import (
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// markActive opens the local membership in v, and retires those that v replaces.
func (v *view) markActive(activation []*ring.Certificate) {
	v.activation = activation
	if m := v.member; m != nil {
		m.state.Add(lifecycle.Activated)
	}
	for _, predecessor := range v.predecessors {
		if m := predecessor.member; m != nil {
			m.retireIfReplaced()
		}
	}
}

// markFrozen records the decided successor.
func (m *membership) markFrozen(successor *view) {
	m.successors = append(m.successors, successor)
	m.state.Add(lifecycle.Frozen)
	m.retireIfReplaced()
}

// markPromised records the promise to the recovery successor.
func (m *membership) markPromised(successor *view) {
	m.promised = successor
	m.state.Add(lifecycle.Promised)
	m.retireIfReplaced()
}

// retireIfReplaced handles successors that became active without the member's retirement.
func (m *membership) retireIfReplaced() {
	if m.isReplaced() {
		m.state.Add(lifecycle.Replaced)
	}
}

// needsCatchUp reports whether the member has restarted since its takeover, and may run from an old disk.
func (m *membership) needsCatchUp() bool {
	return m.state.Has(lifecycle.TookOver) && !m.state.Has(lifecycle.CaughtUp)
}

// isOpen reports whether the member may vote on a successor.
func (m *membership) isOpen() bool { return m.state.GetStage() == lifecycle.StageActive }

// isBusy reports whether a transition waits for other members.
func (m *membership) isBusy() bool {
	if m.isReplaced() || m.proof == nil {
		return false
	}
	return !m.isOpen() || m.isAgreeing() || m.stalled || m.ordered != nil
}
