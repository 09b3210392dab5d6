package group

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
)

// applyOrder handles a recovery that is ordered and not yet proven. The peer promises in each
// predecessor where it holds a slot, also one that it has not heard of before.
func (g *Manager) applyOrder(successor *view) {
	for _, m := range g.memberships {
		if m.mergeRelease != nil && !successor.succeeds(m.view) && successor.succeeds(m.mergeRelease.predecessors[0]) {
			m.applyUpperOrder(successor)
		}
	}
	for _, predecessor := range successor.predecessors {
		m := g.join(predecessor)
		if m == nil || successor == m.promised || successor == m.ordered || m.isVoid(successor) {
			continue
		}
		if m.isOrderObsolete(successor) {
			continue
		}
		m.ordered, m.orderedAt = successor, g.env.Now()
		if m.mayPromise(successor) {
			m.promise(successor)
		}
		m.save()
	}
}

// applyUpperOrder handles, in a lower half, an order for the upper half that has released its range.
func (m *membership) applyUpperOrder(successor *view) {
	if successor.sharesPredecessor(m.mergeRelease.predecessors[0]) {
		m.outdatedOrder = successor
	} else if m.stalled {
		// The supervisor repeats an order that the upper half has missed to the stalled lower half.
		m.notifyOne(m.mergeRelease.config, m.mergeRelease.config.AllSlots(), successor)
	}
}

// sharesPredecessor reports whether v and other take over from a common configuration.
func (v *view) sharesPredecessor(other *view) bool {
	return slices.ContainsFunc(v.config.Predecessors, func(hash ring.Hash) bool { return slices.Contains(other.config.Predecessors, hash) })
}

// mayPromise reports whether successor also replaces every configuration that the member may
// have helped to take over: decided successors, and the recovery that it promised to before.
func (m *membership) mayPromise(successor *view) bool {
	if m.promised == nil && m.isOutdatedOrder(successor) || m.refusesForOrder(successor) || m.lacksOmittedState(successor) {
		return false
	}
	viable := m.listRecoveryPredecessors()
	isOmitted := func(v *view) bool { return slices.Contains(viable, v) && !successor.succeeds(v) }
	return !slices.ContainsFunc(m.listViableSuccessors(), isOmitted) && !isOmitted(m.promised)
}

// promise gives this configuration up: the member no longer answers, votes or retires in it,
// and is a source only for successor.
func (m *membership) promise(successor *view) {
	if m.promised != nil && successor.config.Compare(m.promised.config.Ref) <= 0 {
		return
	}
	m.markPromised(successor)
	m.orderedAt, m.stalled, m.request = m.env.Now(), false, nil
	m.stopTransfers()
	m.log("promised", "successor", successor.config.Ref)
	m.startServing()
}

// buildPromiseClaim returns a claim whose round follows the rank of successor, so that a later promise
// replaces an earlier one in every pool. One bit stands for the reset number, which rises in a recovery only if
// that includes a merge with a range that was reset.
func buildPromiseClaim(successor *view) ring.Claim {
	round := successor.config.Generation<<32 | successor.config.Epoch
	hasEarlierReset := func(v *view) bool { return v.config.ResetNumber() < successor.config.ResetNumber() }
	if slices.ContainsFunc(successor.predecessors, hasEarlierReset) {
		round |= 1 << 63
	}
	return ring.Claim{Kind: ring.ClaimPromise, Round: round, Subject: successor.hash}
}

// advanceRecovery publishes the promise, and proves a successor once enough have promised.
func (m *membership) advanceRecovery() {
	if m.config.Origin == ring.OriginRecovery && m.ordered != nil && m.ordered != m.promised && !m.isVoid(m.ordered) && m.mayPromise(m.ordered) {
		// A later lock or the end of the takeover can have ended the refusal.
		m.promise(m.ordered)
	}
	if m.promised != nil {
		m.publish(buildPromiseClaim(m.promised))
	}
	for _, successor := range m.listUnprovenRecoveries() {
		if recoveryProof := buildRecoveryProof(successor); recoveryProof != nil && m.proof != nil && successor.proof == nil {
			description := &message.Description{
				Succession: successor.describe().Succession,
				Proof:      m.proof.Extend(ring.Step{Config: successor.config, Recovery: recoveryProof}),
			}
			if !isDecodable(description) {
				// The recovery waits for a countersignature of this configuration, or of the arbiter.
				continue
			}
			m.manager.applyDescription(description)
			m.notify(successor.config, successor.config.AllSlots(), successor)
		}
	}
}

// isDecodable reports whether other peers, and this one after a restart, can decode description.
func isDecodable(description *message.Description) bool {
	proof := description.Proof
	return len(proof.Steps) <= ring.MaxProofSteps && proof.CountNesting() <= ring.MaxProofNesting &&
		len(wire.Encode(description)) < rpc.MaxMessageSize
}

// buildRecoveryProof returns nil while a predecessor of successor lacks promises.
func buildRecoveryProof(successor *view) *ring.RecoveryProof {
	recoveryProof := &ring.RecoveryProof{Order: *successor.order}
	for _, predecessor := range successor.predecessors {
		certificate := predecessor.pool.Certify(buildPromiseClaim(successor), successor.order.Threshold(predecessor.config))
		if certificate == nil {
			return nil
		}
		recoveryProof.Promises = append(recoveryProof.Promises, ring.Promises{Config: predecessor.config, Certificate: certificate})
	}
	return recoveryProof
}

// pullRecoveryFacts spreads the orders and collects the promises to them.
func (m *membership) pullRecoveryFacts() {
	m.announceProgress()
	for _, successor := range m.listUnprovenRecoveries() {
		m.checkOtherHalves(successor)
		for _, predecessor := range successor.predecessors {
			m.manager.pull(predecessor, ring.ClaimPromise)
			missing := predecessor.config.AllSlots() &^ predecessor.pool.ListSigners(buildPromiseClaim(successor))
			m.notifyOne(predecessor.config, missing, successor)
		}
	}
}
