package coordinator_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The load test of package registrationload cannot require this, because it runs in real time with shortened intervals.
func TestRestartOfTheSupervisorFailsNoChallengeAndDelaysNoList(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const peerCount, depth = 64, 3
	c := newCluster(t, peerCount, depth)
	c.Parameters.Timing = ring.DefaultTiming()
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	c.AddPeers(peerCount)
	c.waitForRing(time.Minute, 1<<depth, 8)
	interval := c.Parameters.Timing.ListInterval
	c.RunFor(interval * 3 / 2)
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	restartedAt := c.WallTime()
	c.RunFor(3 * interval)

	status := c.Supervisor.Status()
	require.Equal(t, peerCount, status.PeerCount)
	require.Zero(t, status.Counters.FailedChallenges+status.Counters.RefusedRegistrations)
	listedAt := map[keyspace.Prefix]time.Time{}
	for _, number := range slices.Sorted(maps.Keys(c.lists)) {
		prefix, signedAt := c.lists[number].Prefix, time.UnixMilli(int64(number))
		// A list that is due at the restart waits until the peers have registered again.
		if signedAt.After(restartedAt.Add(c.Parameters.Timing.Lease)) {
			require.WithinDuration(t, listedAt[prefix], signedAt, interval*3/2, "the list of %s", prefix)
		}
		listedAt[prefix] = signedAt
	}
	require.Len(t, listedAt, 1<<depth)
	for prefix, signedAt := range listedAt {
		require.WithinDuration(t, c.WallTime(), signedAt, interval*3/2, "the last list of %s", prefix)
	}
}
