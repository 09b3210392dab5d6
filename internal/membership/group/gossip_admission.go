package group

import (
	"slices"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// knownSenderRate exceeds what an honest member can upload to all others. It limits a faulty one to 2,000 signatures
// or 128 messages a second, because each counts as at least minKnownSenderCost bytes.
var knownSenderRate = ratelimit.ByteRate{PerSecond: 128 << 10, Burst: 1 << 20}

const minKnownSenderCost, maxKnownSenderBudgets = 1 << 10, 16 * ring.MaxGroupSize

// requireAdmission returns handler behind the admission rule, for a message that costs signature checks or a large
// reply. The rule applies to a known sender only beyond knownSenderRate, so that its lookups cannot use up
// the budget of its maintenance.
func requireAdmission[M message.Message](g *Manager, handler func(*rpc.Request, M)) func(*rpc.Request, M) {
	return func(request *rpc.Request, m M) {
		if g.isKnownSender(request.From) && g.chargeKnownSender(request) || request.Admit(overload.Work{Class: overload.ClassMembership, IgnoresUplink: true}) {
			handler(request, m)
		}
	}
}

func (g *Manager) chargeKnownSender(request *rpc.Request) (isWithinRate bool) {
	budget, _ := g.knownSenderBudgets.Get(request.From)
	isWithinRate = budget.TakeBytes(g.env.Now(), max(request.Size, minKnownSenderCost), knownSenderRate)
	g.knownSenderBudgets.Add(request.From, budget)
	return isWithinRate
}

// isKnownSender reports whether id is a supervisor, or a member of a configuration that the peer holds, waits for or copies.
func (g *Manager) isKnownSender(id identity.ID) bool {
	hasSender := func(v *view) bool { return v.config.FindSlot(id) >= 0 }
	return g.network.IsSupervisor(id) ||
		slices.ContainsFunc(g.memberships, func(m *membership) bool {
			return hasSender(m.view) || slices.ContainsFunc(m.predecessors, hasSender) || slices.ContainsFunc(m.listRelatedViews(), hasSender)
		}) || g.learners.HasSourceMember(id)
}
