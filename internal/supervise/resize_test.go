package supervise_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
