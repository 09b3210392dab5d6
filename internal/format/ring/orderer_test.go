package ring_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

var (
	upperHalf    = lowerHalf.Sibling()
	namesArbiter = &ring.Orderer{}
	namesStore   = &ring.Orderer{Store: ring.StoreID{1}}
)

func buildNamingConfig(prefix keyspace.Prefix, epoch uint64, orderer *ring.Orderer) *ring.Config {
	config := buildConfig(prefix, epoch, ring.OriginChange)
	if orderer != nil {
		config.SetOrderer(*orderer)
	}
	return config
}

func buildPlan(prefix keyspace.Prefix, predecessors ...*ring.Config) *ring.Succession {
	successor := buildConfig(prefix, 9, ring.OriginRecovery, predecessors...)
	successor.Generation = 1
	return &ring.Succession{Config: successor, Predecessors: predecessors}
}

// signEarlyOrder returns the order for plan that signerCount members of its arbiter have signed.
func signEarlyOrder(plan *ring.Succession, signerCount int) *ring.OrderProof {
	arbiter, order := buildConfig(plan.Config.Prefix.NextKey().Prefix(2), 5, ring.OriginRecovery), plan.BuildOrder()
	certificate := certifyClaim(arbiter, ring.ClaimOrder, order.Hash(), signerCount)
	return &ring.OrderProof{Arbiter: ring.Countersign(supervisorKey, arbiter), EarlyOrder: order, Certificate: certificate}
}

func TestOnlyPredecessorsWithTheLastKeyNameTheOrderer(t *testing.T) {
	whole := keyspace.Prefix{}
	for name, test := range map[string]struct {
		plan                            *ring.Succession
		admitsArbiter, admitsSupervisor bool
	}{
		"arbiter":               {buildPlan(upperHalf, buildNamingConfig(upperHalf, 1, namesArbiter)), true, false},
		"supervisor":            {buildPlan(upperHalf, buildNamingConfig(upperHalf, 1, namesStore)), false, true},
		"lower half of a split": {buildPlan(lowerHalf, buildNamingConfig(lowerHalf, 1, namesStore)), true, false},
		"both halves":           {buildPlan(whole, buildNamingConfig(lowerHalf, 1, namesArbiter), buildNamingConfig(upperHalf, 1, namesStore)), false, true},
		"change":                {buildPlan(upperHalf, buildNamingConfig(upperHalf, 1, namesStore), buildNamingConfig(upperHalf, 2, namesArbiter)), true, false},
		"earlier release":       {buildPlan(upperHalf, buildNamingConfig(upperHalf, 1, nil)), true, true},
	} {
		require.Equal(t, test.admitsArbiter, signEarlyOrder(test.plan, 43).Verify(network, test.plan) == nil, name)
		require.Equal(t, test.admitsSupervisor, ring.SignOrder(supervisorKey, test.plan.Config, 0).Verify(network, test.plan) == nil, name)
	}
}

func TestEarlyOrderNeedsAQuorumForExactlyThatOrder(t *testing.T) {
	plan := buildPlan(lowerHalf, buildNamingConfig(lowerHalf, 1, namesArbiter))
	var decoded ring.OrderProof
	require.NoError(t, wire.Decode(wire.Encode(signEarlyOrder(plan, 43)), &decoded))
	require.NoError(t, decoded.Verify(network, plan))
	require.Error(t, signEarlyOrder(plan, 42).Verify(network, plan))
	decoded.EarlyOrder.ThresholdOffset = -5
	require.Error(t, decoded.Verify(network, plan))
}

func TestPlanForBothHalvesMustFollowTheOrderOfTheUpperHalf(t *testing.T) {
	lower, upper := buildNamingConfig(lowerHalf, 1, namesArbiter), buildNamingConfig(upperHalf, 2, namesStore)
	lowerPlan := buildPlan(lowerHalf, lower)
	upper.Order = lowerPlan.BuildOrder()
	verifyRequest := func(predecessors ...*ring.Config) error {
		plan := buildPlan(keyspace.Prefix{}, predecessors...)
		plan.Config.Generation = 2
		reports := certifyClaim(upper, ring.ClaimStall, plan.Config.Hash(), 33)
		return (&ring.RecoveryRequest{Succession: *plan, Stalled: ring.Countersign(supervisorKey, upper), Reports: reports}).Verify(network)
	}
	require.ErrorContains(t, verifyRequest(lower, upper), "leaves out the order")
	require.NoError(t, verifyRequest(lower, upper, lowerPlan.Config))
}

// Two further levels stand for the messages and states that hold an order.
func TestOrderOfTheDeepestProofCanBeDecodedInsideOtherValues(t *testing.T) {
	config := buildConfig(lowerHalf, 1, ring.OriginGenesis)
	certificate := certifyClaim(config, ring.ClaimReady, config.Hash(), 1)
	proof := ring.Countersign(supervisorKey, config)
	for range ring.MaxProofNesting + 2 {
		recovery := &ring.RecoveryProof{
			Order:    ring.OrderProof{Arbiter: proof, Certificate: certificate},
			Promises: []ring.Promises{{Config: config, Certificate: certificate}},
		}
		proof = ring.Countersign(supervisorKey, config).Extend(ring.Step{Config: config, Recovery: recovery})
	}
	require.Equal(t, ring.MaxProofNesting+2, proof.CountNesting())
	order := &ring.OrderProof{Arbiter: proof, Certificate: certificate}
	require.NoError(t, wire.Decode(wire.Encode(order), new(ring.OrderProof)))
}
