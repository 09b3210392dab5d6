// Package agreement is the single-shot Byzantine agreement of one configuration on its successor,
// as a state machine without I/O or time. spec/agreement.pml models it.
//
// In each round, the proposer's prevote is the proposal. A member prevotes for its locked
// value or, without a lock, for a justified proposal. A quorum of prevotes locks the value, and
// members that are still in that round precommit. A quorum of precommits decides. A lock moves
// only to a certificate from a higher round, so a decided value stays locked at more than
// FaultLimit honest members, and no other value can collect a quorum of prevotes.
package agreement

import (
	"iter"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// State is the part of a Machine that must survive a restart.
type State struct {
	Round              uint64
	Prevote, Precommit ring.Claim
	Lock               *message.Lock
}

// GetLockRound returns the round of the lock, or 0 without one.
func (s State) GetLockRound() uint64 {
	if s.Lock == nil {
		return 0
	}
	return s.Lock.Prevotes.Round
}

// Statements holds the verified statements of the configuration. gossip.Pool implements it.
type Statements interface {
	Get(kind ring.ClaimKind, slot int) *ring.Statement
	All(kind ring.ClaimKind) iter.Seq[*ring.Statement]
	CertifyAny(kind ring.ClaimKind, threshold int) *ring.Certificate
}

// Values gives proposals their meaning. Its methods have no side effects.
type Values interface {
	// BuildProposal returns what the member proposes when no value is locked.
	BuildProposal() *message.Proposal
	// DeriveSuccessor returns the value of proposal, or nil if the member lacks the inputs.
	DeriveSuccessor(proposal *message.Proposal) *ring.Config
	// IsJustified reports whether the member's evidence supports every part of proposal.
	IsJustified(proposal *message.Proposal) bool
}

// Input is what the member knows at one Step.
type Input struct {
	Statements Statements
	Values     Values
	// MayVote is false for a member that only observes. IsDue is set if it requires a successor.
	MayVote, IsDue bool
	// Lock and Proposal have just arrived from any peer, and are not verified. Each may be nil.
	Lock     *message.Lock
	Proposal *message.Proposal
	// ExpiredRound is the round whose timer has just expired, or 0.
	ExpiredRound uint64
}

// Effects are the obligations of the caller after one Step.
type Effects struct {
	// Claims are to be signed, published and added to Input.Statements. A prevote or precommit is
	// signed only after the result of GetState is durable.
	Claims []ring.Claim
	// TimerRound is the round whose timer starts now, or 0.
	TimerRound uint64
	// Decision is the successor with its precommits, or nil.
	Decision *ring.Step
}

// Machine is the agreement of one member.
type Machine struct {
	config *ring.Config
	slot   int
	state  State

	// proposal is the input of the current round's proposer, and proposed its value.
	proposal *message.Proposal
	proposed *ring.Config

	// request is the member's latest ClaimRound.
	request ring.Claim
	// published holds the request, the prevote and the precommit that Step returned last.
	published                 [3]ring.Claim
	timerRound, extendedRound uint64
	isRunning                 bool
}

// New returns the machine of the member in slot of config. state is zero unless it has restarted.
func New(config *ring.Config, slot int, state State) *Machine {
	return &Machine{config: config, slot: slot, state: state}
}

// GetState returns the state to store.
func (m *Machine) GetState() State { return m.state }

// GetProposal returns the proposal of the current round, or nil.
func (m *Machine) GetProposal() *message.Proposal { return m.proposal }

// IsRunning reports whether the member expected a decision at the last Step.
func (m *Machine) IsRunning() bool { return m.isRunning }

// Step applies every rule that input enables.
func (m *Machine) Step(input Input) (effects Effects) {
	prevotes := input.Statements.CertifyAny(ring.ClaimPrevote, m.config.Quorum())
	precommits := input.Statements.CertifyAny(ring.ClaimPrecommit, m.config.Quorum())
	m.acceptLock(input.Lock)
	m.enterRound(findRequestedRound(input.Statements, m.config.FaultLimit()+1))
	m.acceptProposal(input)
	if value := m.findValue(prevotes); value != nil {
		m.raiseLock(&message.Lock{Config: value, Prevotes: prevotes})
	}
	if value := m.findValue(precommits); value != nil {
		return Effects{Decision: &ring.Step{Config: value, Certificate: precommits}}
	}
	// Colluders alone cause none of these conditions, so they cannot start an epoch.
	m.isRunning = input.IsDue || m.state.Round > 1 || m.state.Prevote.Round > 0 || m.state.Lock != nil || prevotes != nil || precommits != nil
	if !m.isRunning || !input.MayVote {
		m.timerRound = 0
		return effects
	}
	// A round that has produced a lock gets a second timeout for its precommits.
	if round := m.state.Round; input.ExpiredRound == round && m.state.GetLockRound() == round && m.extendedRound < round {
		m.extendedRound, m.timerRound, input.ExpiredRound = round, 0, 0
	}
	m.requestRound(max(m.state.Round, input.ExpiredRound+1))
	// A later round starts only once a quorum has requested it, so a minority cannot run ahead.
	if m.state.Round == 1 || findRequestedRound(input.Statements, m.config.Quorum()) >= m.state.Round {
		if m.timerRound != m.state.Round {
			m.timerRound, effects.TimerRound = m.state.Round, m.state.Round
		}
		m.propose(input)
	}
	m.castPrevote(input)
	m.castPrecommit(input)
	for index, claim := range [...]ring.Claim{m.request, m.state.Prevote, m.state.Precommit} {
		if claim.Round > 0 && claim != m.published[index] {
			m.published[index], effects.Claims = claim, append(effects.Claims, claim)
		}
	}
	return effects
}

// findRequestedRound returns the highest round that memberCount members have requested. Round 1
// needs no request.
func findRequestedRound(statements Statements, memberCount int) uint64 {
	var rounds []uint64
	for statement := range statements.All(ring.ClaimRound) {
		rounds = append(rounds, statement.Round)
	}
	if len(rounds) < memberCount {
		return 1
	}
	slices.Sort(rounds)
	return max(1, rounds[len(rounds)-memberCount])
}

// requestRound does not leave the current round: the member's timer may have started early.
func (m *Machine) requestRound(round uint64) {
	if round > max(1, m.request.Round) {
		m.request = ring.Claim{Kind: ring.ClaimRound, Round: round}
	}
}

func (m *Machine) enterRound(round uint64) {
	if round > m.state.Round {
		m.state.Round, m.proposal, m.proposed = round, nil, nil
	}
}

func (m *Machine) acceptLock(lock *message.Lock) {
	if IsValidLock(m.config, lock) {
		m.raiseLock(lock)
	}
}

// IsValidLock reports whether a quorum of config has prevoted for the value of lock, which may be nil.
func IsValidLock(config *ring.Config, lock *message.Lock) bool {
	return lock != nil && lock.Prevotes.Verify(config, ring.ClaimPrevote, lock.Config.Hash(), config.Quorum()) == nil
}

func (m *Machine) raiseLock(lock *message.Lock) {
	if lock.Prevotes.Round > m.state.GetLockRound() {
		m.state.Lock = lock
		m.enterRound(lock.Prevotes.Round)
	}
}

// findValue returns the known configuration that certificate is for, or nil. certificate may be nil.
func (m *Machine) findValue(certificate *ring.Certificate) *ring.Config {
	switch {
	case certificate == nil:
		return nil
	case m.state.Lock != nil && m.state.Lock.Prevotes.Subject == certificate.Subject:
		return m.state.Lock.Config
	case m.proposed != nil && m.proposed.Hash() == certificate.Subject:
		return m.proposed
	default:
		return nil
	}
}

// findProposerVote returns the prevote of the current round's proposer, or nil.
func (m *Machine) findProposerVote(statements Statements) *ring.Statement {
	if vote := statements.Get(ring.ClaimPrevote, m.config.FindProposer(m.state.Round)); vote != nil && vote.Round == m.state.Round {
		return vote
	}
	return nil
}

// deriveProposed returns the value of proposal if the proposer has voted for it, or else nil.
func (m *Machine) deriveProposed(input Input, proposal *message.Proposal) *ring.Config {
	if vote := m.findProposerVote(input.Statements); vote != nil {
		if value := input.Values.DeriveSuccessor(proposal); value != nil && value.Hash() == vote.Subject {
			return value
		}
	}
	return nil
}

// acceptProposal replaces an unjustified proposal: it is not signed, and several derive one value.
func (m *Machine) acceptProposal(input Input) {
	if input.Proposal == nil || m.proposal != nil && input.Values.IsJustified(m.proposal) {
		return
	}
	if value := m.deriveProposed(input, input.Proposal); value != nil {
		m.proposal, m.proposed = input.Proposal, value
	}
}

// hasPrevoted reports whether the member has prevoted in round or later. One that restarted from an
// old disk may find such a vote in statements.
func (m *Machine) hasPrevoted(statements Statements, round uint64) bool {
	own := statements.Get(ring.ClaimPrevote, m.slot)
	return m.state.Prevote.Round >= round || own != nil && own.Round >= round
}

func (m *Machine) setPrevote(subject ring.Hash) {
	m.state.Prevote = ring.Claim{Kind: ring.ClaimPrevote, Round: m.state.Round, Subject: subject}
}

func (m *Machine) propose(input Input) {
	if m.config.FindProposer(m.state.Round) != m.slot || m.hasPrevoted(input.Statements, m.state.Round) {
		return
	}
	if m.state.Lock != nil {
		m.setPrevote(m.state.Lock.Prevotes.Subject)
		return
	}
	proposal := input.Values.BuildProposal()
	if value := input.Values.DeriveSuccessor(proposal); value != nil {
		m.proposal, m.proposed = proposal, value
		m.setPrevote(value.Hash())
	}
}

func (m *Machine) castPrevote(input Input) {
	vote, lock := m.findProposerVote(input.Statements), m.state.Lock
	switch {
	case m.hasPrevoted(input.Statements, m.state.Round):
	case lock != nil:
		// A locked value needs no proposer, so a faulty one costs no round.
		if lock.Prevotes.Round < m.state.Round {
			m.setPrevote(lock.Prevotes.Subject)
		}
	// The value is derived again, because the proposal may have waited until a newer list arrived.
	case m.proposal != nil && input.Values.IsJustified(m.proposal) && m.deriveProposed(input, m.proposal) != nil:
		m.setPrevote(vote.Subject)
	}
}

func (m *Machine) castPrecommit(input Input) {
	if round := m.state.Round; m.state.GetLockRound() == round && !m.hasPrevoted(input.Statements, round+1) {
		m.state.Precommit = ring.Claim{Kind: ring.ClaimPrecommit, Round: m.state.GetLockRound(), Subject: m.state.Lock.Prevotes.Subject}
	}
}
