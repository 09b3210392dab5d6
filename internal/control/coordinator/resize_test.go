package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The population asks for 16 groups at once. Without rotation in between, the first 8 peers would
// hold a slot in each.
func TestSplitsWaitForRotation(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := newCluster(t, 8, 0)
	c.Parameters.Timing.ResizeDelay = time.Second
	c.AddPeers(8)
	c.waitForRing(time.Minute, 1, 8)
	c.AddPeers(112)
	c.WaitUntil(10*time.Minute, func() bool {
		proofs, slotCounts := c.Supervisor.Proofs(), map[identity.ID]int{}
		for _, proof := range proofs {
			for _, member := range proof.Base.Members {
				slotCounts[member.ID]++
			}
		}
		squareSum := 0
		for _, slotCount := range slotCounts {
			squareSum += slotCount * slotCount
		}
		require.Less(t, float64(squareSum)/float64(8*len(proofs)), 7.0, "mean number of slots of a member")
		return len(proofs) == 16
	})
}

// The ring has 1.9 slots per peer from the start, so its merges are due after 20 s.
func TestStormRestartsTheDelayOfMerges(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := newCluster(t, 68, 4)
	c.AddPeers(68)
	c.waitForRing(10*time.Second, 16, 8)
	c.RunFor(10 * time.Second)
	stormAt := c.Now()
	for _, p := range c.Peers[:8] {
		p.Leave()
	}
	c.WaitUntil(time.Minute, func() bool {
		return slices.ContainsFunc(c.Supervisor.Status().Groups, func(g coordinator.GroupStatus) bool { return g.Resize == "merge" })
	})
	require.GreaterOrEqual(t, c.Now()-stormAt, c.Parameters.Timing.ResizeDelay)
}
