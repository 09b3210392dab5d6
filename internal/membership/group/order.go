package group

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/recovery"
	"pollen.example/pollen/internal/network/rpc"
)

// This file orders the recoveries of the range before the member's own. recovery.Arbiter holds the request and decides
// whether it deserves an order; the group then decides that order as part of its next configuration.

func (m *membership) newArbiter() *recovery.Arbiter {
	return recovery.NewArbiter(recovery.ArbiterOptions{
		Env: m.env, Transport: m.transport, Network: m.network, Router: m.router, Config: m.config, Slot: m.slot,
		RequestLifetime: m.timing.Stall, SampleInterval: m.timing.Tick,
		IsPartitioned: func() bool { return m.stallDetector.IsIsolated() || m.areSuspectsReturning() },
		OnChange:      func() { m.scheduleTick(m.timing.Debounce / 5) },
	})
}

// isArbiterOf reports whether the group holds the key after prefix.
func (m *membership) isArbiterOf(prefix keyspace.Prefix) bool {
	return m.proof != nil && !m.isReplaced() && m.config.Prefix.Contains(prefix.NextKey()) && !m.config.Prefix.Overlaps(prefix)
}

// handleOrderRequest replies with the group's latest order if that answers the request, or excludes it.
func (g *Manager) handleOrderRequest(request *rpc.Request, orderRequest *message.OrderRequest) {
	reply := &message.OrderReply{}
	for _, m := range g.memberships {
		if !m.isArbiterOf(orderRequest.Config.Prefix) {
			continue
		}
		if early := m.findEarlyOrder(); early != nil && !recovery.NeedsNewOrder(orderRequest, early.EarlyOrder) {
			reply.Order = early
		} else if recovery.NeedsNewOrder(orderRequest, m.config.Order) {
			if m.mayVote() {
				m.arbiter.AcceptRequest(orderRequest)
			}
		} else if ready := m.certifyReady(); ready != nil {
			reply.Order = &ring.OrderProof{Arbiter: m.proof, Certificate: ready}
		}
	}
	request.Reply(reply)
}

// allowsOrder reports whether the member may vote for the result of deriveOrder.
func (m *membership) allowsOrder(isStrict bool) bool {
	// If the arbiter has regained its own quorum, the stalled group has probably regained one too.
	return m.arbiter.AllowsOrder(isStrict, m.areSuspectsReturning() || m.awaitsList())
}
