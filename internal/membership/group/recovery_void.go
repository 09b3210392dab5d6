package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// An order can arrive after the handoff that it was to replace. If it spans both halves of a split or
// merge, one half may promise to it while the other moves on. So an order binds every configuration
// that it names until it is void: one of them has handed its range to a configuration that the order
// leaves out. That took a quorum of members that never promise to it. See spec/void_order.pml.

// checkOtherHalves follows the ranges that the unproven recovery ordered replaces beside the member's own.
func (m *membership) checkOtherHalves(ordered *view) {
	isRefreshDue := m.tryStartInterval(&m.voidCheckedAt, m.timing.Tick)
	for _, half := range ordered.predecessors {
		if half.config.Prefix.Overlaps(m.config.Prefix) || m.isVoid(ordered) {
			continue
		}
		if isRefreshDue {
			m.router.Resolve(half.config.Prefix.FirstKey(), true, func(*ring.Proof, error) {})
		}
		route := m.router.Find(half.config.Prefix.FirstKey())
		if route == nil || !hasAdvancedWithout(route.Config(), half.config, ordered.config) {
			continue
		}
		// One honest member that is ready shows that the handoff had its sources.
		current := m.manager.internView(route.Config())
		if !current.isActive() && current.pool.ListSigners(current.buildReadyClaim()).Count() <= current.config.FaultLimit() {
			m.manager.pull(current, ring.ClaimReady)
			continue
		}
		for _, v := range append(slices.Clone(ordered.predecessors), ordered) {
			if v.config.Origin == ring.OriginRecovery && v.config.Supersedes(m.config.Ref) && hasAdvancedWithout(current.config, half.config, v.config) {
				m.log("order is void", "successor", v.config.Ref, "current", current.config.Ref)
				m.voidOrders, m.request = append(m.voidOrders, v.hash), nil
			}
		}
	}
}

// hasAdvancedWithout reports whether current comes after half, and neither before nor after the recovery
// ordered. A descendant of ordered would outrank it, and would not belong to the split that made half.
func hasAdvancedWithout(current, half, ordered *ring.Config) bool {
	if !current.Supersedes(half.Ref) || !current.Prefix.Overlaps(ordered.Prefix) || slices.Contains(ordered.Predecessors, current.Hash()) {
		return false
	}
	isSameHalf := current.Prefix == half.Prefix && slices.Equal(current.SplitEpochs, half.SplitEpochs)
	return isSameHalf || current.Compare(ordered.Ref) < 0
}
