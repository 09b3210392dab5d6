package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/ring"
)

// handoff is a member's state in taking a range over and in passing it on.
type handoff struct {
	// ready, retired and successors are durable. A member with a successor is frozen.
	ready, retired bool
	successors     []*view

	// caughtUp is set once this process knows that its store is not from an old disk.
	caughtUp bool
	// hasTakenOver is set if the member became ready in this process.
	hasTakenOver bool
	// served holds the successors for which the freeze or promise is durable.
	served         []*view
	reportedActive bool

	createdAt, frozenAt, replacedAt                   time.Duration
	cancelTakeover, cancelLateTakeover, cancelCatchUp env.Cancel
}

// freeze stops writes in this configuration, because successor is decided.
func (m *membership) freeze(successor *view) {
	if slices.Contains(m.successors, successor) || len(m.successors) >= maxSuccessors {
		return
	}
	m.successors = append(m.successors, successor)
	m.frozenAt = m.env.Now()
	m.cancelRound.Stop()
	m.log("frozen", "successor", successor.config.Ref)
	m.startServing()
	m.notify(successor.config, listNewcomers(m.config, successor.config), successor)
}

// listNewcomers returns the slots of successor whose members are not in predecessor.
func listNewcomers(predecessor, successor *ring.Config) (newcomers ring.Slots) {
	for slot, member := range successor.Members {
		if predecessor.FindSlot(member.ID) < 0 {
			newcomers = newcomers.With(slot)
		}
	}
	return newcomers
}

// listServedViews returns the configurations for which the member is a source.
func (m *membership) listServedViews() []*view {
	if m.promised != nil {
		return []*view{m.promised}
	}
	return slices.Clone(m.successors)
}

// startServing makes the member a source for its successors, once its freeze or promise is durable.
func (m *membership) startServing() {
	m.save()
	served := m.listServedViews()
	m.store.Sync(func() {
		m.served = served
		m.pushDigests()
	})
}

// listReplacements returns the proven configurations that take the range over from this member.
func (m *membership) listReplacements() []*view {
	if m.promised != nil && m.promised.proof != nil {
		return []*view{m.promised}
	}
	return slices.DeleteFunc(slices.Clone(m.successors), func(v *view) bool { return v.config.Origin == ring.OriginYield })
}

// areAllReplacements reports whether the member has replacements and each satisfies condition.
func (m *membership) areAllReplacements(condition func(*view) bool) bool {
	if len(m.successors) == 0 && m.promised == nil {
		return false
	}
	replacements := m.listReplacements()
	return len(replacements) > 0 && !slices.ContainsFunc(replacements, func(v *view) bool { return !condition(v) })
}

// isReplaced reports whether the successors are active.
func (m *membership) isReplaced() bool { return m.areAllReplacements((*view).isActive) }

func (m *membership) isLingerOver() bool {
	return m.replacedAt != 0 && m.env.Now()-m.replacedAt > m.timing.linger
}

func (m *membership) advanceHandoff() {
	for _, v := range append(m.listReplacements(), m.view) {
		v.updateActivation()
		m.publishRoute(v)
	}
	if m.proof != nil && m.promised == nil {
		m.acquireState()
		m.confirmYield()
		m.retireIfSuccessorsAreReady()
	}
	if m.isActive() && !m.reportedActive {
		m.reportedActive = true
		m.inheritRecoveryPlans()
		m.save()
		m.counters.count(m.config.Origin)
		m.log("active")
		if m.proof != nil && len(m.proof.Steps) > 0 && m.isFirstAnnouncer() {
			m.announce()
		}
		m.scheduleTick(m.timing.debounce)
	}
	if m.replacedAt == 0 && m.isReplaced() {
		m.replacedAt = m.env.Now()
		m.stopTransfers()
	}
}

func (m *membership) retireIfSuccessorsAreReady() {
	if !m.retired && m.areAllReplacements(func(v *view) bool { return v.isActive() || v.certifyReady() != nil }) {
		m.retired = true
	}
	if m.retired {
		m.publish(ring.Claim{Kind: ring.ClaimRetire})
	}
}

// acquireState starts the transfers that the member needs before it may vote.
func (m *membership) acquireState() {
	if !m.ready && len(m.config.Predecessors) == 0 {
		m.finishTakeover()
	}
	if m.ready {
		m.publish(m.buildReadyClaim())
	}
	if m.caughtUp || m.retired || m.replacedAt != 0 {
		return
	}
	if !m.ready && m.cancelTakeover == nil && m.isComplete() {
		m.startTakeover()
	}
	if !m.ready && m.cancelLateTakeover == nil && m.isLate() {
		m.startLateTakeover()
	}
	if m.ready && m.cancelCatchUp == nil {
		m.cancelCatchUp = m.mergeFromQuorum(reconcile.Merge{
			Sources: m.config, BuildScope: m.buildCatchUpScope, Prefix: m.config.Prefix, Threshold: m.config.Quorum(),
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
	hasSources := m.isActive() || m.pool.present[ring.ClaimReady].Count() > m.config.FaultLimit()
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
	m.stopTransfers()
	m.Manager.advance()
}

func (m *membership) stopTransfers() {
	m.cancelTakeover.Stop()
	m.cancelLateTakeover.Stop()
	m.cancelCatchUp.Stop()
}

// pullHandoffFacts repairs the lost statements and notifications of a handoff.
func (m *membership) pullHandoffFacts() {
	if m.yielded != nil && len(m.successors) == 0 && !m.isYieldConfirmed() {
		m.pull(m.yielded.predecessors[0], ring.ClaimYield)
	}
	if !m.isActive() && m.config.Origin != ring.OriginRecovery {
		for _, predecessor := range m.predecessors {
			if predecessor.member == nil || predecessor.member.retired {
				m.pull(predecessor, ring.ClaimRetire)
			}
		}
	}
	for _, replacement := range m.listReplacements() {
		if !m.isFullyKnown(replacement.tag) {
			m.completeView(replacement)
		}
		if replacement.member == nil {
			m.pull(replacement, ring.ClaimReady)
		}
		m.notifyUnreadyMember(replacement)
	}
	// The predecessors stop at the activation, which needs only a quorum.
	if m.isActive() && len(m.predecessors) > 0 && m.env.Now()-m.createdAt < m.timing.batch {
		m.notifyUnreadyMember(m.view)
	}
}

// notifyUnreadyMember tells one member of v that has not announced ready about its slot.
func (m *membership) notifyUnreadyMember(v *view) {
	m.notifyOne(v.config, v.config.AllSlots()&^v.pool.present[ring.ClaimReady], v)
}

// repair runs anti-entropy with a random member.
func (m *membership) repair() {
	if m.caughtUp && m.promised == nil && m.isDue(&m.repairedAt, m.load.scaleTimeout(m.timing.repair)) {
		m.pullFromRandomMember(m.view, &m.repairing)
	}
}
