package node_test

import (
	"testing"
	"time"

	"pollen.example/pollen/internal/testnet/virtual"
)

// The failure detector tolerates these round trips, so no member is interrupted.
func TestGroupWithLongRoundTripsKeepsItsWriteLeasesWithoutTheSupervisor(t *testing.T) {
	n := startResettableGroup(t, 7)
	n.SupervisorHost.Kill()
	n.SetDelay(3 * time.Second)
	n.RunFor(2 * n.Parameters.Timing.GetWriteLease())
	n.SetDelay(virtual.DefaultDelay)
	n.WriteAll()
}
