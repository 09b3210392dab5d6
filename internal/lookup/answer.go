package lookup

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

func (r *Router) handleRouteRequest(request *rpc.Request, m *message.RouteRequest) {
	if m.Held == nil && m.Exact == nil && r.isShedding() && r.transport.GetQueueDelay() > maxHotRouteDelay {
		// Whole routes for a crowd would delay the hints that send it to the aggregators.
		return
	}
	var proof *ring.Proof
	if answer := r.chooseAnswer(m); answer != nil {
		proof = answer.proof
	}
	request.Reply(m.BuildReply(proof))
}

func (r *Router) handleReferralRequest(request *rpc.Request, m *message.ReferralRequest) {
	referral := new(message.Referral)
	if answer := r.chooseAnswer(&message.RouteRequest{Target: m.Target}); answer != nil {
		config := answer.config
		referral.Prefix = config.Prefix
		referral.HasRoute = config.Prefix.Overlaps(m.Target) && (answer.monitors == 0 || config.FindSlot(r.transport.Self()) >= 0)
		referral.IsHot = r.isShedding()
		slots := slices.Collect(answer.monitors.All())
		for _, index := range r.env.Random().Perm(len(slots)) {
			if !referral.HasRoute && len(referral.Monitors) < min(int(m.MonitorCount), message.MaxReferralMonitors) {
				referral.Monitors = append(referral.Monitors, config.Members[slots[index]])
			}
		}
	}
	request.Reply(referral)
}

// chooseAnswer returns the route that helps the sender of m most, or nil.
func (r *Router) chooseAnswer(m *message.RouteRequest) *route {
	if m.Exact != nil {
		return r.table.findRef(*m.Exact)
	}
	staleBefore := r.env.Now() - staleRouteAge
	owner := r.table.find(m.Target)
	switch {
	case owner != nil && m.Held != nil && owner.config.Compare(*m.Held) <= 0 && owner.isConfirmedSince(staleBefore):
		return nil
	case owner != nil && (owner.isConfirmedSince(staleBefore) || owner.config.FindSlot(r.transport.Self()) >= 0):
		return owner
	}
	return r.table.findBest(func(other *route) int {
		score := int(other.config.Prefix.CommonLength(m.Target))
		if other.isConfirmedSince(staleBefore) {
			score += ring.MaxDepth + 1
		}
		return score
	})
}
