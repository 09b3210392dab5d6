package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// This is campaign seed 1375. Only the members of the predecessor report the stall, and the supervisor probes the successor.
func TestRestoredSupervisorNamesTheRepairOfAStalledHandoff(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	n.supervisorHost.Kill()
	n.isWithheld = func(_ *testPeer, m message.Message) bool { return findStatement(m, ring.ClaimRetire) != nil }
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == ring.ClaimRetire })
	}
	next := n.sendDecision(config)

	n.restoreSupervisorFromKey()
	n.peers[0].Transport.Send(n.parameters.Supervisor, &message.Announcement{Proof: ring.Countersign(supervisorKey, next)})
	n.RunFor(15 * time.Minute)
	group := n.supervisor.Status().Groups[0]
	require.Equal(t, coordinator.HealthReadOnly, group.Health)
	require.Contains(t, group.NextStep, "pollen ring recover")
}
