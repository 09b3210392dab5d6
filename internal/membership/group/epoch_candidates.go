package group

import (
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// inviteCandidates invites the chosen candidates, and also those that come next if the locally
// overdue ones are skipped, so that a run of failed candidates is found at once. It returns
// the number of chosen candidates that have not copied the range, and whether all have answered.
func (m *membership) inviteCandidates(list *ring.CandidateList, proposal *message.Proposal, chosen []uint16) (laggingCount int, haveAnswered bool) {
	m.invitations.Update(len(proposal.Skipped), m.lacksCandidates || list != nil && m.config.Size() < int(list.Size))
	local := *proposal
	local.Vacant |= m.listCorrelatedFailures() | m.awaited&^m.listDeferredSuspects()
	local.Skipped = slices.Concat(proposal.Skipped, m.invitations.ListOverdue())
	p := m.newPlanner()
	filled := p.AssignAllSlots(&local)
	expected := slices.Clone(filled.Chosen)
	if list != nil && int(list.Size) < m.config.Size() && p.CountAnswered(expected) < len(expected) {
		// A list that lets the group shrink can end in hundreds of peers that have left. One more call for each failure,
		// without a copy, doubles the pace of the search.
		for _, index := range filled.TakeSpareCandidates(len(m.invitations.ListOverdue())) {
			m.invitations.Invite(index, true)
		}
	}
	invited := slices.Concat(chosen, expected)
	defersCopy := m.suspectsPartition() || m.pausesCopies || m.areVacanciesStale(proposal)
	// The survivors' upload limits the copies, so those that restore the quorum come first.
	var postponed []uint16
	if urgentCount := len(expected) - 2*m.config.FaultLimit()/3; m.awaited != 0 && urgentCount > 0 {
		expected, postponed = expected[:urgentCount], expected[urgentCount:]
	}
	for _, index := range invited {
		m.invitations.Invite(index, defersCopy || slices.Contains(postponed, index))
	}
	m.invitedCount = len(expected)
	m.copiedCount, _ = m.invitations.CountCopied(expected)
	// A suspect that is not yet vacant may still need its candidate.
	local.Vacant |= m.detector.ListSuspects(m.config)
	needed := slices.Concat(invited, p.AssignAllSlots(&local).Chosen)
	for _, index := range m.invitations.ListCopying() {
		if !slices.Contains(needed, index) && !m.watcher.IsSearching() {
			m.invitations.Invite(index, true)
		}
	}
	copiedCount, haveAnswered := m.invitations.CountCopied(chosen)
	return len(chosen) - copiedCount, haveAnswered
}

// suspectsPartition reports whether so many members and candidates are missing that no recovery is likely to be
// ordered soon. The candidates are a sample of all peers, like the arbiter's. After an order, the newcomers copy as members.
func (m *membership) suspectsPartition() bool {
	suspects, invitedCount := m.detector.ListSuspects(m.config), m.invitations.Count()
	lacksStrictMajority := m.config.Size()-(suspects|m.watcher.ListMissing()).Count() < min(m.config.StrictMajority(), m.config.Quorum())
	// The supervisor draws the next list from its own side, so the failures in one list count until members return.
	wasSeen := env.IsRecent(m.partitionSeenAt, m.env.Now(), m.timing.Heartbeat)
	if m.config.Size()-suspects.Count() < m.config.Majority() || lacksStrictMajority && (wasSeen || 3*len(m.invitations.ListFailed()) > invitedCount) {
		m.partitionSeenAt, wasSeen = m.env.Now(), true
	}
	isUndecided := lacksStrictMajority && 3*len(m.invitations.ListAnswered()) <= 2*invitedCount
	return m.ordered == nil && (wasSeen || isUndecided)
}

// areVacanciesStale reports whether most of the vacant members answer, so that their reports will probably be withdrawn.
func (m *membership) areVacanciesStale(proposal *message.Proposal) bool {
	return 2*(proposal.Vacant&^m.detector.ListSuspects(m.config)&^m.getReports().ListResigned()).Count() > proposal.Vacant.Count()
}

func (g *Manager) handleLearnerStatus(request *rpc.Request, status *message.LearnerStatus) {
	if m := g.findMembership(status.Tag); m != nil && status.Copied {
		m.invitations.MarkCopied(request.From)
	}
}
