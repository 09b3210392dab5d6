package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// startProductionGroup returns a network of one healthy group, with the default intervals.
func startProductionGroup(t *testing.T, seed uint64, groupSize int) *testNetwork {
	c := newSeededCluster(t, seed, groupSize, 0)
	c.Parameters.GroupSize, c.Parameters.Timing = groupSize, ring.DefaultTiming()
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	c.AddPeers(groupSize)
	c.waitForRing(5*time.Minute, 1, groupSize)
	c.waitForHealth(coordinator.HealthOK)
	return c
}

func (c *testNetwork) getFirstGroup() coordinator.GroupStatus { return c.Supervisor.Status().Groups[0] }

func (c *testNetwork) waitForHealth(expected string) coordinator.GroupStatus {
	c.T.Helper()
	c.WaitUntil(time.Minute, func() bool { return c.getFirstGroup().Health == expected })
	return c.getFirstGroup()
}

func (c *testNetwork) killOldestPeers(count int) {
	for range count {
		c.killPeer(c.Peers[0])
	}
}

func TestOutageShowsWithinAMinute(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for index, test := range []struct {
		groupSize, killedCount int
		expectedStep           string
	}{
		{8, 5, "recover '*' --promises 3"},
		{8, 8, "reset '*' --members-gone"},
		{64, 32, "recover '*' --promises 32"},
		{64, 35, "No recovery is automatic from fewer than 33 members"},
	} {
		t.Run(fmt.Sprint(test.killedCount, " of ", test.groupSize), func(t *testing.T) {
			c := startProductionGroup(t, uint64(index), test.groupSize)
			require.Nil(t, c.getFirstGroup().OutageDuration, "genesis is not an outage")
			c.killOldestPeers(test.killedCount)
			group := c.waitForHealth(coordinator.HealthUnavailable)
			require.Contains(t, group.Cause, fmt.Sprintf("%d of %d members answer", test.groupSize-test.killedCount, test.groupSize))
			require.Contains(t, group.NextStep, test.expectedStep)
			for range 60 {
				c.RunFor(time.Second)
				require.Equal(t, coordinator.HealthUnavailable, c.getFirstGroup().Health)
			}
		})
	}
}

func TestSuggestedRecoveryEndsTheOutage(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.AddPeers(8)
	c.RunFor(5 * time.Minute)
	for _, member := range c.getFirstConfig().Members[:5] {
		c.killPeer(c.findPeer(member.ID))
	}
	c.waitForHealth(coordinator.HealthUnavailable)
	c.RunFor(3 * time.Minute)
	require.Nil(t, c.getFirstGroup().RecoveryAge)
	_, err := c.runAction(func(prefix keyspace.Prefix, onDone func(ring.Ref, error)) { c.Supervisor.Recover(prefix, 3, onDone) }, keyspace.Prefix{})
	require.NoError(t, err)
	group := c.waitForHealth(coordinator.HealthOK)
	require.Less(t, *group.RecoveryAge, time.Minute)
	require.Greater(t, *group.OutageDuration, 3*time.Minute)
}

func TestValuesAreUnknownAfterARestart(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.WaitUntil(time.Hour, func() bool { return c.getFirstGroup().RecordCount != nil })
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	group := c.getFirstGroup()
	require.Equal(t, coordinator.HealthUnknown, group.Health)
	for _, value := range []any{group.RecordCount, group.RegisteredCount, group.Age, c.Supervisor.Status().ClockOffsetSeconds} {
		require.Nil(t, value)
	}
	c.waitForHealth(coordinator.HealthOK)
}

func TestChurnRaisesNoAlarm(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := newCluster(t, 24, 1)
	c.AddPeers(24)
	c.waitForRing(time.Minute, 2, 8)
	for range 12 {
		c.AddPeers(1)
		c.killOldestPeers(1)
		c.RunFor(20 * time.Second)
		for _, group := range c.Supervisor.Status().Groups {
			require.Nil(t, group.OutageDuration)
			require.False(t, group.IsListLate)
		}
	}
	require.Greater(t, c.getFirstConfig().Epoch, uint64(4))
}

func TestListIsLateWithoutCandidates(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.killOldestPeers(8)
	require.False(t, c.getFirstGroup().IsListLate)
	c.WaitUntil(3*c.Parameters.Timing.ListInterval, func() bool { return c.getFirstGroup().IsListLate })
}

func TestClockOffsetFollowsTheMedianMember(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.Peers[0].Host.SetClockOffset(24 * time.Hour)
	c.RunFor(3 * time.Minute)
	require.InDelta(t, 0, *c.Supervisor.Status().ClockOffsetSeconds, 1)
	c.SupervisorHost.SetClockOffset(-time.Hour)
	require.InDelta(t, -3600, *c.Supervisor.Status().ClockOffsetSeconds, 1)
}
