package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// initialEpochCount is the number of epochs after genesis in which untested addresses are common.
const initialEpochCount = 4

// maxResizeRound is the last agreement round in which a resize precedes a replacement.
const maxResizeRound = 2

// planning is the state from which a member decides that a new configuration is due.
type planning struct {
	// pendingSince is when a change became possible, and dueSince when the member started to
	// ask for agreement on it. Both are zero without a change.
	pendingSince, dueSince     time.Duration
	firstPlannedAt, reportedAt time.Duration
	reportBucket               ratelimit.Bucket

	candidates      candidateSet
	lacksCandidates bool
	// partitionSeenAt is when suspectsPartition last had evidence.
	partitionSeenAt time.Duration
	outageWait

	// deferredList is a list that the member accepts when it freezes, or nil.
	deferredList                                 *ring.CandidateList
	fetchingList                                 bool
	listFailures                                 ring.Slots
	seenListNumber                               uint64
	listFailuresResetAt, listSeenAt, announcedAt time.Duration

	resizing
}

// reviewPlan invites the candidates of the next configuration, and starts the agreement once
// they have copied the range.
func (m *membership) reviewPlan() {
	list, proposal := m.findList(), m.buildMemberProposal()
	uncapped := assignSlots(m.config, list, proposal, ring.MaxGroupSize)
	uncapped.shrink(m.getMinSuccessorSize())
	m.lacksCandidates = uncapped.unfilled != 0
	m.reviewOutage()
	if len(m.successors) > 0 && !m.stalled {
		return
	}
	transition := m.chooseTransition()
	hasTransition := transition != message.TransitionMembers
	canWait := proposal.Vacant|m.awaited == 0 && !m.isBusy() && !m.arbiter.HasPendingRequest() && m.yielded == nil && !m.hasManyMoves(proposal.Moves) && !m.config.IsListExhausted()
	if m.followsSlowHandoff() && canWait {
		return
	}
	var laggingCount int
	var haveAnswered bool
	// Each half of a split gets its own candidates, so a copy of the whole range would be wasted.
	if transition != message.TransitionSplit || m.stalled {
		laggingCount, haveAnswered = m.inviteCandidates(list, proposal, uncapped.chosen)
	}
	next, now := uncapped.next, m.env.Now()
	// A few new addresses need no epoch. Failures were batched before they were reported.
	isUrgent := next.ListNumber != m.config.ListNumber || next.Size() != m.config.Size() || len(uncapped.chosen) > 0 || m.hasManyMoves(proposal.Moves)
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
	areCopied := haveAnswered && 4*laggingCount <= len(uncapped.chosen)
	timeout := m.timing.batch
	switch {
	case m.isSlackLow(proposal.Vacant|m.detector.ListUnresponsive(m.config)) && len(uncapped.chosen) > 0:
		// The learners copy no faster for waiting, and more members may fail. Under load, a vacancy lags far behind its failure.
		areCopied, timeout = haveAnswered, m.timing.repair
	case m.config.IsListExhausted() && !next.IsListExhausted():
		// Writes are refused until this epoch.
		areCopied = true
	case next.Size() > m.config.Size() && laggingCount > next.FaultLimit():
		// Writes would pause until enough of the added members have finished their copy.
		timeout = m.timing.retention
	}
	// Members become due at nearly the same time, or else the first round would time out.
	switch remaining := m.pendingSince + timeout - now; {
	case m.dueSince != 0:
	case !hasTransition && m.awaitsReturn():
		m.scheduleTick(m.timing.overdue)
	case !hasTransition && m.expectsVacancies(proposal):
		m.scheduleTick(m.timing.debounce)
	case !hasTransition && !haveAnswered && m.isSkippingCandidates() && (!m.hasManyVacancies(proposal) || m.countAnswered(uncapped.chosen) == 0):
		// The timeout would give slots, also those of running members, to candidates that have left.
		m.scheduleTick(m.timing.overdue)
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
	excessDuration := m.firstPlannedAt - m.createdAt - roundTimeout
	return m.env.Now()-m.firstPlannedAt < min(4*excessDuration, m.timing.retention)
}

// expectsVacancies reports whether the probes or reports of more failures are on their way. It does so
// for a limited time, because accusations may be false.
func (m *membership) expectsVacancies(proposal *message.Proposal) bool {
	isRecent := m.env.Now()-m.pendingSince < 2*m.timing.probe+m.timing.tick && !m.hasManyVacancies(proposal) && !m.config.IsListExhausted()
	return m.watcher.IsSearching() || isRecent && m.listAccused()&^proposal.Vacant != 0
}

func (m *membership) hasManyVacancies(proposal *message.Proposal) bool {
	return m.isSlackLow(proposal.Vacant)
}

// isSlackLow reports whether missing holds a third of the slack. Undetected crashes and silent
// colluders may have taken another third.
func (m *membership) isSlackLow(missing ring.Slots) bool {
	return missing.Count() > (m.config.FaultLimit()+1)/3
}

func (m *membership) isProofFull() bool {
	stepCount := len(m.proof.Steps)
	return stepCount >= ring.MaxProofSteps-2 || stepCount > 1 && len(wire.Encode(m.proof)) > ring.MaxProofSize
}

// buildMemberProposal returns the member changes that the reports justify.
func (m *membership) buildMemberProposal() *message.Proposal {
	list := m.findList()
	return &message.Proposal{ListNumber: getListNumber(list), Vacant: m.listVacantSlots(), Skipped: m.listFailedCandidates(list), Moves: m.listMoves()}
}

// BuildProposal returns what the member proposes when no value is locked.
func (m *membership) BuildProposal() *message.Proposal {
	if transition := m.chooseTransition(); transition != message.TransitionMembers {
		return &message.Proposal{Transition: transition, OpenSignature: m.openSignature}
	}
	proposal := m.buildMemberProposal()
	if proposal.Vacant.Count() > m.config.FaultLimit() && !m.hasKeptMembers() {
		// A quorum is in this round, so the reports probably date from a partition that has healed.
		// One epoch without evictions discards them.
		proposal.Vacant = 0
	}
	return proposal
}

// hasKeptMembers reports whether this epoch has the members of the previous one.
func (m *membership) hasKeptMembers() bool {
	return m.config.Origin == ring.OriginChange && len(m.predecessors) == 1 &&
		slices.EqualFunc(m.predecessors[0].config.Members, m.config.Members, func(a, b ring.Member) bool { return a.ID == b.ID })
}

// chooseTransition returns the transition that precedes member changes, if there is one.
func (m *membership) chooseTransition() message.Transition {
	transitions := []message.Transition{message.TransitionStrictOrder, message.TransitionOrder, message.TransitionMerge, message.TransitionOpen}
	// The change of the orderer fails its rounds while many members lack the offer or the reset.
	if m.agreement.GetState().Round <= maxResizeRound {
		transitions = append(transitions, message.TransitionOrderer)
	}
	// A resize fails its round while many members lack the order or the sibling's records.
	// Replacements do not wait for them.
	maxVacantCount := m.config.Size() / 8
	if m.agreement.GetState().Round > maxResizeRound {
		maxVacantCount = 0
	}
	if m.lacksCandidates || m.listVacantSlots().Count() <= maxVacantCount {
		transitions = append(transitions, message.TransitionMergeRelease, message.TransitionAbsorb, message.TransitionSplit)
	}
	for _, transition := range transitions {
		if m.allowsTransition(transition) {
			return transition
		}
	}
	return message.TransitionMembers
}

func (m *membership) allowsTransition(transition message.Transition) bool {
	if isOrder(transition) {
		return m.allowsOrder(transition == message.TransitionStrictOrder)
	}
	// From the release until the merge is active, the loss of either half stops both. With many suspects, a recovery
	// could need colluders for its majority. The lower half makes the same test before it says that it serves.
	if transition == message.TransitionMergeRelease && m.hasManySuspects() && m.agreement.GetState().Lock == nil {
		return false
	}
	if transition == message.TransitionOpen {
		return m.openSignature != nil
	}
	if transition == message.TransitionOrderer {
		return m.deriveOrdererChange() != nil
	}
	return m.allowsResize(transition)
}

// DeriveSuccessor returns the configuration that proposal stands for, or nil if the member
// lacks the inputs. For a split it returns the lower half.
func (m *membership) DeriveSuccessor(proposal *message.Proposal) *ring.Config {
	switch proposal.Transition {
	case message.TransitionMembers:
		list := m.findList()
		isOutside := func(move ring.Move) bool { return int(move.Slot) >= m.config.Size() }
		if proposal.ListNumber != getListNumber(list) || proposal.Vacant&^m.config.AllSlots() != 0 || slices.ContainsFunc(proposal.Moves, isOutside) {
			return nil
		}
		return DeriveMembers(m.config, list, proposal, m.getMinSuccessorSize())
	case message.TransitionOrder, message.TransitionStrictOrder:
		return m.deriveOrder(proposal.Transition == message.TransitionStrictOrder)
	case message.TransitionOpen:
		return m.deriveOpen(proposal)
	case message.TransitionOrderer:
		return m.deriveOrdererChange()
	default:
		return m.deriveResize(proposal.Transition)
	}
}

// IsJustified reports whether the signed reports, the list and the other local evidence
// support every part of proposal.
func (m *membership) IsJustified(proposal *message.Proposal) bool {
	if !m.isActive() && !isOrder(proposal.Transition) {
		return false
	}
	if proposal.Transition == message.TransitionOpen {
		return m.isOpenSignature(proposal.OpenSignature)
	}
	if proposal.Transition != message.TransitionMembers {
		return m.allowsTransition(proposal.Transition)
	}
	supported := m.buildMemberProposal()
	isReported := proposal.Vacant&^supported.Vacant == 0 && isSubset(proposal.Skipped, supported.Skipped) && isSubset(proposal.Moves, supported.Moves)
	return isReported && m.keepsRunningMajority(assignEpochSlots(m.config, m.findList(), proposal, m.getMinSuccessorSize()))
}

func (m *membership) getMinSuccessorSize() int { return m.network.GetMinSuccessorSize(m.config) }

// keepsRunningMajority reports whether a majority of the successor in filled is known to run. Without one, it could neither
// take over nor be recovered. A decision shows only that a quorum runs, and the members that leave may be part of that.
func (m *membership) keepsRunningMajority(filled *assignment) bool {
	leaving := listNewcomers(filled.next, m.config) &^ m.detector.ListSuspects(m.config)
	return m.config.Quorum()-leaving.Count()+m.countAnswered(filled.chosen) >= filled.next.Majority()
}

func isSubset[T comparable](subset, superset []T) bool {
	return !slices.ContainsFunc(subset, func(element T) bool { return !slices.Contains(superset, element) })
}
