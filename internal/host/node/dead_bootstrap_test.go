package node_test

import (
	"testing"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// The client asks the dead entries, which have IDs, before it discovers the ID of the running one.
func TestKnownBugDeadBootstrapEntriesDelayANewClient(t *testing.T) {
	n := startNetwork(t, 4, 4, 0)
	n.SupervisorHost.Kill()
	for index := range 13 {
		dead := ring.Contact{ID: identity.NewKey(identity.Seed{10, byte(index)}).ID(), Address: n.MakeAddress(100 + index)}
		n.Parameters.Bootstrap = append(n.Parameters.Bootstrap, dead)
	}
	n.Parameters.Bootstrap = append(n.Parameters.Bootstrap, ring.Contact{Address: n.Peers[0].Host.Address()})
	n.replaceClient()
	expectSlowRead(t, n.measureRead(n.Client, time.Minute), 6*time.Second)
}
