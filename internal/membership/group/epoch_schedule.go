package group

import (
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/membership/planner"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
)

// planning is the state from which a member decides that a new configuration is due.
type planning struct {
	// pendingSince is when a change became possible, and dueSince when the member started to
	// ask for agreement on it. Both are zero without a change.
	pendingSince, dueSince     time.Duration
	firstPlannedAt, reportedAt time.Duration
	reportBucket               ratelimit.Bucket

	invitations     *candidates.Invitations
	lacksCandidates bool
	// partitionSeenAt is when suspectsPartition last had evidence.
	partitionSeenAt time.Duration
	outageWait

	// deferredList is a list that the member accepts when it freezes, or nil.
	deferredList            *ring.CandidateList
	listFetcher             *candidates.Fetcher
	seenListNumber          uint64
	listSeenAt, announcedAt time.Duration

	resizing
}

// scheduleEpoch invites the candidates of the next configuration, and starts the agreement once
// they have copied the range.
func (m *membership) scheduleEpoch() {
	p := m.newPlanner()
	list, proposal := p.List, p.BuildMemberProposal()
	uncapped := p.AssignAllSlots(proposal)
	m.lacksCandidates = uncapped.Unfilled != 0
	p.LacksCandidates = m.lacksCandidates
	m.updateOutageWait()
	if len(m.successors) > 0 && !m.stalled {
		return
	}
	transition := p.ChooseTransition()
	hasTransition := transition != message.TransitionMembers
	canWait := proposal.Vacant|m.awaited == 0 && !m.isBusy() && !m.arbiter.HasPendingRequest() && m.mergeRelease == nil && !planner.HasManyMoves(m.config, proposal.Moves) && !m.config.IsListExhausted()
	if m.followsSlowHandoff() && canWait {
		return
	}
	var laggingCount int
	var haveAnswered bool
	// Each half of a split gets its own candidates, so a copy of the whole range would be wasted.
	if transition != message.TransitionSplit || m.stalled {
		laggingCount, haveAnswered = m.inviteCandidates(list, proposal, uncapped.Chosen)
	}
	next, now := uncapped.Next, m.env.Now()
	// A few new addresses need no epoch. Failures were batched before they were reported.
	isUrgent := next.ListNumber != m.config.ListNumber || next.Size() != m.config.Size() || len(uncapped.Chosen) > 0 || planner.HasManyMoves(m.config, proposal.Moves)
	// A new epoch makes an order void that came too late.
	isUrgent = isUrgent || m.ordered != nil
	if !hasTransition && !isUrgent || m.isProofFull() {
		m.pendingSince, m.dueSince = 0, 0
		return
	}
	if m.pendingSince == 0 {
		m.pendingSince = now
	}
	// The last quarter of the learners can catch up as members. A candidate that has not answered
	// may have failed, and would take its slot as a vacancy.
	areCopied := haveAnswered && 4*laggingCount <= len(uncapped.Chosen)
	timeout := m.timing.Batch
	switch {
	case m.isSlackLow(proposal.Vacant|m.detector.ListUnresponsive(m.config)) && len(uncapped.Chosen) > 0:
		// The learners copy no faster for waiting, and more members may fail. Under load, a vacancy lags far behind its failure.
		areCopied, timeout = haveAnswered, m.timing.Repair
	case m.config.IsListExhausted() && !next.IsListExhausted():
		// Writes are refused until this epoch.
		areCopied = true
	case next.Size() > m.config.Size() && laggingCount > next.FaultLimit():
		// Writes would pause until enough of the added members have finished their copy.
		timeout = m.timing.Retention
	}
	// Members become due at nearly the same time, or else the first round would time out.
	switch remaining := m.pendingSince + timeout - now; {
	case m.dueSince != 0:
	case m.stallDetector.IsIsolated() && (proposal.Vacant.Count() > m.config.FaultLimit() || m.stallDetector.GetIsolationAge(now) < 2*m.timing.Batch):
		// The agreement would wait for a quorum, and decide an epoch without any change when a partition ends. If the
		// reports never show the loss of the quorum, its timeout must show the stall.
	case !hasTransition && (m.awaitsReturn() || m.followsPartition()):
		m.scheduleTick(m.timing.Overdue)
	case !hasTransition && m.expectsVacancies(proposal):
		m.scheduleTick(m.timing.Debounce)
	case !hasTransition && !haveAnswered && m.invitations.IsAdvancing() && (!m.hasManyVacancies(proposal) || m.newPlanner().CountAnswered(uncapped.Chosen) == 0):
		// The timeout would give slots, also those of running members, to candidates that have left.
		m.scheduleTick(m.timing.Overdue)
	case hasTransition || areCopied || remaining <= 0:
		m.dueSince = now
	default:
		m.scheduleTick(remaining)
	}
}

// followsSlowHandoff reports whether another epoch now would keep writes frozen for much of the time.
// It does so for a limited time, because colluders can slow a handoff on purpose.
func (m *membership) followsSlowHandoff() bool {
	if m.firstPlannedAt == 0 {
		m.firstPlannedAt = m.env.Now()
	}
	excessDuration := m.firstPlannedAt - m.createdAt - timing.RoundTimeout
	return m.env.Now()-m.firstPlannedAt < min(4*excessDuration, m.timing.Retention)
}

// followsPartition reports whether a partition has just ended, and the group can wait until its reports are withdrawn.
// The epochs of all groups would otherwise add to the load of that time.
func (m *membership) followsPartition() bool {
	hasSlack := !m.getReports().HasManySuspects() || m.haveFailedMembersReturned() || m.areSuspectsReturning()
	return m.isSettling() && !m.stallDetector.IsIsolated() && hasSlack && !m.config.IsListExhausted()
}

// areSuspectsReturning reports whether a partition lasts, or has ended so recently that not all members have noticed.
func (m *membership) areSuspectsReturning() bool {
	return m.stallDetector.WasPartitionedWithin(m.env.Now(), overload.ExtendTimeout(m.transport, 2*m.timing.Probe, overload.Fallback))
}

// haveFailedMembersReturned reports whether over a quarter of the members that the reports would evict answer.
func (m *membership) haveFailedMembersReturned() bool {
	reports := m.getReports()
	failed := reports.ListFailed()
	return 4*(failed&^reports.Suspects).Count() > failed.Count()
}

// isSettling reports whether a partition has ended within one to two batch intervals. That time differs between the groups,
// so that their postponed epochs do not coincide.
func (m *membership) isSettling() bool {
	return m.stallDetector.WasPartitionedWithin(m.env.Now(), m.timing.Batch+m.timing.Batch*time.Duration(m.hash[0])/256)
}

// expectsVacancies reports whether the probes or reports of more failures are on their way. It does so
// for a limited time, because accusations may be false.
func (m *membership) expectsVacancies(proposal *message.Proposal) bool {
	isRecent := m.env.Now()-m.pendingSince < 2*m.timing.Probe+m.timing.Tick && !m.hasManyVacancies(proposal) && !m.config.IsListExhausted()
	return m.watcher.IsSearching() || isRecent && m.getReports().ListAccused()&^proposal.Vacant != 0
}

func (m *membership) hasManyVacancies(proposal *message.Proposal) bool {
	return m.isSlackLow(proposal.Vacant)
}

// isSlackLow reports whether missing holds a third of the slack. Undetected crashes and silent
// colluders may have taken another third.
func (m *membership) isSlackLow(missing ring.Slots) bool {
	return missing.Count() > (m.config.FaultLimit()+1)/3
}
