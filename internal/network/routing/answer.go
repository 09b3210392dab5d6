package routing

import (
	"slices"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

func (r *Router) handleRouteRequest(request *rpc.Request, m *message.RouteRequest) {
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: estimateReplySize(m)}) {
		return
	}
	reply := new(message.RouteReply)
	if answer := r.chooseAnswer(m); answer != nil {
		reply = m.BuildReply(answer.Proof)
		reply.Hints = answer.Hints
	} else if held := r.table.find(m.Target); held != nil && m.Held != nil && held.Config.Ref == *m.Held {
		reply.Hints = held.Hints
	}
	request.Reply(reply)
}

func (r *Router) handleReferralRequest(request *rpc.Request, m *message.ReferralRequest) {
	count, distances := min(int(m.EntryCount), message.MaxRowEntries), directory.Distances(m.Distances)
	if len(m.Targets) == 0 || !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: len(m.Targets) * count * entrySize}) {
		return
	}
	if len(distances) == 0 {
		// The requester has chosen a near peer to ask.
		distances = r.ranker.Distances
	}
	referral := new(message.Referral)
	for _, target := range m.Targets {
		row := r.findRow(target, distances, count, r.chooseAnswer(&message.RouteRequest{Target: target, Held: m.Held}))
		isListed := slices.ContainsFunc(referral.Rows, func(other message.Row) bool { return other.Prefix == row.Prefix })
		if len(row.Entries) > 0 && !isListed {
			referral.Rows = append(referral.Rows, row.Row)
		}
	}
	request.Reply(referral)
}

// chooseAnswer returns the route that helps the sender of m most, or nil.
func (r *Router) chooseAnswer(m *message.RouteRequest) *Route {
	if m.Exact != nil {
		return r.table.findRef(*m.Exact)
	}
	staleBefore := r.env.Now() - staleRouteAge
	owner := r.table.find(m.Target)
	switch {
	case owner != nil && m.Held != nil && owner.Config.Compare(*m.Held) <= 0 && owner.IsConfirmedSince(staleBefore):
		return nil
	case owner != nil && (owner.IsConfirmedSince(staleBefore) || owner.Config.FindSlot(r.transport.Self()) >= 0):
		return owner
	}
	return r.findClosestRoute(m.Target)
}

// findClosestRoute returns the route that shares the most leading bits with target, preferably a confirmed one, or nil.
func (r *Router) findClosestRoute(target keyspace.Prefix) *Route {
	now := r.env.Now()
	return r.table.findBest(func(other *Route) int {
		score := int(other.Config.Prefix.CommonLength(target))
		if !other.IsUnconfirmed(now) {
			score += ring.MaxDepth + 1
		}
		return score
	})
}
