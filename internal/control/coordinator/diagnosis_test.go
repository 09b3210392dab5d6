package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
)

func TestOutageShowsWithinAMinuteOfARestart(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.killOldestPeers(8)
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	c.waitForHealth(coordinator.HealthUnavailable)
}

func TestSilentGroupIsUnknownToACopiedDirectory(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.killOldestPeers(8)
	c.SupervisorDisk.RestoreFiles(c.SupervisorDisk.Snapshot())
	c.RestartSupervisor()
	c.RunFor(4 * time.Minute)
	require.Equal(t, coordinator.HealthUnknown, c.getFirstGroup().Health)
	c.RunFor(time.Minute)
	c.waitForHealth(coordinator.HealthUnavailable)
}
