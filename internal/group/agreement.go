package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// maxRoundTimeout caps the growth of the round timeout.
const maxRoundTimeout = 10 * time.Second

// agreement is a member's state in the single-shot Byzantine agreement on the successor.
//
// In each round, the proposer's prevote is the proposal. A member prevotes for it if it is the
// locked value or, without a lock, if it is justified. A quorum of prevotes locks the value, and
// members that are still in that round precommit. A quorum of precommits decides. A lock moves
// only to a certificate from a higher round, so a decided value stays locked at more than
// FaultLimit honest members, and no other value can collect a quorum of prevotes.
type agreement struct {
	// round, prevote, precommit and lock are durable. Round 0 is before the agreement.
	round              uint64
	prevote, precommit ring.Claim
	lock               *message.Lock

	// proposal is the current proposer's input, and proposed the configuration derived from it.
	proposal *message.Proposal
	proposed *ring.Config

	cancelRound env.Cancel
}

func (m *membership) getLockRound() uint64 {
	if m.lock == nil {
		return 0
	}
	return m.lock.Prevotes.Round
}

// findRound returns the highest round that at least memberCount members have entered.
func (m *membership) findRound(memberCount int) uint64 {
	if m.pool.ListPresent(ring.ClaimRound).Count() < memberCount {
		return 0
	}
	var rounds []uint64
	for statement := range m.pool.All(ring.ClaimRound) {
		rounds = append(rounds, statement.Round)
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-memberCount]
}

// isAgreeing reports whether the member waits for a decision.
func (m *membership) isAgreeing() bool {
	return len(m.successors) == 0 && (m.dueSince != 0 || m.prevote.Round > 0 || m.findRound(m.config.FaultLimit()+1) > 0)
}

func (m *membership) advanceAgreement() {
	if m.proof == nil || !m.isAgreeing() {
		return
	}
	m.updateLock()
	if m.decide() || !m.isOpen() {
		return
	}
	m.enterRound(max(1, m.round, m.findRound(m.config.FaultLimit()+1), m.getLockRound()))
	// A member that restarted from an old disk takes its later votes back from the others.
	if own := m.pool.Get(ring.ClaimPrevote, m.slot); own != nil && own.Round > m.prevote.Round {
		m.prevote = own.Claim
	}
	if m.findRound(m.config.Quorum()) >= m.round {
		m.startRoundTimer()
		m.propose()
	}
	m.castPrevote()
	if m.getLockRound() == m.round && m.precommit.Round < m.round && m.prevote.Round <= m.round {
		m.precommit = ring.Claim{Kind: ring.ClaimPrecommit, Round: m.round, Subject: m.lock.Prevotes.Subject}
	}
	for _, vote := range []ring.Claim{m.prevote, m.precommit} {
		if vote.Round > 0 {
			m.publish(vote)
		}
	}
}

func (m *membership) enterRound(round uint64) {
	if round > m.round {
		m.cancelRound.Stop()
		m.round, m.cancelRound, m.proposal, m.proposed = round, nil, nil, nil
	}
	m.publish(ring.Claim{Kind: ring.ClaimRound, Round: m.round})
}

// startRoundTimer runs only once a quorum is in the round, so a minority cannot run ahead.
func (m *membership) startRoundTimer() {
	if m.cancelRound != nil {
		return
	}
	timeout := min(roundTimeout+roundTimeout/2*time.Duration(min(m.round-1, 64)), maxRoundTimeout)
	if (m.listVacantSlots() | m.detector.ListSuspects(m.config)).Has(m.config.FindProposer(m.round)) {
		timeout = 0
	}
	m.cancelRound = m.env.After(m.load.scaleTimeout(timeout), func() {
		if m.isOpen() {
			m.enterRound(m.round + 1)
			m.advance()
		}
	})
}

func (m *membership) propose() {
	if m.config.FindProposer(m.round) != m.slot || m.prevote.Round >= m.round {
		return
	}
	if m.lock != nil {
		m.proposed = m.lock.Config
	} else {
		m.proposal = m.buildProposal()
		m.proposed = m.deriveSuccessor(m.proposal)
	}
	if m.proposed != nil {
		m.prevote = ring.Claim{Kind: ring.ClaimPrevote, Round: m.round, Subject: m.proposed.Hash()}
	}
}

// findProposerVote returns the prevote of the current round's proposer, or nil.
func (m *membership) findProposerVote() *ring.Statement {
	if vote := m.pool.Get(ring.ClaimPrevote, m.config.FindProposer(m.round)); vote != nil && vote.Round == m.round {
		return vote
	}
	return nil
}

// acceptProposal keeps proposal if it derives the configuration that the proposer voted for.
func (m *membership) acceptProposal(proposal *message.Proposal) {
	if proposal == nil {
		return
	}
	m.advanceAgreement()
	if vote := m.findProposerVote(); vote != nil && (m.proposal == nil || !m.isJustified(m.proposal)) {
		if next := m.deriveSuccessor(proposal); next != nil && next.Hash() == vote.Subject {
			m.proposal, m.proposed = proposal, next
		}
	}
}

func (m *membership) castPrevote() {
	// No lock is newer than one from the previous round, so its value needs no proposer.
	if m.lock != nil && m.getLockRound()+1 == m.round && m.prevote.Round < m.round {
		m.prevote = ring.Claim{Kind: ring.ClaimPrevote, Round: m.round, Subject: m.lock.Prevotes.Subject}
	}
	vote := m.findProposerVote()
	if vote == nil || m.prevote.Round >= m.round {
		return
	}
	if m.lock != nil && m.lock.Prevotes.Subject == vote.Subject || m.lock == nil && m.proposal != nil && m.isJustified(m.proposal) {
		m.prevote = vote.Claim
	}
}

// findValue returns the configuration with the given hash among those voted on, or nil.
func (m *membership) findValue(subject ring.Hash) *ring.Config {
	if m.lock != nil && m.lock.Prevotes.Subject == subject {
		return m.lock.Config
	}
	if m.proposed != nil && m.proposed.Hash() == subject {
		return m.proposed
	}
	return nil
}

func (m *membership) updateLock() {
	prevotes := m.pool.CertifyAny(ring.ClaimPrevote, m.config.Quorum())
	if prevotes != nil && prevotes.Round > m.getLockRound() {
		if next := m.findValue(prevotes.Subject); next != nil {
			m.lock = &message.Lock{Config: next, Prevotes: prevotes}
		}
	}
}

func (m *membership) acceptLock(lock *message.Lock) {
	if lock != nil && lock.Prevotes.Round > m.getLockRound() &&
		lock.Prevotes.Verify(m.config, ring.ClaimPrevote, lock.Config.Hash(), m.config.Quorum()) == nil {
		m.lock = lock
	}
}

// decide learns the successor if a quorum has precommitted it, and reports whether it did.
func (m *membership) decide() bool {
	precommits := m.pool.CertifyAny(ring.ClaimPrecommit, m.config.Quorum())
	if precommits == nil {
		return false
	}
	next := m.findValue(precommits.Subject)
	if next == nil {
		return false
	}
	predecessors := []*ring.Config{m.config}
	if next.Origin == ring.OriginMerge && m.yielded != nil {
		predecessors = append(predecessors, m.yielded.predecessors[0].config)
	}
	m.log("successor decided", "successor", next.Ref, "round", precommits.Round)
	m.applyDescription(&message.Description{
		Succession: ring.Succession{Config: next, Predecessors: predecessors},
		Proof:      m.proof.Extend(ring.Step{Config: next, Certificate: precommits}),
	})
	return true
}
