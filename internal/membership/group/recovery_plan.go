package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
)

// buildRecoveryPlan returns the plan that the member may sign, or nil.
func (m *membership) buildRecoveryPlan() *ring.Succession {
	if plan := m.findRepeatablePlan(); plan != nil {
		return plan
	}
	chain := m.listRecoveryPredecessors()
	// A plan that replaces a decided merge must also replace its other half.
	isIncomplete := func(v *view) bool {
		return v.config.Origin == ring.OriginMerge && slices.Contains(m.successors, v) && !v.isComplete()
	}
	if slices.ContainsFunc(chain, isIncomplete) {
		return nil
	}
	history := planner.History{
		Predecessors: describePredecessors(chain), Successors: listConfigs(m.successors), VoidOrders: m.listVoidOrders(),
	}
	for _, v := range []*view{m.promised, m.ordered} {
		if v != nil {
			history.Successors = append(history.Successors, v.config)
		}
	}
	if m.ordered != nil && !m.isVoid(m.ordered) && !slices.Contains(chain, m.ordered) {
		history.VoidOrders = append(history.VoidOrders, m.ordered.hash)
	}
	return m.newPlanner().BuildRecoveryPlan(history)
}

func describePredecessors(views []*view) (predecessors []planner.Predecessor) {
	for _, v := range views {
		predecessors = append(predecessors, planner.Predecessor{Config: v.config, IsProven: v.proof != nil, LatestOrder: v.findLatestOrder()})
	}
	return predecessors
}

// inheritRecoveryPlans keeps the plans that were requested during the handoff. The arbiter may
// have ordered one, and then accepts a recovery of this epoch only if it covers that one.
func (m *membership) inheritRecoveryPlans() {
	for _, predecessor := range m.predecessors {
		if predecessor.member == nil {
			continue
		}
		for _, plan := range predecessor.member.recoveryPlans {
			if plan.IsRequested && slices.Contains(plan.Config.Predecessors, m.hash) {
				m.recoveryPlans.Add(plan)
			}
		}
	}
}
