package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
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
