package agreement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
)

func TestQuorumOfPrevotesLocksAndQuorumOfPrecommitsDecides(t *testing.T) {
	s := newScript(t)
	s.receiveValue(1, valueA)
	s.receive(buildPrevote(1, valueA), 0, 2)
	s.expect(buildPrevote(1, valueA))
	s.receive(buildPrevote(1, valueA), 3)
	s.receive(buildPrecommit(1, valueA), 0, 1, 2)
	require.Nil(t, s.expect(buildPrecommit(1, valueA)).Decision)
	s.receive(buildPrecommit(1, valueA), 3)
	decision := s.expect().Decision
	require.Equal(t, buildValue(valueA), decision.Config)
	require.NoError(t, decision.Certificate.Verify(s.config, ring.ClaimPrecommit, decision.Config.Hash(), len(quorumSlots)))
}

func TestPrecommitsOfDifferentRoundsOrValuesDoNotDecide(t *testing.T) {
	s := newScript(t)
	s.receiveValue(1, valueA)
	s.receive(buildPrecommit(1, valueA), 0, 1, 2, 3)
	s.receive(buildPrecommit(2, valueA), 4)
	s.receive(buildPrecommit(1, valueB), 5)
	require.Nil(t, s.expect(buildPrevote(1, valueA)).Decision)
}

func TestUnjustifiedProposalGetsNoPrevote(t *testing.T) {
	s := newScript(t)
	s.receiveProposal(1, message.Proposal{ListNumber: valueA, Vacant: 1})
	s.expect()
	// Any peer can have sent that proposal, so it must not block the proposer's.
	s.receiveValue(1, valueA)
	s.expect(buildPrevote(1, valueA))
}

func TestProposalNeedsThePrevoteOfTheProposerInThisRound(t *testing.T) {
	for name, vote := range map[string]struct {
		claim ring.Claim
		slot  int
	}{
		"other member": {buildPrevote(1, valueA), 2},
		"other value":  {buildPrevote(1, valueB), 1},
		"other round":  {buildPrevote(1+groupSize, valueA), 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.receive(vote.claim, vote.slot)
			s.step(agreement.Input{Proposal: &message.Proposal{ListNumber: valueA}})
			s.expect()
		})
	}
}

func TestFirstProposalWaitsUntilAChangeIsDue(t *testing.T) {
	s := newScript(t)
	s.isDue = false
	s.receiveValue(1, valueA)
	s.receive(buildRequest(2), 0, 1)
	require.Zero(t, s.expect().TimerRound)
	s.isDue = true
	s.step(agreement.Input{})
	require.EqualValues(t, 1, s.expect(buildPrevote(1, valueA)).TimerRound)
}

func TestWaitingProposalExpiresWithItsInputs(t *testing.T) {
	s := newScript(t)
	s.isDue = false
	s.receiveValue(1, valueA)
	s.isDue, s.underivable = true, valueA
	s.step(agreement.Input{})
	s.expect()
}

func TestMemberPrevotesOncePerRound(t *testing.T) {
	s := newScript(t)
	s.startRound(2)
	s.receiveValue(2, valueA)
	s.expect(buildPrevote(2, valueA))
	s.receiveLock(1, valueB)
	s.expect()
}

func TestLockedMemberPrevotesOnlyItsValueAndNeedsNoProposer(t *testing.T) {
	s := newScript(t)
	s.receiveLock(1, valueA)
	s.expect(buildPrecommit(1, valueA))
	s.startRound(2, buildPrevote(2, valueA))
	s.addStatements(&s.pool, buildRequest(4), quorumSlots...)
	s.receiveValue(4, valueB)
	s.expect(buildRequest(4), buildPrevote(4, valueA))
}

func TestRoundWithALockGetsOneMoreTimeout(t *testing.T) {
	s := newScript(t)
	s.receiveLock(1, valueA)
	s.expect(buildPrecommit(1, valueA))
	s.step(agreement.Input{ExpiredRound: 1})
	require.EqualValues(t, 1, s.expect().TimerRound)
	s.step(agreement.Input{ExpiredRound: 1})
	s.expect(buildRequest(2))
}

