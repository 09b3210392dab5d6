package coordinator

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/recovery"
	"pollen.example/pollen/internal/network/rpc"
)

// orderRequests is the supervisor's state as the orderer of one group.
// docs/membership.md explains recovery.
type orderRequests struct {
	// pendingRequest is the best verified request while the probes for it run, or nil.
	pendingRequest *ring.RecoveryRequest
	// Requests have arrived without a long gap from firstRequestAt to lastRequestAt.
	firstRequestAt, lastRequestAt time.Duration
	// declinedOrderers are those of the valid request that the supervisor last left to the operator, at
	// requestDeclinedAt.
	declinedOrderers  ring.Orderers
	requestDeclinedAt time.Duration
	// postponedAt is when the probes last suggested a partition, and confirmedAt when they last
	// found most of the members missing that the request replaces. returnedAt is when hasQuorumReturned was last true.
	postponedAt, confirmedAt, returnedAt time.Duration

	stalledHandoff stalledHandoff

	// recoveryOrderedAt is the time of the latest order.
	recoveryOrderedAt time.Duration
}

// getOrderTimeout returns the time that an order gets to collect its promises.
func (s *Supervisor) getOrderTimeout() time.Duration {
	return max(s.network.Timing.Heartbeat*3/4, 2*callTimeout)
}

// handleOrderRequest replies only with an order that the supervisor has sent before. A new one goes to all members.
// Only the operator gets a recovery from fewer than a majority: the other members may be running, and no lease or probe
// excludes that.
func (s *Supervisor) handleOrderRequest(call *rpc.Request, orderRequest *message.OrderRequest) {
	if s.network.IsSupervisor(call.From) {
		s.handlePermit(call, orderRequest)
		return
	}
	request, now := &orderRequest.RecoveryRequest, s.env.Now()
	call.Reply(&message.OrderReply{Order: s.signSentOrder(request.Config)})
	stalled := request.Stalled.Config()
	s.learnFromPeer(call, request.Stalled)
	g := s.findStalledGroup(request)
	switch {
	case g == nil, stalled.FindSlot(call.From) < 0, !request.HasMajority(), !request.Orderers().IncludesSupervisor():
		return
	case env.IsRecent(g.recoveryOrderedAt, now, s.getOrderTimeout()), g.pendingRequest != nil && request.Compare(g.pendingRequest) <= 0:
		return
	case !s.verifyFromPeer(call, request.Verify):
		return
	case s.checkOrderers(request.Orderers()) != nil:
		g.declinedOrderers, g.requestDeclinedAt = request.Orderers(), now
		return
	}
	if !env.IsRecent(g.lastRequestAt, now, 2*s.getOrderTimeout()) {
		g.firstRequestAt = now
	}
	isProbing := g.pendingRequest != nil
	g.pendingRequest, g.lastRequestAt = request, now
	if isProbing {
		return
	}
	members, slots := s.probeMembers(stalled), s.probeRing()
	s.env.After(promptProbeDelay, func() {
		// Later answers could only confirm that the supervisor is connected, while the range is unavailable. They can
		// also show that a partition has ended, if some of the replaced members have answered already.
		delay, replaced := probeTimeout-promptProbeDelay, stalled.ListAbsentFrom(request.Config)
		areReturning := 8*(members.promisers&replaced).Count() > replaced.Count()
		if !areReturning && computePartitionThreshold(stalled, len(s.groups), slots) == stalled.Majority() {
			delay = 0
		}
		s.env.After(delay, func() { s.evaluateRequest(g, members, slots) })
	})
}

// evaluateRequest orders the pending request of g, unless the supervisor may be on the smaller side of a partition.
// The probes are those of g and of the whole ring.
func (s *Supervisor) evaluateRequest(g *group, members, slots *probe) {
	request := g.pendingRequest
	g.pendingRequest = nil
	if env.IsRecent(g.recoveryOrderedAt, s.env.Now(), probeTimeout) {
		// The operator has begun an order during the probes.
		return
	}
	stalled := request.Stalled.Config()
	if hasQuorumReturned(request, members) {
		g.returnedAt = s.env.Now()
	}
	// The load after a partition makes single probes miss most members.
	if !env.IsRecent(g.returnedAt, s.env.Now(), s.getOrderTimeout()) {
		g.confirmedAt = s.env.Now()
	} else if s.env.Now()-max(g.confirmedAt, g.firstRequestAt) < 2*s.getOrderTimeout() {
		// The members have returned, and the group will probably withdraw its request.
		return
	}
	if s.findStalledGroup(request) != g || s.postponesShrink(g, request) {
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
	s.orderRecovery(g, request, threshold, func(_ ring.Ref, err error) {
		if err != nil {
			s.env.Logger().Warn("recovery order failed", "config", stalled.Ref, "error", err)
		}
	})
}

// hasQuorumReturned reports whether request is for a lost quorum, but a third of those that it replaces answer the probe members,
// and make a quorum with the others. Its signers count without an answer: after a partition, the paths to them take time.
func hasQuorumReturned(request *ring.RecoveryRequest, members *probe) bool {
	stalled := request.Stalled.Config()
	replaced := stalled.ListAbsentFrom(request.Config)
	hasQuorum := (members.promisers | request.Reports.Signers).Count() >= stalled.Quorum()
	return replaced.Count() > stalled.FaultLimit() && hasQuorum && 3*(members.promisers&replaced).Count() >= replaced.Count()
}

// computePartitionThreshold returns the fewest promises that are safe if the slots that did not answer
// are behind a partition. On its smaller side no number is, and the result exceeds the group's size.
func computePartitionThreshold(stalled *ring.Config, groupCount int, slots *probe) int {
	switch recovery.ClassifyProbes(slots.answerCount, slots.sentCount, groupCount) {
	case recovery.Isolated:
		return stalled.Size() + 1
	case recovery.Divided:
		return stalled.StrictMajority()
	default:
		return stalled.Majority()
	}
}
