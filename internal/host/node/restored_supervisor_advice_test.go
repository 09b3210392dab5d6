package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// This is campaign seed 1375. Only the members of the predecessor report the stall, and the supervisor probes the successor.
func TestRestoredSupervisorNamesTheRepairOfAStalledHandoff(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	n.SupervisorHost.Kill()
	n.IsWithheld = func(_ *testPeer, m message.Message) bool { return cluster.FindStatement(m, ring.ClaimRetire) != nil }
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == ring.ClaimRetire })
	}
	next := n.SendDecision(config)

	n.restoreSupervisorFromKey()
	n.Peers[0].Transport.Send(n.Parameters.Supervisor, &message.Announcement{Proof: ring.Countersign(cluster.SupervisorKey, next)})
	n.RunFor(15 * time.Minute)
	group := n.Supervisor.Status().Groups[0]
	require.Equal(t, coordinator.HealthReadOnly, group.Health)
	require.Contains(t, group.NextStep, "pollen ring reset")
}
