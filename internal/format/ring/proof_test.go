package ring_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

var (
	supervisorKey = identity.NewKey(identity.Seed{255})
	network       = &ring.Network{ID: [32]byte{7}, Supervisor: ring.Contact{ID: supervisorKey.ID()}}
	lowerHalf     = keyspace.Prefix{Length: 1}
)

func deriveMemberKey(slot int) *identity.Key { return identity.NewKey(identity.Seed{byte(slot)}) }

func buildConfig(prefix keyspace.Prefix, epoch uint64, origin ring.Origin, predecessors ...*ring.Config) *ring.Config {
	config := &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: epoch}, NetworkID: network.ID, Origin: origin}
	for slot := range ring.MaxGroupSize {
		config.Members = append(config.Members, ring.Member{ID: deriveMemberKey(slot).ID()})
	}
	for _, predecessor := range predecessors {
		config.Predecessors = append(config.Predecessors, predecessor.Hash())
	}
	return config
}

func certifyClaim(signers *ring.Config, kind ring.ClaimKind, subject ring.Hash, signerCount int) *ring.Certificate {
	certificate := &ring.Certificate{Claim: ring.Claim{Kind: kind, Subject: subject}}
	for slot := range signerCount {
		statement := ring.SignStatement(deriveMemberKey(slot), signers.Hash(), slot, certificate.Claim)
		certificate.Signers = certificate.Signers.With(slot)
		certificate.Signatures = append(certificate.Signatures, statement.Signature)
	}
	return certificate
}

// verifyEncoded verifies proof as a receiver would see it.
func verifyEncoded(t *testing.T, proof *ring.Proof) error {
	t.Helper()
	var decoded ring.Proof
	require.NoError(t, wire.Decode(wire.Encode(proof), &decoded))
	return decoded.Verify(network)
}

func TestThresholdsOfAFullGroup(t *testing.T) {
	config := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	require.Equal(t, []int{43, 21, 33, 40}, []int{config.Quorum(), config.FaultLimit(), config.Majority(), config.StrictMajority()})
}

func TestStepNeedsAQuorumOfPrecommitsOrReadyStatements(t *testing.T) {
	base := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	next := buildConfig(lowerHalf, 2, ring.OriginChange, base)
	extend := func(config *ring.Config, certificate *ring.Certificate) error {
		return verifyEncoded(t, ring.Countersign(supervisorKey, base).Extend(ring.Step{Config: config, Certificate: certificate}))
	}
	require.NoError(t, extend(next, certifyClaim(base, ring.ClaimPrecommit, next.Hash(), 43)))
	require.NoError(t, extend(next, certifyClaim(next, ring.ClaimReady, next.Hash(), 43)))

	repeated := certifyClaim(base, ring.ClaimPrecommit, next.Hash(), 43)
	repeated.Signatures[1] = repeated.Signatures[0]
	for name, certificate := range map[string]*ring.Certificate{
		"42 signers":             certifyClaim(base, ring.ClaimPrecommit, next.Hash(), 42),
		"prevotes":               certifyClaim(base, ring.ClaimPrevote, next.Hash(), 43),
		"another subject":        certifyClaim(base, ring.ClaimPrecommit, base.Hash(), 43),
		"votes of another epoch": certifyClaim(next, ring.ClaimPrecommit, next.Hash(), 43),
		"repeated signature":     repeated,
		"no certificate":         nil,
	} {
		require.ErrorIs(t, extend(next, certificate), ring.ErrUnproven, name)
	}
	foreign := buildConfig(lowerHalf.Sibling(), 2, ring.OriginChange, base)
	require.ErrorIs(t, extend(foreign, certifyClaim(base, ring.ClaimPrecommit, foreign.Hash(), 64)), ring.ErrUnproven)
}

