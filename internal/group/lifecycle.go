package group

import "pollen.example/pollen/internal/ring"

// lifecycleState is the stage of a membership. Only the events in this file change it, and within
// one process it never decreases. A member that is late skips stages.
type lifecycleState uint8

const (
	// stateCatchingUp lasts until the store holds every saved write. The member gives partial votes at most.
	stateCatchingUp lifecycleState = iota
	// stateReady answers reads, and waits for the predecessors to retire. After a recovery it acknowledges writes too.
	stateReady
	// stateActive also acknowledges writes and votes on a successor.
	stateActive
	// stateFrozen has a decided successor. It answers reads once it has caught up.
	stateFrozen
	// statePromised has given the configuration up for a recovery, and is only a source for that.
	statePromised
	// stateRetired has successors that answer in its place, and is only a source for those.
	stateRetired
)

func (s lifecycleState) String() string {
	return [...]string{"catching_up", "ready", "active", "frozen", "promised", "retired"}[s]
}

func (m *membership) enterState(state lifecycleState) { m.state = max(m.state, state) }

// markCaughtUp records that the store holds every saved write of the configuration.
func (m *membership) markCaughtUp() {
	m.caughtUp = true
	if m.enterState(stateReady); m.isActive() {
		m.enterState(stateActive)
	}
}

// markActive opens the local membership in v, and retires those that v replaces.
func (v *view) markActive(activation []*ring.Certificate) {
	v.activation = activation
	if m := v.member; m != nil && m.state == stateReady {
		m.enterState(stateActive)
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
	m.enterState(stateFrozen)
	m.retireIfReplaced()
}

// markPromised records the promise to the recovery successor.
func (m *membership) markPromised(successor *view) {
	m.promised = successor
	m.enterState(statePromised)
	m.retireIfReplaced()
}

// markRetired records that the member signs its retirement.
func (m *membership) markRetired() {
	m.retired = true
	m.enterState(stateRetired)
}

// retireIfReplaced handles successors that became active without the member's retirement.
func (m *membership) retireIfReplaced() {
	if m.isReplaced() {
		m.enterState(stateRetired)
	}
}

// answersReads reports whether the member may vote on reads.
func (m *membership) answersReads() bool {
	return m.caughtUp && m.state <= stateFrozen
}

// isOpen reports whether the member may acknowledge writes and vote on a successor.
func (m *membership) isOpen() bool { return m.state == stateActive }

// isBusy reports whether a transition waits for other members.
func (m *membership) isBusy() bool {
	if m.isReplaced() || m.proof == nil {
		return false
	}
	return !m.isOpen() || m.isAgreeing() || m.stalled || m.ordered != nil
}
