package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// A frozen member that keeps its slot goes on storing writes, and gives joint acknowledgements. A quorum
// of those is a quorum of both configurations, so the write needs no checkpoint: the reads of either
// find it, and the successor hands it on like its own writes. spec/joint.pml checks that.

// listJointSlots returns the members of config that may give joint acknowledgements in the handoff to
// successor. The writer knows only config, so its quorum must suffice for both.
func listJointSlots(config, successor *ring.Config) ring.Slots {
	isOrdinary := successor.Origin == ring.OriginChange || successor.Origin == ring.OriginSplit
	if !isOrdinary || successor.Size() > config.Size() || config.IsListExhausted() || successor.IsListExhausted() {
		return 0
	}
	// With hardly any spare members most writes would fail, and only take upload from the repair.
	if continuing := config.AllSlots() &^ config.ListAbsentFrom(successor); continuing.Count() >= config.Quorum()+config.FaultLimit()/4 {
		return continuing
	}
	return 0
}

// isContinuing is lifecycle.Conditions.IsContinuing.
func (m *membership) isContinuing() bool {
	hasStoppedVoting := func(v *view) bool { return v.member == nil || v.member.state.GetStage() >= lifecycle.StageFrozen }
	return m.joint != nil && m.joint.Continuing.Has(m.slot) && !slices.ContainsFunc(m.successors, hasStoppedVoting)
}
