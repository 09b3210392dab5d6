package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

// The backup is from any moment of a rotation. The restored and the later peers start in any order.
func TestRestoredRingKeepsItsWritesBesideLaterPeers(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 36, 48} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runUpTo := func(n *testNetwork, limit time.Duration) { n.RunFor(time.Duration(random.Int64N(int64(limit)))) }
			groupSize, depth := 4+3*random.IntN(2), uint8(random.IntN(3))
			n := startNetwork(t, groupSize<<depth+random.IntN(4), groupSize, depth, disableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
			runUpTo(n, 8*time.Minute)
			isInHandoff := func(peer *testPeer) bool {
				return len(peer.Groups.Statuses()) > len(peer.Groups.Proofs()) && !peer.Groups.Statuses()[0].Retired
			}
			n.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(n.peers, isInHandoff) })
			runUpTo(n, 300*time.Millisecond)
			restored := slices.Clone(n.peers)
			restore := n.backUpRunningNetwork(restored)
			n.addPeers(1 + random.IntN(groupSize/2))
			n.RunFor(4 * time.Minute)
			runUpTo(n, 10*time.Minute)

			restore()
			for _, index := range random.Perm(len(n.peers)) {
				n.startPeer(n.peers[index])
				runUpTo(n, time.Second<<(seed%4))
			}
			savedCount := 0
			for deadline := n.Now() + 5*time.Minute; savedCount < recordCount; n.RunFor(time.Second) {
				require.Less(t, n.Now(), deadline, "a restored range saves no write: %+v", n.supervisor.Status().Groups)
				name := buildName(savedCount)
				if result := n.get(name); result.Err == nil {
					require.NotNil(t, result.Record, name)
					if n.put(name) == nil {
						savedCount++
					}
				}
			}
			n.RunFor(10 * time.Minute)
			n.requireAllSaved()
			require.False(t, slices.ContainsFunc(restored, isBackupRefused))
		})
	}
}