func TestOneDecisionProvesBothHalvesOfASplit(t *testing.T) {
	parent := buildConfig(keyspace.Prefix{}, 1, ring.OriginGenesis)
	lower := buildConfig(lowerHalf, 2, ring.OriginSplit, parent)
	precommits := certifyClaim(parent, ring.ClaimPrecommit, lower.Hash(), 43)
	for _, half := range []*ring.Config{lower, lower.OtherHalf()} {
		require.NoError(t, verifyEncoded(t, ring.Countersign(supervisorKey, parent).Extend(ring.Step{Config: half, Certificate: precommits})))
	}
}

func TestOnlyASupervisorKeyCountersigns(t *testing.T) {
	config := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	proof := ring.Countersign(deriveMemberKey(1), config)
	require.ErrorIs(t, proof.Verify(network), ring.ErrUnproven)
	rotated := *network
	rotated.PreviousSupervisorKeys = []identity.ID{deriveMemberKey(1).ID()}
	require.NoError(t, proof.Verify(&rotated))
}

func TestRecoveryNeedsTheOrderAndThePromises(t *testing.T) {
	stalled := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	successor := buildConfig(lowerHalf, 2, ring.OriginRecovery, stalled)
	successor.Generation = 1
	buildOrder := func(prefix keyspace.Prefix, strict bool, readyCount int) *ring.OrderProof {
		arbiter := buildConfig(prefix, 5, ring.OriginChange)
		arbiter.Order = &ring.Order{Successor: successor.Ref, SuccessorHash: successor.Hash(), Strict: strict}
		return &ring.OrderProof{Arbiter: ring.Countersign(supervisorKey, arbiter), Certificate: certifyClaim(arbiter, ring.ClaimReady, arbiter.Hash(), readyCount)}
	}
	verify := func(order *ring.OrderProof, promiseCount int) error {
		promises := []ring.Promises{{Config: stalled, Certificate: certifyClaim(stalled, ring.ClaimPromise, successor.Hash(), promiseCount)}}
		step := ring.Step{Config: successor, Recovery: &ring.RecoveryProof{Order: *order, Promises: promises}}
		return verifyEncoded(t, ring.Countersign(supervisorKey, stalled).Extend(step))
	}
	upperHalf := lowerHalf.Sibling()
	require.NoError(t, verify(buildOrder(upperHalf, false, 43), 33))
	require.NoError(t, verify(buildOrder(upperHalf, true, 43), 40))
	require.NoError(t, verify(ring.SignOrder(supervisorKey, successor, 0), 33))
	for offset, threshold := range map[int]int{-100: 22, -5: 28, 0: 33, 7: 40, 100: 43} {
		require.NoError(t, verify(ring.SignOrder(supervisorKey, successor, offset), threshold))
		require.Error(t, verify(ring.SignOrder(supervisorKey, successor, offset), threshold-1))
	}
	for _, altered := range []*ring.OrderProof{ring.SignOrder(supervisorKey, successor, 0), buildOrder(upperHalf, false, 43)} {
		altered.ThresholdOffset = -5
		require.Error(t, verify(altered, 32), "the offset is not signed")
	}

	require.Error(t, verify(buildOrder(upperHalf, false, 43), 32))
	require.Error(t, verify(buildOrder(upperHalf, true, 43), 39))
	require.Error(t, verify(buildOrder(upperHalf, false, 42), 64), "the arbiter is not ready")
	require.Error(t, verify(buildOrder(upperHalf.Extend(1, 1), false, 43), 64), "not the next range")
	require.Error(t, verify(ring.SignOrder(deriveMemberKey(1), successor, 0), 64))
}

func TestSecondOrderMustReplaceTheFirstSuccessor(t *testing.T) {
	stalled := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	first := buildConfig(lowerHalf, 2, ring.OriginRecovery, stalled)
	first.Generation = 1
	previous := &ring.Order{Successor: first.Ref, SuccessorHash: first.Hash(), Newest: stalled.Ref}
	canFollow := func(predecessors ...*ring.Config) bool {
		second := buildConfig(lowerHalf, 9, ring.OriginRecovery, predecessors...)
		second.Generation = 2
		request := ring.RecoveryRequest{Succession: ring.Succession{Config: second}, Stalled: ring.Countersign(supervisorKey, predecessors[0])}
		return request.CanFollow(previous)
	}
	require.False(t, canFollow(stalled))
	require.True(t, canFollow(stalled, first))
	require.True(t, canFollow(first))
	require.True(t, canFollow(buildConfig(lowerHalf, 5, ring.OriginChange)), "the first order was a false alarm")
}

