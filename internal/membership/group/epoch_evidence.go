package group

import (
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
)

// getReports returns the reports in the member's pool, for counting.
func (m *membership) getReports() planner.Reports {
	return planner.Reports{
		Config: m.config, Slot: m.slot, Pool: &m.pool, Suspects: m.detector.ListSuspects(m.config),
		HasLongLackedQuorum: m.stallDetector.GetIsolationAge(m.env.Now()) > m.timing.Batch,
	}
}

// newPlanner returns a snapshot of everything from which the member chooses a successor.
func (m *membership) newPlanner() *planner.Planner {
	state := m.agreement.GetState()
	p := &planner.Planner{
		Reports: m.getReports(), Network: m.network, Predecessors: listConfigs(m.predecessors), IsActive: m.isActive(),
		Round: state.Round, HasLock: state.Lock != nil,
		List: m.findList(), Answered: m.invitations.ListAnswered(), LacksCandidates: m.lacksCandidates,
		Order:         planner.Order{Value: m.arbiter.BuildOrder(false), IsAllowed: m.allowsOrder(false)},
		StrictOrder:   planner.Order{Value: m.arbiter.BuildOrder(true), IsAllowed: m.allowsOrder(true)},
		OpenSignature: m.openSignature, IsOpenSignature: m.isOpenSignature,
		Merge: m.describeMerge(), WasPartitioned: m.stallDetector.WasPartitioned(m.env.Now()) && m.haveFailedMembersReturned(),
	}
	// The supervisor repeats its offer. One that too few members have got must not look like a stall.
	if env.IsRecent(m.offer.receivedAt, m.env.Now(), m.timing.Stall/2) {
		p.OfferedStore = m.offer.store
	}
	return p
}

func (m *membership) describeMerge() planner.Merge {
	merge := planner.Merge{
		Sibling:          m.sibling,
		HoldsSiblingCopy: m.sibling != nil && m.manager.holdsCopy(m.sibling.Prefix),
		IsSiblingServing: env.IsRecent(m.siblingServedAt, m.env.Now(), m.timing.Repair),
		HasRecoveryPlan:  len(m.recoveryPlans) > 0,
		HasRecoveryOrder: m.ordered != nil,
	}
	if m.mergeRelease != nil {
		merge.Release, merge.IsReleaseConfirmed = m.mergeRelease.config, m.isMergeReleaseConfirmed()
	}
	return merge
}

// proposalValues implements agreement.Values. Each call takes a new snapshot, because a step can change the round and the lock.
type proposalValues struct{ member *membership }

func (v proposalValues) BuildProposal() *message.Proposal {
	return v.member.newPlanner().BuildProposal()
}

func (v proposalValues) DeriveSuccessor(proposal *message.Proposal) *ring.Config {
	return v.member.newPlanner().DeriveSuccessor(proposal)
}

func (v proposalValues) IsJustified(proposal *message.Proposal) bool {
	return v.member.newPlanner().IsJustified(proposal)
}
