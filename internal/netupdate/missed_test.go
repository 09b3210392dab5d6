package netupdate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The network has no bootstrap peer, and the only member of the cached route has left.
func TestPeerThatMissedAKeyReplacementAsksTheSupervisor(t *testing.T) {
	for _, isClientRole := range []bool{false, true} {
		t.Run(fmt.Sprint("client role: ", isClientRole), func(t *testing.T) {
			c := startCluster(t)
			c.publishKeys(secondKey)
			c.RunFor(5 * time.Minute)
			c.original.Bootstrap = nil
			departed := ring.Member{ID: identity.GenerateKey(c.Random()).ID(), Address: virtual.MakeAddress(1000)}
			late := c.startProcess(c.original, true)
			late.SetClientOnly(isClientRole)
			late.Router.Add(ring.Countersign(firstKey, &ring.Config{NetworkID: c.original.ID, Members: []ring.Member{departed}}))
			late.Router.Resolve(keyspace.Key{}, true, func(*ring.Proof, error) {})
			c.RunFor(10 * time.Second)
			require.Equal(t, c.published.Revision, late.network.Revision)
			c.readRecord(late, 0)
		})
	}
}
