package group

// lifecycleState is the stage of a membership. It follows from facts that only accumulate, so within
// one process it never decreases. A member that is late skips stages.
type lifecycleState uint8

const (
	// stateCatchingUp lasts until the store holds every saved write. The member answers nothing.
	stateCatchingUp lifecycleState = iota
	// stateReady answers reads, and waits for the predecessors to retire.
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

func (m *membership) getState() lifecycleState {
	switch {
	case m.retired || m.isReplaced():
		return stateRetired
	case m.promised != nil:
		return statePromised
	case len(m.successors) > 0:
		return stateFrozen
	case !m.caughtUp:
		return stateCatchingUp
	case m.isActive():
		return stateActive
	default:
		return stateReady
	}
}

// answersReads reports whether the member may vote on reads.
func (m *membership) answersReads() bool { return m.caughtUp && m.getState() <= stateFrozen }

// isOpen reports whether the member may acknowledge writes and vote on a successor.
func (m *membership) isOpen() bool { return m.getState() == stateActive }

// isBusy reports whether a transition waits for other members.
func (m *membership) isBusy() bool {
	if m.isReplaced() || m.proof == nil {
		return false
	}
	return !m.isOpen() || m.isAgreeing() || m.stalled || m.ordered != nil
}
