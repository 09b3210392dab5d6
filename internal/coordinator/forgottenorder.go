package coordinator

import (
	"bytes"
	"encoding/hex"
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// A restored supervisor cannot renew a reservation that its store lacks. So it withholds the countersignature of a recovered
// arbiter until the range before that has taken a new list, which no forgotten order replaces. It then reserves that
// configuration like an order, so that the arbiter refuses the requests of all earlier ones. See spec/recovered_arbiter.pml.

// forgottenOrderStatePrefix marks such arbiters. The value is the supervisor's key: once that is revoked, their proofs are invalid
// without a countersignature, and they could take no list.
const forgottenOrderStatePrefix = "supervisor/forgotten-order/"

func buildForgottenOrderStateName(arbiter keyspace.Prefix) string {
	key := arbiter.FirstKey()
	return forgottenOrderStatePrefix + hex.EncodeToString(key[:])
}

// hasUnsignedRecovery reports whether the verified proof is new, and follows a recovery that may have lost a forgotten reservation.
// A shortened proof has no step for that recovery.
func (s *Supervisor) hasUnsignedRecovery(proof *ring.Proof) bool {
	config := proof.Config()
	return proof.Base.Generation < config.Generation && config.Prefix.Length > 0 && s.isLearnable(config) && !s.knowsReservedOrder(config.Prefix)
}

func (s *Supervisor) markForgottenOrder(arbiter keyspace.Prefix) {
	id := s.key.ID()
	s.store.SetState(buildForgottenOrderStateName(arbiter), id[:])
}

// knowsReservedOrder reports whether the store has the latest order that the supervisor has reserved with arbiter, if there is one.
func (s *Supervisor) knowsReservedOrder(arbiter keyspace.Prefix) bool {
	order := s.reservedOrders[arbiter.FirstKey()]
	return s.getHistoryStart() == 0 || order != nil && s.knowsEveryOrder(order.request.Stalled.Config())
}

// mayHaveForgottenOrder reports whether g has the mark of markForgottenOrder.
func (s *Supervisor) mayHaveForgottenOrder(g *group) bool {
	if g.ref.Generation == 0 || g.prefix().Length == 0 {
		return false
	}
	mark := s.store.State(buildForgottenOrderStateName(g.prefix()))
	hasMarked := func(id identity.ID) bool { return bytes.Equal(mark, id[:]) }
	return hasMarked(s.key.ID()) || slices.ContainsFunc(s.network.PreviousSupervisorKeys, hasMarked)
}

// replaceForgottenOrder removes the mark of arbiter once the configuration of previous, the group before it in the table, can stand for that order.
func (s *Supervisor) replaceForgottenOrder(previous, arbiter *group) {
	if !s.mayHaveForgottenOrder(arbiter) {
		return
	}
	// The range before it has had no list yet if the proof was nearly full at the start.
	hadTimeForList := s.relearning == nil && s.env.Now() >= s.ringLearnedAt+s.network.Timing.ListInterval
	if hadTimeForList && isNearlyFull(s.router.Find(arbiter.prefix().FirstKey())) {
		// The group would stop replacing its members, and so be lost like its neighbour.
		s.env.Logger().Warn("recovered group countersigned although the range before it has taken no list", "config", arbiter.ref)
		s.removeForgottenOrder(arbiter)
		return
	}
	if previous.prefix().NextKey() != arbiter.prefix().FirstKey() {
		return
	}
	if !s.knowsEveryOrder(previous.config()) {
		if previous.list == nil {
			// In a large ring, the first lists after a restart are spread over minutes.
			previous.nextListAt = 0
		}
		return
	}
	if !s.knowsReservedOrder(arbiter.prefix()) {
		s.saveReservedOrder(&reservedOrder{request: buildBarrierRequest(previous.config())})
	}
	s.removeForgottenOrder(arbiter)
}

func (s *Supervisor) removeForgottenOrder(arbiter *group) {
	s.store.SetState(buildForgottenOrderStateName(arbiter.prefix()), nil)
	s.releaseProof(arbiter)
}

// isNearlyFull reports whether proof, which may be nil, has three quarters of the steps or of the size at which a group stops changing.
func isNearlyFull(proof *ring.Proof) bool {
	return proof != nil && (len(proof.Steps) > ring.MaxProofSteps*3/4 || len(wire.Encode(proof)) > ring.MaxProofSize*3/4)
}

// buildBarrierRequest returns a request for config itself, as if from its previous epoch. A reservation needs no signatures of members.
// Its order starts no recovery, and only the requests of config and its successors can follow it.
func buildBarrierRequest(config *ring.Config) ring.RecoveryRequest {
	earlier := *config
	earlier.Epoch--
	return ring.RecoveryRequest{
		Succession: ring.Succession{Config: config, Predecessors: []*ring.Config{&earlier}},
		Stalled:    &ring.Proof{Base: &earlier}, Reports: &ring.Certificate{Claim: ring.Claim{Kind: ring.ClaimStall}},
	}
}
