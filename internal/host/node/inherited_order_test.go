package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func hasGeneration(index int, minGeneration uint64) func([]*ring.Config) bool {
	return func(configs []*ring.Config) bool { return configs[index].Generation >= minGeneration }
}

// The order for a slow handoff of the arbiter arrives after that handoff. The arbiter then orders the recovery of its
// neighbour, and stalls in that epoch.
func TestArbiterWithALateOrderForItselfGivesNoConflictingOrder(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 0)
	previous := r.other
	r.other = r.SendDecision(previous)
	r.RunFor(5 * time.Second)
	r.withholdStatements(ring.ClaimRetire)
	for slot := range r.other.Members {
		r.Client.Transport.Send(r.other.Contact(slot), r.first)
	}
	r.SendOrder(cluster.BuildRecovery(previous, r.other))
	expected := []ring.Hash{r.first.Config.Hash()}
	require.Equal(t, expected, r.requestOrder(r.first, 10*time.Second))

	r.other = r.WaitUntilHealthy(3*time.Minute, hasGeneration(1, 1))[1]
	r.IsWithheld, r.IsCallDropped = nil, nil
	require.Equal(t, expected, r.requestOrder(r.second, time.Minute))
}

// A plan can take an order from a lock that no quorum has signed. The ready statements of that plan then certify it.
func TestReadyMembersOfARecoveryPromiseToNoPlanWithoutItsOrder(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 0)
	r.withholdStatements(ring.ClaimReady)
	withOrder := cluster.BuildRecovery(r.other)
	withOrder.Config.Order = r.first.BuildOrder()
	r.SendOrder(withOrder)
	r.WaitUntil(10*time.Second, func() bool { return r.findRecovery(r.other) != nil })
	r.RunFor(2 * time.Second)

	// The signers of this plan know neither the lock nor the proof of withOrder.
	r.SendOrder(cluster.BuildRecovery(r.other, withOrder.Config))
	r.RunFor(5 * time.Second)
	r.IsWithheld, r.IsCallDropped = nil, nil
	r.RunFor(time.Minute)
	r.other = r.WaitUntilHealthy(3 * time.Minute)[1]
	require.Equal(t, []ring.Hash{r.first.Config.Hash()}, r.requestOrder(r.second, time.Minute))
}
