// Package lifecycle decides, from what has happened to a membership, which votes the member may give. It is pure: it
// has no clock, no I/O and no reference to a configuration.
package lifecycle

// State is the set of the events that have happened to a membership. It only grows within one process, and the order
// of the events does not matter, so a member that is late needs no special case.
type State uint16

// The events. Each is also the State that holds only itself.
const (
	// Joined means that the store holds all that the peer has acknowledged in the configuration. In a recovery it is
	// durable until TookOver, so a disk image from the time of the copy counts as a faulty member.
	Joined State = 1 << iota
	// TookOver means that the store has once held every write of the predecessors. It is durable.
	TookOver
	// CaughtUp means that this process knows its store to hold every saved write, and so not to be from an old disk.
	CaughtUp
	// Activated means that the predecessors have retired.
	Activated
	// Frozen means that a successor is decided. It is durable.
	Frozen
	// Promised means that the member has given the configuration up for a recovery. It is durable.
	Promised
	// Retired means that the member signs its retirement. It is durable.
	Retired
	// Replaced means that the successors are active, with or without that retirement.
	Replaced
	// Stopped means that the peer has dropped the membership, or that a reset has sealed it.
	Stopped
)

// Add records events.
func (s *State) Add(events State) { *s |= events }

// Has reports whether any of events has happened.
func (s State) Has(events State) bool { return s&events != 0 }

// Stage summarizes a State. No event lowers it.
type Stage uint8

// The stages.
const (
	// StageCatchingUp gives partial votes at most.
	StageCatchingUp Stage = iota
	// StageReady answers reads, and waits for the predecessors to retire.
	StageReady
	// StageActive also acknowledges writes and votes on a successor.
	StageActive
	// StageFrozen votes on reads as before the freeze.
	StageFrozen
	// StagePromised is only a source for its recovery.
	StagePromised
	// StageRetired is at most a source for its successors, or for an export.
	StageRetired
)

// GetStage returns the stage of s.
func (s State) GetStage() Stage {
	switch {
	case s.Has(Retired | Replaced | Stopped):
		return StageRetired
	case s.Has(Promised):
		return StagePromised
	case s.Has(Frozen):
		return StageFrozen
	case !s.Has(CaughtUp):
		return StageCatchingUp
	case s.Has(Activated):
		return StageActive
	default:
		return StageReady
	}
}

func (s Stage) String() string {
	return [...]string{"catching_up", "ready", "active", "frozen", "promised", "retired"}[s]
}
