package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
)

func TestOutageShowsWithinAMinuteOfARestart(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.killOldestPeers(8)
	c.restartSupervisor(c.disk.Snapshot())
	c.waitForHealth(coordinator.HealthUnavailable)
}

func TestSilentGroupIsUnknownToACopiedDirectory(t *testing.T) {
	c := startProductionGroup(t, 1, 8)
	c.killOldestPeers(8)
	c.host.Kill()
	c.host = c.AddHost("supervisor", c.network.Supervisor.Address)
	c.disk.SetEnv(c.host)
	c.disk.RestoreFiles(c.disk.Snapshot())
	c.openSupervisor()
	c.RunFor(4 * time.Minute)
	require.Equal(t, coordinator.HealthUnknown, c.getFirstGroup().Health)
	c.RunFor(time.Minute)
	c.waitForHealth(coordinator.HealthUnavailable)
}
