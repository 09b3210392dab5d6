package group

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/serving/replica"
)

// getVotePermission returns the votes that the member may give now.
func (m *membership) getVotePermission() lifecycle.Permission {
	return m.state.GetVotePermission(lifecycle.Conditions{
		AllowsPartialVotes: m.allowsPartialVotes(),
		IsLoading:          m.config.IsLoading(),
		IsListExhausted:    m.awaitsList(),
		IsFenced:           m.leases.IsFenced(m.config.Prefix),
		AwaitsQuorum:       m.pausedAt != 0,
		IsContinuing:       m.isContinuing(),
	})
}

// SelectMembership implements replica.Authority.
func (g *Manager) SelectMembership(key keyspace.Key, preferred ring.Ref) (selected replica.Membership, found bool) {
	for _, m := range g.memberships {
		if !m.config.Prefix.Contains(key) {
			continue
		}
		permission := m.getVotePermission()
		if permission.Write == lifecycle.WriteStoreOnly && selected.Config == nil {
			selected = replica.Membership{Config: m.config, Writable: true, Debts: g.transfers.Debts}
		}
		if permission.Read == lifecycle.ReadNone {
			continue
		}
		// Of two that answer, the older one has not retired, so the newer one may lack a ready quorum.
		if !found || m.config.Ref == preferred ||
			selected.Config.Ref != preferred && m.config.Compare(selected.Config.Ref) < 0 {
			selected, found = m.describeVotes(permission), true
		}
	}
	return selected, found
}

func (m *membership) describeVotes(permission lifecycle.Permission) replica.Membership {
	votes := replica.Membership{
		Config: m.config, Writable: permission.Write == lifecycle.WriteOrdinary,
		IsPartial: permission.Read == lifecycle.ReadPartial, IsIsolated: m.stallDetector.IsIsolated(), Debts: m.transfers.Debts,
	}
	if permission.Write == lifecycle.WriteJoint {
		votes.Joint = m.joint
	}
	return votes
}

// StartLeaseRequest must precede a request to the supervisor that grants a write lease. The result takes the reply.
func (g *Manager) StartLeaseRequest() (acceptReply func(*message.WriteLeaseReply)) {
	return g.leases.StartRequest()
}