func TestRequestPassesOrdersThatWereNeverProven(t *testing.T) {
	stalled := buildConfig(lowerHalf, 5, ring.OriginChange)
	first := buildConfig(lowerHalf, 6, ring.OriginRecovery, stalled)
	first.Generation = 1
	second := buildConfig(lowerHalf, 7, ring.OriginRecovery, stalled, first)
	second.Generation = 2
	earlier := &ring.Succession{Config: second, Predecessors: []*ring.Config{stalled, first}}
	for epoch := uint64(4); epoch <= 7; epoch++ {
		active := buildConfig(lowerHalf, epoch, ring.OriginChange)
		plan := buildConfig(lowerHalf, epoch+1, ring.OriginRecovery, active)
		plan.Generation = 1
		request := ring.RecoveryRequest{Succession: ring.Succession{Config: plan}, Stalled: ring.Countersign(supervisorKey, active)}
		require.Equal(t, epoch > stalled.Epoch, request.HasPassed(earlier), "epoch %d", epoch)
		require.Equal(t, epoch >= second.Epoch, request.CanFollow(earlier.BuildOrder()), "epoch %d", epoch)
	}
}

func TestOrderForTheAbsorbedSiblingIsJudgedByThatSibling(t *testing.T) {
	upperHalf := lowerHalf.Sibling()
	previous := &ring.Order{Successor: ring.Ref{Prefix: upperHalf, Generation: 1, Epoch: 6}, Newest: ring.Ref{Prefix: upperHalf, Epoch: 5}}
	canFollow := func(lowerEpoch, upperEpoch uint64) bool {
		lower, upper := buildConfig(lowerHalf, lowerEpoch, ring.OriginChange), buildConfig(upperHalf, upperEpoch, ring.OriginChange)
		parent := buildConfig(keyspace.Prefix{}, 20, ring.OriginRecovery, lower, upper)
		parent.Generation = 1
		succession := ring.Succession{Config: parent, Predecessors: []*ring.Config{lower, upper}}
		return (&ring.RecoveryRequest{Succession: succession, Stalled: ring.Countersign(supervisorKey, lower)}).CanFollow(previous)
	}
	require.True(t, canFollow(3, 8))
	require.False(t, canFollow(8, 5))
}

func TestConfigWithADuplicateMemberIsMalformed(t *testing.T) {
	config := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	config.Members[9] = config.Members[3]
	require.ErrorContains(t, wire.Decode(wire.Encode(config), new(ring.Config)), "duplicate member")
}

func TestMembersOfAReplacedGroupCannotTakeTheNumberOfItsReset(t *testing.T) {
	lower := keyspace.Prefix{}.Extend(0, 1)
	old := buildConfig(lower, 1, ring.OriginGenesis)
	next := buildConfig(lower, 2, ring.OriginChange, old)
	next.Generation = 7 << 32
	proof := ring.Countersign(supervisorKey, old).Extend(ring.Step{Config: next, Certificate: certifyClaim(old, ring.ClaimPrecommit, next.Hash(), 43)})
	verifyAfterReset := func(prefix keyspace.Prefix) error {
		informed := *network
		informed.Resets = &ring.ResetList{Resets: []ring.Reset{{Number: 7, Ranges: []ring.ResetRange{{Prefix: prefix}}}}}
		return proof.Verify(&informed)
	}
	require.ErrorIs(t, verifyAfterReset(lower), ring.ErrUnproven)
	require.NoError(t, verifyAfterReset(lower.Sibling()), "a merge takes the number of the other half")
}