func TestLockWithAnInvalidCertificateIsIgnored(t *testing.T) {
	for name, corrupt := range map[string]func(*script, *message.Lock){
		"forged signature": func(_ *script, lock *message.Lock) { lock.Prevotes.Signatures[2][0] ^= 1 },
		"other round":      func(_ *script, lock *message.Lock) { lock.Prevotes.Round++ },
		"other value":      func(_ *script, lock *message.Lock) { lock.Config = buildValue(valueB) },
		"no quorum":        func(s *script, lock *message.Lock) { *lock = *s.buildLock(1, valueA, quorumSlots[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			lock := s.buildLock(1, valueA, quorumSlots...)
			corrupt(s, lock)
			s.step(agreement.Input{Lock: lock})
			s.expect()
			require.Nil(t, s.machine.GetState().Lock)
		})
	}
}

func TestLockMovesOnlyToAHigherRound(t *testing.T) {
	s := newScript(t)
	s.receiveLock(2, valueA)
	s.expect(buildRequest(2), buildPrecommit(2, valueA))
	s.receiveLock(1, valueB)
	require.EqualValues(t, 2, s.machine.GetState().GetLockRound(), "the lock moved to a lower round")
	s.startRound(4, buildPrevote(4, valueA))
	s.receiveLock(3, valueB)
	s.startRound(5, buildPrevote(5, valueB))
}

func TestLockFromAnEarlierRoundGetsNoPrecommit(t *testing.T) {
	s := newScript(t)
	s.startRound(3)
	s.receiveLock(1, valueA)
	s.expect(buildPrevote(3, valueA))
}

func TestProposerWaitsForAQuorumInItsRound(t *testing.T) {
	s := newScript(t)
	s.receive(buildRequest(ownSlot), 0, 1, 2)
	s.expect(buildRequest(ownSlot))
	s.receive(buildRequest(ownSlot), 3)
	s.expect(buildPrevote(ownSlot, ownValue))
	require.Equal(t, s.BuildProposal(), s.machine.GetProposal())
}

func TestProposerProposesItsLockedValue(t *testing.T) {
	s := newScript(t)
	s.receiveLock(1, valueA)
	s.expect(buildPrecommit(1, valueA))
	s.startRound(ownSlot, buildPrevote(ownSlot, valueA))
}

func TestRoundNeedsOneHonestRequestAndItsTimerAQuorum(t *testing.T) {
	s := newScript(t)
	s.isDue = false
	s.receive(buildRequest(9), 0, 1)
	s.expect()
	s.receive(buildRequest(3), 2)
	require.Zero(t, s.expect(buildRequest(3)).TimerRound)
	s.receive(buildRequest(3), 3)
	require.EqualValues(t, 3, s.expect().TimerRound)
	s.receive(buildRequest(3), 4)
	require.Zero(t, s.expect().TimerRound)
}

func TestTimeoutRequestsTheNextRoundWithoutLeavingThisOne(t *testing.T) {
	s := newScript(t)
	s.step(agreement.Input{ExpiredRound: 1})
	s.expect(buildRequest(2))
	s.receiveValue(1, valueA)
	s.expect(buildPrevote(1, valueA))
}

func TestObserverDecidesWithoutVoting(t *testing.T) {
	s := newScript(t)
	s.mayVote = false
	s.receiveValue(1, valueA)
	s.receive(buildPrevote(1, valueA), quorumSlots...)
	s.receive(buildPrecommit(1, valueA), quorumSlots...)
	require.NotNil(t, s.expect().Decision)
}

func TestRestartKeepsThePrevote(t *testing.T) {
	s := newScript(t)
	s.receiveValue(1, valueA)
	s.expect(buildPrevote(1, valueA))
	s.restart()
	s.receiveValue(1, valueB)
	s.expect(buildPrevote(1, valueA))
}

func TestRestartKeepsTheRoundAndTheLock(t *testing.T) {
	s := newScript(t)
	s.receiveLock(1, valueA)
	s.expect(buildPrecommit(1, valueA))
	s.startRound(3, buildPrevote(3, valueA))
	s.restart()
	s.expect(buildRequest(3), buildPrevote(3, valueA), buildPrecommit(1, valueA))
	s.startRound(4, buildPrevote(4, valueA))
}

func TestMemberWithAnOldDiskHonorsItsLaterPrevote(t *testing.T) {
	s := newScript(t)
	s.receive(buildPrevote(2, valueB), ownSlot)
	s.receiveValue(1, valueA)
	s.receiveLock(1, valueA)
	s.expect()
}
