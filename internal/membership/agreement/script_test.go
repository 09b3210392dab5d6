package agreement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/gossip"
)

// A value is named by the list number of its proposal.
const (
	valueA uint64 = iota + 1
	valueB
	// ownValue is what the member under test proposes.
	ownValue
)

// The group has 7 members, so the quorum is 5 and the fault limit 2. Slot r proposes in round r.
const (
	groupSize = 7
	ownSlot   = 6
)

var quorumSlots = []int{0, 1, 2, 3, 4}

// script drives the machine of ownSlot, and signs for all other members.
type script struct {
	t       *testing.T
	config  *ring.Config
	machine *agreement.Machine
	pool    gossip.Pool

	mayVote, isDue bool
	// underivable is a value for which the member lacks the inputs.
	underivable uint64
	// effects accumulates until expect.
	effects agreement.Effects
}

func deriveKey(slot int) *identity.Key { return identity.NewKey(identity.Seed{byte(slot)}) }

func newScript(t *testing.T) *script {
	s := &script{t: t, config: &ring.Config{}, mayVote: true, isDue: true}
	for slot := range groupSize {
		s.config.Members = append(s.config.Members, ring.Member{ID: deriveKey(slot).ID()})
	}
	s.machine = agreement.New(s.config, ownSlot, agreement.State{})
	return s
}

func buildValue(value uint64) *ring.Config {
	return &ring.Config{ListNumber: value, Members: make([]ring.Member, 1)}
}

func (s *script) BuildProposal() *message.Proposal { return &message.Proposal{ListNumber: ownValue} }

func (s *script) DeriveSuccessor(proposal *message.Proposal) *ring.Config {
	if proposal.ListNumber == s.underivable {
		return nil
	}
	return buildValue(proposal.ListNumber)
}

// IsJustified rejects every eviction.
func (s *script) IsJustified(proposal *message.Proposal) bool { return proposal.Vacant == 0 }

func buildRequest(round uint64) ring.Claim { return ring.Claim{Kind: ring.ClaimRound, Round: round} }

func buildPrevote(round, value uint64) ring.Claim {
	return ring.Claim{Kind: ring.ClaimPrevote, Round: round, Subject: buildValue(value).Hash()}
}

func buildPrecommit(round, value uint64) ring.Claim {
	return ring.Claim{Kind: ring.ClaimPrecommit, Round: round, Subject: buildValue(value).Hash()}
}

func (s *script) addStatements(pool *gossip.Pool, claim ring.Claim, slots ...int) {
	for _, slot := range slots {
		pool.Add(ring.SignStatement(deriveKey(slot), s.config.Hash(), slot, claim))
	}
}

func (s *script) buildLock(round, value uint64, slots ...int) *message.Lock {
	var pool gossip.Pool
	s.addStatements(&pool, buildPrevote(round, value), slots...)
	return &message.Lock{Config: buildValue(value), Prevotes: pool.Certify(buildPrevote(round, value), len(slots))}
}

func (s *script) step(input agreement.Input) {
	input.Statements, input.Values, input.MayVote, input.IsDue = &s.pool, s, s.mayVote, s.isDue
	effects := s.machine.Step(input)
	s.effects = agreement.Effects{
		Claims: slices.Concat(s.effects.Claims, effects.Claims), TimerRound: max(s.effects.TimerRound, effects.TimerRound), Decision: effects.Decision,
	}
	for _, claim := range effects.Claims {
		s.receive(claim, ownSlot)
	}
}

func (s *script) receive(claim ring.Claim, slots ...int) {
	s.addStatements(&s.pool, claim, slots...)
	s.step(agreement.Input{})
}

func (s *script) receiveProposal(round uint64, proposal message.Proposal) {
	s.addStatements(&s.pool, buildPrevote(round, proposal.ListNumber), s.config.FindProposer(round))
	s.step(agreement.Input{Proposal: &proposal})
}

func (s *script) receiveValue(round, value uint64) {
	s.receiveProposal(round, message.Proposal{ListNumber: value})
}

func (s *script) receiveLock(round, value uint64) {
	s.step(agreement.Input{Lock: s.buildLock(round, value, quorumSlots...)})
}

// startRound has a quorum request round, and expects that the member joins and then publishes claims.
func (s *script) startRound(round uint64, claims ...ring.Claim) {
	s.t.Helper()
	s.receive(buildRequest(round), quorumSlots...)
	s.expect(append([]ring.Claim{buildRequest(round)}, claims...)...)
}

// restart keeps only the durable state.
func (s *script) restart() {
	s.machine, s.pool = agreement.New(s.config, ownSlot, s.machine.GetState()), gossip.Pool{}
	s.step(agreement.Input{})
}

// expect requires that the member has published exactly claims since the last call, and returns all effects.
func (s *script) expect(claims ...ring.Claim) (effects agreement.Effects) {
	s.t.Helper()
	effects, s.effects = s.effects, agreement.Effects{}
	require.Equal(s.t, claims, effects.Claims, "published claims")
	return effects
}
