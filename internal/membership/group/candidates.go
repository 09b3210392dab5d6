package group

import (
	"errors"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// candidateSet tracks the invitations to the candidates of one list, by list index.
type candidateSet struct {
	list   *ring.CandidateList
	states map[uint16]*candidateState
	// advancedAt is when states was last reset, or the reports first skipped skippedCount candidates.
	advancedAt   time.Duration
	skippedCount int
}

type candidateState struct {
	invitedAt                         time.Duration
	pending, answered, failed, copied bool
	// defersCopy is that of the latest invitation.
	defersCopy bool
}

// inviteCandidates invites the chosen candidates, and also those that come next if the locally
// overdue ones are skipped, so that a run of failed candidates is found at once. It returns
// the number of chosen candidates that have not copied the range, and whether all have answered.
func (m *membership) inviteCandidates(list *ring.CandidateList, proposal *message.Proposal, chosen []uint16) (laggingCount int, haveAnswered bool) {
	// With no candidate left, the failed ones get another chance a batch interval after the search.
	needsCandidates := m.lacksCandidates || list != nil && m.config.Size() < int(list.Size)
	if m.candidates.list != list || needsCandidates && m.env.Now()-m.candidates.advancedAt > m.timing.batch {
		m.candidates = candidateSet{list: list, states: map[uint16]*candidateState{}, advancedAt: m.env.Now()}
	}
	if len(proposal.Skipped) > m.candidates.skippedCount {
		m.candidates.skippedCount, m.candidates.advancedAt = len(proposal.Skipped), m.env.Now()
	}
	local := *proposal
	local.Vacant |= m.listCorrelatedFailures() | m.awaited&^m.listDeferredSuspects()
	local.Skipped = slices.Concat(proposal.Skipped, m.listCandidates(m.isOverdue))
	p := m.newPlanner()
	filled := p.AssignAllSlots(&local)
	expected := slices.Clone(filled.Chosen)
	if list != nil && int(list.Size) < m.config.Size() && p.CountAnswered(expected) < len(expected) {
		// A list that lets the group shrink can end in hundreds of peers that have left. One more call for each failure,
		// without a copy, doubles the pace of the search.
		for _, index := range filled.TakeSpareCandidates(len(m.listCandidates(m.isOverdue))) {
			m.invite(index, true)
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
		m.invite(index, defersCopy || slices.Contains(postponed, index))
	}
	m.invitedCount = len(expected)
	m.copiedCount = len(slices.DeleteFunc(expected, func(index uint16) bool { return !m.candidates.states[index].copied }))
	// A suspect that is not yet vacant may still need its candidate.
	local.Vacant |= m.detector.ListSuspects(m.config)
	needed := slices.Concat(invited, p.AssignAllSlots(&local).Chosen)
	for _, index := range m.listCandidates((*candidateState).isCopying) {
		if !slices.Contains(needed, index) && !m.watcher.IsSearching() {
			m.invite(index, true)
		}
	}
	haveAnswered = true
	for _, index := range chosen {
		if state := m.candidates.states[index]; !state.copied {
			laggingCount, haveAnswered = laggingCount+1, haveAnswered && state.answered
		}
	}
	return laggingCount, haveAnswered
}

// isSkippingCandidates reports whether the search for running candidates advances, although the invitations and reports of its
// next step take time.
func (m *membership) isSkippingCandidates() bool {
	return m.env.Now()-m.candidates.advancedAt < overload.ExtendTimeout(m.transport, 3*m.timing.probe, overload.Fallback)
}

// suspectsPartition reports whether so many members and candidates are missing that no recovery is likely to be
// ordered soon. The candidates are a sample of all peers, like the arbiter's. After an order, the newcomers copy as members.
func (m *membership) suspectsPartition() bool {
	suspects, invitedCount := m.detector.ListSuspects(m.config), len(m.candidates.states)
	lacksStrictMajority := m.config.Size()-(suspects|m.watcher.ListMissing()).Count() < min(m.config.StrictMajority(), m.config.Quorum())
	// The supervisor draws the next list from its own side, so the failures in one list count until members return.
	wasSeen := env.IsRecent(m.partitionSeenAt, m.env.Now(), m.timing.heartbeat)
	if m.config.Size()-suspects.Count() < m.config.Majority() || lacksStrictMajority && (wasSeen || 3*len(m.listCandidates((*candidateState).hasFailed)) > invitedCount) {
		m.partitionSeenAt, wasSeen = m.env.Now(), true
	}
	isUndecided := lacksStrictMajority && 3*len(m.listCandidates((*candidateState).hasAnswered)) <= 2*invitedCount
	return m.ordered == nil && (wasSeen || isUndecided)
}

// areVacanciesStale reports whether most of the vacant members answer, so that their reports will probably be withdrawn.
func (m *membership) areVacanciesStale(proposal *message.Proposal) bool {
	return 2*(proposal.Vacant&^m.detector.ListSuspects(m.config)&^m.getReports().ListResigned()).Count() > proposal.Vacant.Count()
}

func (m *membership) invite(index uint16, defersCopy bool) {
	state := m.candidates.states[index]
	if state == nil {
		state = &candidateState{}
		m.candidates.states[index] = state
	}
	interval := m.timing.heartbeat * 3 / 4
	switch {
	case state.answered && state.defersCopy != defersCopy:
		interval = m.timing.debounce
	case state.answered && !m.isBusy():
		// A learner reports its copy by itself, so this only renews it.
		interval = m.timing.batch * 2 / 3
	}
	if state.pending || !m.tryStartInterval(&state.invitedAt, interval) {
		return
	}
	state.pending, state.defersCopy = true, defersCopy
	m.scheduleTick(m.timing.overdue + m.timing.debounce)
	candidate, options := m.candidates.list.Candidates[index], rpc.CallOptions{Timeout: overload.ExtendTimeout(m.transport, m.timing.probe, overload.Fallback)}
	rpc.Call(m.transport, candidate, &message.Invitation{Tag: m.tag, DefersCopy: defersCopy}, options, func(status *message.LearnerStatus, err error) {
		if state.pending = false; errors.Is(err, rpc.ErrOverloaded) {
			return
		}
		state.answered, state.failed = err == nil, err != nil
		state.copied = err == nil && (status.Copied || state.copied)
		m.scheduleTick(m.timing.debounce)
	})
}

func (s *candidateState) hasFailed() bool { return s.failed }

func (s *candidateState) hasAnswered() bool { return s.answered }

func (s *candidateState) isCopying() bool { return s.answered && !s.defersCopy && !s.copied }

// isOverdue reports whether a candidate has failed, or will probably not answer its first invitation.
func (m *membership) isOverdue(state *candidateState) bool {
	return state.failed || !state.answered && m.env.Now()-state.invitedAt > overload.ExtendTimeout(m.transport, m.timing.overdue, overload.Fallback)
}

// listCandidates returns the invited candidates of the current list that satisfy condition.
func (m *membership) listCandidates(condition func(*candidateState) bool) (indexes []uint16) {
	if m.candidates.list != m.findList() {
		return nil
	}
	for _, index := range slices.Sorted(maps.Keys(m.candidates.states)) {
		if condition(m.candidates.states[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (g *Manager) handleLearnerStatus(request *rpc.Request, status *message.LearnerStatus) {
	m := g.findMembership(status.Tag)
	if m == nil || !status.Copied {
		return
	}
	for index, state := range m.candidates.states {
		if m.candidates.list.Candidates[index].ID == request.From && !state.copied {
			state.copied = true
			m.scheduleTick(g.timing.debounce)
		}
	}
}
