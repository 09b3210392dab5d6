package coordinator

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// minStrictGroupCount is the ring size from which some group may well have more colluders than a
// recovery from a majority tolerates. In an even partition, those could fork its range.
const minStrictGroupCount = 128

// arbitration is the supervisor's state as the arbiter of last resort for one group.
// docs/membership.md explains recovery.
type arbitration struct {
	// pendingRequest is the best verified request while the probes for it run, or nil.
	pendingRequest *ring.RecoveryRequest
	// Requests have arrived without a long gap from firstRequestAt to lastRequestAt.
	firstRequestAt, lastRequestAt time.Duration
	// requestDeclinedAt is when a restored supervisor last left a valid request to the operator.
	requestDeclinedAt time.Duration
	// postponedAt is when the probes last suggested a partition, and confirmedAt when they last
	// found most of the members missing that the request replaces.
	postponedAt, confirmedAt time.Duration

	stalledHandoff stalledHandoff

	// recoveryOrderedAt is the time of the latest order.
	recoveryOrderedAt time.Duration
	// pendingReservation is the last one that was sent to this group as an arbiter, until it has succeeded or failed.
	pendingReservation *ring.Reservation
	// reservationRenewedAt is when renewReservations last sent one.
	reservationRenewedAt time.Duration
}

// getOrderTimeout returns the time that an arbiter gets to order a recovery, and that an order gets
// to collect its promises.
func (s *Supervisor) getOrderTimeout() time.Duration {
	return max(s.network.Timing.Heartbeat*3/4, 2*callTimeout)
}

// handleOrderRequest only acknowledges the request. An order goes to all members. Only the operator orders
// a recovery from fewer than a majority: the other members may be recovered too, and no lease or probe excludes that.
func (s *Supervisor) handleOrderRequest(call *rpc.Request, orderRequest *message.OrderRequest) {
	call.Reply(&message.OrderReply{})
	request, now := &orderRequest.RecoveryRequest, s.env.Now()
	stalled := request.Stalled.Config()
	s.learnFromPeer(call, request.Stalled)
	g := s.findStalledGroup(request)
	switch {
	case g == nil, stalled.FindSlot(call.From) < 0, !request.HasMajority():
		return
	case env.IsRecent(g.recoveryOrderedAt, now, s.getOrderTimeout()), g.pendingRequest != nil && request.Compare(g.pendingRequest) <= 0:
		return
	case !s.verifyFromPeer(call, request.Verify):
		return
	case !s.knowsEveryOrder(stalled):
		g.requestDeclinedAt = now
		return
	}
	if !env.IsRecent(g.lastRequestAt, now, 2*s.getOrderTimeout()) {
		g.firstRequestAt = now
	}
	isProbing := g.pendingRequest != nil
	if g.pendingRequest, g.lastRequestAt = request, now; isProbing {
		return
	}
	members, arbiter, slots := s.probeMembers(stalled), s.probeMembers(s.findArbiterConfig(request)), s.probeRing()
	s.env.After(probeTimeout, func() { s.arbitrate(g, members, arbiter, slots) })
}

// findArbiter returns the group that would order request, or nil if there is none.
func (s *Supervisor) findArbiter(request *ring.RecoveryRequest) *group {
	prefix := request.Config.Prefix
	if next, _ := s.groups.findOverlapping(prefix.NextKey().Prefix(ring.MaxDepth)); prefix.Length > 0 && len(next) > 0 {
		return next[0]
	}
	return nil
}

// findArbiterConfig returns the configuration of findArbiter, or nil.
func (s *Supervisor) findArbiterConfig(request *ring.RecoveryRequest) *ring.Config {
	if arbiter := s.findArbiter(request); arbiter != nil {
		return arbiter.config()
	}
	return nil
}

// arbitrate orders the pending request of g, unless its arbiter may yet do so, or the supervisor may be on
// the smaller side of a partition. The probes are those of g, of its arbiter and of the whole ring.
func (s *Supervisor) arbitrate(g *group, members, arbiterMembers, slots *probe) {
	request := g.pendingRequest
	if g.pendingRequest = nil; env.IsRecent(g.recoveryOrderedAt, s.env.Now(), probeTimeout) {
		// The operator has begun an order during the probes, and another reservation would end it.
		return
	}
	stalled, arbiter := request.Stalled.Config(), s.findArbiterConfig(request)
	if !hasQuorumReturned(request, members) {
		g.confirmedAt = s.env.Now()
	} else if s.env.Now()-max(g.confirmedAt, g.firstRequestAt) < 2*s.getOrderTimeout() {
		// The members have returned, and the group will probably withdraw its request.
		return
	}
	canArbiterAct := arbiter != nil && !arbiter.IsListExhausted() && arbiterMembers.answerCount >= arbiter.Quorum()
	if canArbiterAct && s.env.Now()-g.firstRequestAt < s.getOrderTimeout() || s.findStalledGroup(request) != g {
		return
	}
	threshold := computePartitionThreshold(stalled, len(s.groups), slots)
	if request.Reports.Signers.Count() < threshold {
		s.env.Logger().Debug("recovery postponed", "config", stalled.Ref, "probe_count", slots.sentCount, "answer_count", slots.answerCount)
		g.postponedAt = s.env.Now()
		return
	}
	if env.IsRecent(g.postponedAt, s.env.Now(), s.getOrderTimeout()) {
		// The partition may have ended during the probes. Requests, and so probes, can be many seconds apart.
		return
	}
	if stalled.Prefix.Length > 0 {
		// If the reservation fails to exclude a rival order, the members that can promise do not suffice for both. See spec/threshold.pml.
		// But the supervisor may reach members that the signers do not, and an order that lacks promises only stops the reads.
		threshold = max(threshold, min(members.promiserCount-stalled.FaultLimit(), request.Reports.Signers.Count()))
	}
	s.orderRecovery(g, request, threshold, func(error) bool { return false }, func(_ ring.Ref, err error) {
		if err != nil {
			s.env.Logger().Warn("recovery order failed", "config", stalled.Ref, "error", err)
		}
	})
}

// hasQuorumReturned reports whether request is for a lost quorum, but a quorum answers the probe members,
// with most of those that request replaces.
func hasQuorumReturned(request *ring.RecoveryRequest, members *probe) bool {
	stalled, replacedCount := request.Stalled.Config(), 0
	for _, member := range stalled.Members {
		if request.Config.FindSlot(member.ID) < 0 {
			replacedCount++
		}
	}
	return replacedCount > stalled.FaultLimit() && members.promiserCount >= max(stalled.Quorum(), stalled.Size()-replacedCount/2)
}

// computePartitionThreshold returns the fewest promises that are safe if the slots that did not answer
// are behind a partition. On its smaller side no number is, and the result exceeds the group's size.
func computePartitionThreshold(stalled *ring.Config, groupCount int, slots *probe) int {
	switch {
	case 2*slots.answerCount <= slots.sentCount:
		return stalled.Size() + 1
	case groupCount >= minStrictGroupCount && 5*slots.answerCount < 3*slots.sentCount:
		return stalled.StrictMajority()
	default:
		return stalled.Majority()
	}
}
