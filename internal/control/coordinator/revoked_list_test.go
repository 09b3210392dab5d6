package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// loseMembersAfterARevocation revokes the supervisor's key in a ring of 16 groups of 8, and kills lostCount members of the
// last one, whose list comes last. It returns the prefix of that group.
func loseMembersAfterARevocation(t *testing.T, lostCount int, isCopy bool) (*testNetwork, keyspace.Prefix) {
	c := newCluster(t, 128, 4)
	c.Parameters.Timing.ResizeDelay, c.Parameters.Timing.ListInterval, c.Parameters.Timing.Lease = 24*time.Hour, time.Hour, 5*time.Minute
	c.AddPeers(128)
	c.waitForRing(time.Minute, 16, 8)
	c.RunFor(30 * time.Second)
	c.SupervisorKey = makeKey(9999)
	c.Parameters.Supervisor.ID = c.SupervisorKey.ID()
	if isCopy {
		c.SupervisorDisk.RestoreFiles(c.SupervisorDisk.Snapshot())
	}
	c.RestartSupervisor()
	for _, p := range c.Peers {
		p.Groups.DropRevokedLists()
	}
	c.RunFor(30 * time.Second)
	config := c.Supervisor.Proofs()[15].Config()
	for _, member := range config.Members[:lostCount] {
		c.killPeer(c.findPeer(member.ID))
	}
	c.RunFor(30 * time.Second)
	return c, config.Prefix
}

// A copy of the directory does not use its saved leases.
func TestRecoveryThatLacksAListSaysSoAndSucceedsLater(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c, prefix := loseMembersAfterARevocation(t, 5, true)
	recoverFromFewest := func(prefix keyspace.Prefix, onDone func(ring.Ref, error)) { c.Supervisor.Recover(prefix, 3, onDone) }
	_, recoveryErr := c.runAction(recoverFromFewest, prefix)
	require.ErrorIs(t, recoveryErr, coordinator.ErrNotStalled)
	c.WaitUntil(5*time.Minute, func() bool { return c.Supervisor.Status().State == coordinator.StateRunning })
	require.ErrorContains(t, recoveryErr, "new candidate list")

	c.RunFor(time.Minute)
	_, err := c.runAction(recoverFromFewest, prefix)
	require.NoError(t, err)
}

func TestMajorityIsRecoveredWithinAMinuteAfterARevocation(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c, prefix := loseMembersAfterARevocation(t, 3, false)
	isRecovered := func() bool {
		return slices.ContainsFunc(c.Supervisor.Proofs(), func(proof *ring.Proof) bool { return proof.Config().Prefix == prefix && proof.Config().Generation > 0 })
	}
	c.WaitUntil(30*time.Second, isRecovered)
}
