package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// recoverFromFewest recovers the only range of a ring with groups of 8.
func (c *testNetwork) recoverFromFewest() error {
	_, err := c.runAction(func(prefix keyspace.Prefix, onDone func(ring.Ref, error)) { c.Supervisor.Recover(prefix, 3, onDone) }, keyspace.Prefix{})
	return err
}

func (c *testNetwork) listFirstMembers() (members []*cluster.Peer) {
	for _, member := range c.getFirstConfig().Members {
		members = append(members, c.findPeer(member.ID))
	}
	return members
}

// startStableRing returns one healthy group of 8, which does not split, among 24 peers.
func startStableRing(t *testing.T) *testNetwork {
	c := newCluster(t, 24, 0)
	c.Parameters.Timing.ResizeDelay, c.Parameters.Timing.ListInterval = 24*time.Hour, time.Hour
	c.AddPeers(24)
	c.waitForRing(10*time.Second, 1, 8)
	c.waitForHealth(coordinator.HealthOK)
	return c
}

// loseMembers kills count members of the first group, and waits until the outage shows.
func (c *testNetwork) loseMembers(count int) {
	for _, member := range c.listFirstMembers()[:count] {
		c.killPeer(member)
	}
	c.waitForHealth(coordinator.HealthUnavailable)
}

func TestRecoveryThatWaitsForTheDiskIsNotOrderedLater(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := startStableRing(t)
	c.loseMembers(5)
	c.RunFor(time.Minute)
	c.SupervisorDisk.Capacity = 1
	var result error
	c.Supervisor.Recover(keyspace.Prefix{}, 3, func(_ ring.Ref, err error) { result = err })
	c.RunFor(time.Minute)
	c.SupervisorDisk.Capacity = 0
	c.RunFor(2 * time.Minute)
	require.ErrorContains(t, result, "disk is too slow")
	require.Zero(t, c.getFirstConfig().Generation)
	require.NoError(t, c.recoverFromFewest())
	c.waitForRing(time.Minute, 1, 8)
}
