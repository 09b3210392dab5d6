package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
)

// This is campaign seed 2500. A merged group has the members of its lower half, or after a recovery those of either.
func TestFullGroupDoesNotMergeWithASmallerOne(t *testing.T) {
	for smaller := range 2 {
		t.Run(fmt.Sprint("half ", smaller), func(t *testing.T) {
			n, configs := startDisjointGroups(t, 1)
			n.Parameters.MinGroupSize = 7
			// This list has no candidates with which the group could grow again.
			n.SendList(configs[smaller], ring.ResizeNone, n.ListMembers(configs[smaller])[:5])
			n.RunFor(2 * time.Minute)
			configs = n.WaitUntilHealthy(time.Second)
			n.SendDecision(configs[smaller], func(next *ring.Config) { next.Members = next.Members[:5] })
			configs = n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[smaller].Size() == 5 })
			n.OrderMerges(configs)
			n.RunFor(5 * time.Minute)
			require.Equal(t, 7, n.WaitUntilHealthy(time.Second, cluster.HasGroupCount(2))[1-smaller].Size())
			n.ServeFor(time.Second)
		})
	}
}

// The list has no candidate with which the recovery could grow as the decided successor has.
func TestRecoveryKeepsTheSlotsOfAFullSuccessor(t *testing.T) {
	n, configs := startDisjointGroups(t, 0)
	n.Parameters.MinGroupSize = 7
	peers := n.ListMembers(configs[0])
	n.SendList(configs[0], ring.ResizeNone, peers[:5])
	n.RunFor(2 * time.Minute)
	n.SendDecision(n.WaitUntilHealthy(time.Second)[0], func(next *ring.Config) { next.Members = next.Members[:5] })
	small := n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 5 })[0]
	n.SendList(small, ring.ResizeNone, n.ListMembers(small))
	n.RunFor(time.Minute)

	small = n.WaitUntilHealthy(time.Second)[0]
	n.IsWithheld = func(_ *cluster.Peer, m message.Message) bool { return cluster.CarriesCheckpointVote(m) }
	n.SendDecision(small, func(next *ring.Config) { next.Members = configs[0].Members })
	n.RestartSupervisor()
	n.WaitUntil(5*time.Minute, func() bool { return n.FindMaxGeneration() > 0 })
	require.False(t, n.HasMembership(func(s group.Status) bool { return s.Config.Generation > 0 && s.Config.Size() < 7 }))
	n.Faults = cluster.Faults{}
	n.WaitUntilHealthy(5 * time.Minute)
	n.ServeFor(time.Second)
}
