package group

import (
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/recovery"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

func (m *membership) newArbiter() *recovery.Arbiter {
	return recovery.NewArbiter(recovery.ArbiterOptions{
		Env: m.env, Transport: m.transport, Network: m.network, Router: m.router, Config: m.config, Slot: m.slot,
		RequestLifetime: m.timing.stall, SampleInterval: m.timing.tick,
		PickSlot: m.pickSlot, OnChange: func() { m.scheduleTick(m.timing.debounce) },
	})
}

func (g *Manager) handleOrderRequest(request *rpc.Request, orderRequest *message.OrderRequest) {
	reply, prefix := &message.OrderReply{}, orderRequest.Config.Prefix
	for _, m := range g.memberships {
		if !m.isArbiterOf(prefix) {
			continue
		}
		if orderRequest.CanFollow(m.config.Order) {
			if m.isOpen() {
				m.arbiter.AcceptRequest(&orderRequest.RecoveryRequest)
			}
		} else if ready := m.certifyReady(); ready != nil {
			reply.Order = &ring.OrderProof{Arbiter: m.proof, Ready: ready}
		}
	}
	request.Reply(reply)
}

// allowsOrder reports whether the member may vote for the result of deriveOrder.
func (m *membership) allowsOrder(isStrict bool) bool {
	if reservation := m.findBindingReservation(); reservation != nil {
		return isStrict == reservation.Strict
	}
	if m.proof.Base.Generation < m.config.Generation {
		// A recovery may have lost a reservation. The supervisor renews that before it countersigns (spec/recovered_arbiter.pml).
		return false
	}
	// If the arbiter has regained its own quorum, the stalled group has probably regained one too.
	return !env.IsRecent(m.partitionedAt, m.env.Now(), m.timing.batch) && m.arbiter.AllowsOrder(isStrict)
}

func (m *membership) deriveOrder(isStrict bool) *ring.Config {
	order := m.arbiter.BuildOrder(isStrict)
	if reservation := m.findBindingReservation(); reservation != nil {
		order = reservation.BuildOrder()
		order.Strict = isStrict
	}
	if order == nil {
		return nil
	}
	next := draftSuccessor(m.config, ring.OriginChange)
	next.Order = order
	return next
}
