package group

import (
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
		if m.proof == nil || m.isReplaced() || !m.config.Prefix.Contains(prefix.NextKey()) || m.config.Prefix.Overlaps(prefix) {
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

func (m *membership) deriveOrder(isStrict bool) *ring.Config {
	order := m.arbiter.BuildOrder(isStrict)
	if order == nil {
		return nil
	}
	next := draftSuccessor(m.config, ring.OriginChange)
	next.Order = order
	return next
}
