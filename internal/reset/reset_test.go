package reset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

const (
	groupSize = 10
	quorum    = 7
)

var (
	wholeRing = keyspace.Prefix{}
	lowerHalf = wholeRing.Extend(0, 1)
	upperHalf = wholeRing.Extend(1, 1)
)

func startRing(t *testing.T, peerCount int, depth uint8, adjustTiming ...func(*ring.Timing)) *cluster.Cluster {
	if len(adjustTiming) == 0 {
		adjustTiming = append(adjustTiming, cluster.DisableResizes, cluster.DisableRotation)
	}
	return cluster.Start(t, cluster.Options{
		PeerCount: peerCount, GroupSize: groupSize, Depth: depth, RootKey: cluster.RootKey.ID(), AdjustTiming: adjustTiming,
	})
}

// findName returns the name of a saved record in prefix.
func findName(prefix keyspace.Prefix) string {
	for index := 0; ; index++ {
		if name := cluster.BuildName(index); prefix.Contains(cluster.DeriveKey(name)) {
			return name
		}
	}
}

func TestResetOfAServingRangeKeepsEveryWrite(t *testing.T) {
	c := startRing(t, 30, 1)
	l := c.SignReset(nil, lowerHalf, 0)
	l.Publish()
	require.Equal(t, groupSize, l.Seal())
	l.StartGroup()
	l.Load()

	c.RunFor(time.Minute)
	require.Error(t, c.Get(findName(lowerHalf)).Err, "a loading group answers no read")
	require.Error(t, c.Put(findName(lowerHalf)), "a loading group saves no write of a client")
	require.NoError(t, c.Put(findName(upperHalf)))
	status := c.Supervisor.Status().Groups[0]
	require.Equal(t, coordinator.HealthUnavailable, status.Health)
	require.Contains(t, status.Cause, "is loading the range, and 10 of 10 members answer")

	require.Equal(t, groupSize, l.Commit())
	l.Open()
	c.RequireAllSaved()
	c.WriteAll()
	c.WaitUntil(time.Minute, func() bool { return c.Supervisor.Status().Groups[0].Health == coordinator.HealthOK })
}

func TestResetOfTheWholeRingKeepsEveryWrite(t *testing.T) {
	c := startRing(t, 30, 2)
	l := c.Reset(nil, wholeRing, 0)
	require.Len(t, l.Sources.Groups, 4)
	c.RequireAllSaved()
	c.WriteAll()
}
