package group

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/ring"
)

// acquireState starts the transfers that the member needs before it may vote.
func (m *membership) acquireState() {
	if !m.ready && len(m.config.Predecessors) == 0 {
		m.finishTakeover()
	}
	if m.ready {
		m.publish(m.buildReadyClaim())
	}
	m.resumeWrites()
	if m.caughtUp || m.retired || m.replacedAt != 0 {
		return
	}
	if !m.ready && m.cancelTakeover == nil && m.isComplete() {
		m.startTakeover()
	}
	if !m.ready && m.cancelLateTakeover == nil && m.isLate() {
		m.startLateTakeover()
	}
	// The late takeover needs half as many sources, and both share the uplink of a member that is slow.
	if m.cancelLateTakeover != nil && m.isActive() {
		m.cancelTakeover.Stop()
	}
	if m.ready && m.cancelCatchUp == nil {
		m.cancelCatchUp = m.mergeFromQuorum(reconcile.Merge{
			Sources: m.config, BuildScope: m.buildCatchUpScope, Prefix: m.config.Prefix, Threshold: m.config.Quorum(),
			OnRunning: m.markRunning,
		}, m.finishCatchUp)
	}
}

// buildCatchUpScope accepts frozen sources only once the member is frozen too. So a member that
// lost its freeze with an old disk cannot catch up without learning the decision again.
func (m *membership) buildCatchUpScope() reconcile.Scope {
	if len(m.successors) > 0 {
		return buildCopyScope(m.view)
	}
	return reconcile.Scope{Source: m.tag}
}

// startTakeover merges the state of every predecessor.
func (m *membership) startTakeover() {
	var cancels []env.Cancel
	remainingCount := len(m.predecessors)
	for _, predecessor := range m.predecessors {
		scope := reconcile.Scope{Source: predecessor.tag, Successor: m.tag}
		request := reconcile.Merge{
			Sources: predecessor.config, BuildScope: func() reconcile.Scope { return scope },
			Prefix: m.config.Prefix, Threshold: predecessor.config.Quorum(),
		}
		if request.Prefix.Covers(predecessor.config.Prefix) {
			request.Prefix = predecessor.config.Prefix
		}
		if m.config.Origin == ring.OriginRecovery {
			request.Threshold, request.WaitsForAll = predecessor.config.Majority(), true
			if m.order != nil {
				request.Threshold = m.order.Threshold(predecessor.config)
			}
		}
		cancels = append(cancels, m.mergeFromQuorum(request, func() {
			if remainingCount--; remainingCount == 0 {
				m.finishTakeover()
				m.Manager.advance()
			}
		}))
	}
	m.cancelTakeover = func() {
		for _, cancel := range cancels {
			cancel()
		}
	}
}

// isLate reports whether the takeover is overdue, and enough other members have finished theirs.
func (m *membership) isLate() bool {
	hasSources := m.isActive() || m.pool.ListPresent(ring.ClaimReady).Count() > m.config.FaultLimit()
	return hasSources && m.env.Now()-m.createdAt > m.load.scaleTimeout(m.timing.grace)
}

// startLateTakeover merges the state of one honest ready member, which includes that of the
// predecessors. Those are dropped after a while. An active configuration has enough such sources
// even if FaultLimit members have failed.
func (m *membership) startLateTakeover() {
	m.cancelLateTakeover = m.mergeFromQuorum(reconcile.Merge{
		Sources: m.config, BuildScope: func() reconcile.Scope { return buildCopyScope(m.view) },
		Prefix: m.config.Prefix, Threshold: m.config.FaultLimit() + 1,
	}, func() {
		m.finishTakeover()
		m.Manager.advance()
	})
}

// finishTakeover makes the member ready. A restarted process may have acknowledged writes in
// this configuration that its disk has lost, so it also catches up, unless a predecessor that
// was current in this process shows that the configuration is new to it.
func (m *membership) finishTakeover() {
	m.ready, m.hasTakenOver = true, true
	m.log("ready")
	isContinuing := slices.ContainsFunc(m.predecessors, func(v *view) bool { return v.member != nil && v.member.caughtUp })
	m.caughtUp = m.store.IsNew() || isContinuing
	m.stopTransfers()
}

func (m *membership) finishCatchUp() {
	m.caughtUp = true
	m.log("caught up")
	m.announceCatchUp()
	m.stopTransfers()
	m.Manager.advance()
}

func (m *membership) stopTransfers() {
	m.cancelTakeover.Stop()
	m.cancelLateTakeover.Stop()
	m.cancelCatchUp.Stop()
}
