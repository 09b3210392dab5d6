package group

import (
	"cmp"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/planner"
)

// An ordinary order is valid once a quorum is ready in the epoch that holds it. A group that has just been recovered
// would first have to finish its copies, and adjacent stalled ranges would return minutes apart. So it starts the
// agreement on that epoch at once, with the members that give partial votes, and signs ring.ClaimOrder in place of each
// precommit. A quorum of those fixes the successor like a decision, but starts no handoff and transfers no record. The
// precommits follow once the group is active. If it is recovered again before that, the signers promise only to a plan
// that carries the order. spec/early_order.pml checks that.

// mayOrderEarly reports whether the member may vote on an order although its recovered group is not active.
func (m *membership) mayOrderEarly() bool {
	isCopying := m.config.Origin == ring.OriginRecovery && !m.isActive() && m.state.GetStage() <= lifecycle.StageReady
	return isCopying && m.getCoverage() != lifecycle.ReadNone && m.findEarlyOrder() == nil
}

// isEarlyOrderDue reports whether the member asks for an agreement on an early order.
func (m *membership) isEarlyOrderDue() bool {
	return m.mayOrderEarly() && (m.allowsOrder(true) || m.allowsOrder(false))
}

// findLockedOrder returns the new order in the lock of a recovered group that knows no decision, or nil.
func (m *membership) findLockedOrder() *ring.Order {
	lock := m.agreement.GetState().Lock
	if m.config.Origin != ring.OriginRecovery || len(m.successors) > 0 || lock == nil || lock.Config.Order.Equal(m.config.Order) {
		return nil
	}
	return lock.Config.Order
}

// publishPrecommit publishes the member's latest precommit, or before the activation the statement that stands for it.
func (m *membership) publishPrecommit() {
	state := m.agreement.GetState()
	switch order := m.findLockedOrder(); {
	case state.Precommit.Round == 0:
	case m.isOpen():
		m.publish(state.Precommit)
	case order != nil && state.Precommit.Round == state.GetLockRound():
		m.publish(ring.Claim{Kind: ring.ClaimOrder, Round: state.Precommit.Round, Subject: order.Hash()})
	}
}

// findEarlyOrder returns the order that a quorum has signed, or nil.
func (m *membership) findEarlyOrder() *ring.OrderProof {
	order := m.findLockedOrder()
	if order == nil {
		return nil
	}
	certificate := m.pool.CertifyAny(ring.ClaimOrder, m.config.Quorum())
	if certificate == nil || certificate.Subject != order.Hash() {
		return nil
	}
	return &ring.OrderProof{Arbiter: m.proof, Certificate: certificate, EarlyOrder: order}
}

// hasSignedOrder reports whether the member may have signed an early order that no known decision has settled.
func (m *membership) hasSignedOrder() bool {
	return m.findLockedOrder() != nil && m.agreement.GetState().Precommit.Round > 0
}

// refusesForOrder reports whether the recovery successor lacks an order that the member may have certified: by signing
// it, or by being ready in a recovery that has taken it from a lock. The signers of successor may know of neither.
// spec/order_inheritance.pml checks that.
func (m *membership) refusesForOrder(successor *view) bool {
	firstKey, order := m.config.Prefix.FirstKey(), successor.config.Order
	source := planner.FindSource(describePredecessors(successor.predecessors), func(c *ring.Config) bool { return c.Prefix.Contains(firstKey) })
	if order.Equal(source.LatestOrder) {
		return false
	}
	// The orderer of a plan for both halves checks the Order of the upper one.
	inheritsOrder := successor.config.Prefix.FirstKey() == firstKey
	isReady := m.config.Origin == ring.OriginRecovery && m.state.Has(lifecycle.TookOver)
	return m.hasSignedOrder() || isReady && inheritsOrder && !order.Equal(source.Order)
}

// findLatestOrder returns the order that a recovery inherits from v.
func (v *view) findLatestOrder() *ring.Order {
	switch {
	case v.member != nil:
		return cmp.Or(v.member.findLockedOrder(), v.config.Order)
	case v.observed.Lock != nil:
		return v.observed.Lock.Config.Order
	default:
		return v.config.Order
	}
}

// needsLockOfOthers reports whether v is a recovery without the local peer that can give an early order. A member of the
// stalled group that v has evicted signs the next plan too, and must derive the same one as the members of v.
func (v *view) needsLockOfOthers() bool {
	return v.member == nil && v.config.Origin == ring.OriginRecovery && !v.isActive()
}

// observeLock keeps lock, which may be nil, if the peer needs it and it is the highest valid one.
func (v *view) observeLock(lock *message.Lock) {
	if v.needsLockOfOthers() && agreement.IsValidLock(v.config, lock) && lock.Prevotes.Round > v.observed.GetLockRound() {
		v.observed.Lock = lock
	}
}

// prepareEarlyOrder does the periodic work of an arbiter that is not active. A countersignature keeps the proofs of the
// earlier recoveries out of its order.
func (m *membership) prepareEarlyOrder() {
	if !m.mayOrderEarly() || !m.arbiter.HasPendingRequest() {
		return
	}
	m.arbiter.SampleConnectivity()
	if len(m.proof.Steps) > 0 && m.isFirstAnnouncer() && m.tryStartInterval(&m.announcedAt, m.timing.Tick) {
		m.announce()
	}
}
