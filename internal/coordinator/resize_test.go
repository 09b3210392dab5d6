package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
)

// The population asks for 16 groups at once. Without rotation in between, the first 8 peers would
// hold a slot in each.
func TestSplitsWaitForRotation(t *testing.T) {
	c := newCluster(t, 8, 0)
	c.network.Timing.ResizeDelay = time.Second
	c.addPeers(8)
	c.waitForRing(time.Minute, 1, 8)
	c.addPeers(112)
	c.waitUntil(10*time.Minute, func() bool {
		proofs, slotCounts := c.supervisor.Proofs(), map[identity.ID]int{}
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
	c := newCluster(t, 68, 4)
	c.addPeers(68)
	c.waitForRing(10*time.Second, 16, 8)
	c.RunFor(10 * time.Second)
	stormAt := c.Now()
	for _, p := range c.peers[:8] {
		p.Leave()
	}
	c.waitUntil(time.Minute, func() bool {
		return slices.ContainsFunc(c.supervisor.Status().Groups, func(g coordinator.GroupStatus) bool { return g.Resize == "merge" })
	})
	require.GreaterOrEqual(t, c.Now()-stormAt, c.network.Timing.ResizeDelay)
}
