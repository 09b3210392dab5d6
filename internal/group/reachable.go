package group

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// getMinReachableCount returns the number of reachable members that config keeps, because clients enter through them.
// It is small, since colluders are a larger share of the reachable peers than of all.
func getMinReachableCount(config *ring.Config) int { return max(1, min(4, (config.FaultLimit()+1)/2)) }

// skipHiddenCandidates adds the overdue candidates and those behind NAT to proposal.Skipped and to the member's report, until the successor has enough reachable
// members. If no reachable candidate is left, it skips all that would end the term of a reachable member.
func (m *membership) skipHiddenCandidates(list *ring.CandidateList, proposal *message.Proposal) {
	if list == nil {
		return
	}
	// The reachable candidate for which some were skipped may have failed since.
	wasSkipped := func(index uint16) bool { return slices.Contains(m.candidates.hidden, index) }
	proposal.Skipped = append(slices.DeleteFunc(proposal.Skipped, wasSkipped), m.listCandidates(m.isOverdue)...)
	m.candidates.hidden = nil
	for index, found := m.findHiddenChoice(list, proposal); found; index, found = m.findHiddenChoice(list, proposal) {
		m.candidates.hidden, proposal.Skipped = append(m.candidates.hidden, index), append(proposal.Skipped, index)
	}
}

// findHiddenChoice returns the last candidate behind NAT that proposal chooses, if skipping it can add a reachable member that the successor needs.
func (m *membership) findHiddenChoice(list *ring.CandidateList, proposal *message.Proposal) (index uint16, found bool) {
	filled, missing := assignSlots(m.config, list, proposal, ring.MaxGroupSize), proposal.Vacant|m.detector.ListSuspects(m.config)
	filled.shrink(m.getMinSuccessorSize())
	reachableCount := 0
	for slot := range filled.next.Reachable().All() {
		if previousSlot := m.config.FindSlot(filled.next.Members[slot].ID); previousSlot < 0 || !missing.Has(previousSlot) {
			reachableCount++
		}
	}
	if reachableCount >= getMinReachableCount(filled.next) {
		return 0, false
	}
	isAvailable := func(candidate ring.Contact) bool { return candidate.IsReachable() && !filled.excluded[candidate.ID] }
	endsReachableTerm := listNewcomers(filled.next, m.config)&m.config.Reachable()&^missing != 0
	if !endsReachableTerm && !slices.ContainsFunc(list.Candidates[list.ReserveStart():], isAvailable) {
		return 0, false
	}
	for _, index := range slices.Backward(filled.chosen) {
		if !list.Candidates[index].IsReachable() {
			return index, true
		}
	}
	return 0, false
}

// shouldYieldToReachableCandidate reports whether the member resigns, because no client can enter its group and a
// reachable candidate could take its slot. That happens if a decision or a recovery plan precedes the reports of skipped
// candidates. The members whose terms end next yield, and so few that the decision waits for those reports.
func (m *membership) shouldYieldToReachableCandidate() bool {
	config, list := m.config, m.findList()
	if config.Reachable() != 0 || list == nil || len(m.relays) == 0 || config.FaultLimit() == 0 || config.IsListExhausted() {
		return false
	}
	hasAddress := func(r *ring.Report) bool { return r.Endpoint.IsReachable() }
	isAvailable := func(candidate ring.Contact) bool { return candidate.IsReachable() && config.FindSlot(candidate.ID) < 0 }
	rank := (m.slot + config.Size() - int(config.RotationCursor)%config.Size()) % config.Size()
	return rank < max(1, min(getMinReachableCount(config), (config.FaultLimit()+1)/3)) &&
		m.filterReporters(hasAddress) == 0 && slices.ContainsFunc(list.Candidates[list.ReserveStart():], isAvailable)
}

// listSkippedCandidates returns the candidates of the current list that have failed, or that skipHiddenCandidates has skipped.
func (m *membership) listSkippedCandidates() []uint16 {
	if m.candidates.list != m.findList() {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append(m.listCandidates((*candidateState).hasFailed), m.candidates.hidden...))))
}
