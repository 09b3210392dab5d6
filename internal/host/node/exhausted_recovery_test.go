package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRecoveryThatExhaustsItsListWritesAndOrdersBeforeItsCopiesEnd(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 110, 28, 1, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	// One more replacement would renew the list.
	n.SendDecision(n.WaitUntilHealthy(time.Minute)[1], func(next *ring.Config) { next.ReplacementCount = 23 })
	n.RunFor(10 * time.Second)
	configs := n.WaitUntilHealthy(time.Minute)
	n.StoreRecords(n.ListMembers(configs[1]), 800, 4000)
	n.delayCopies(n.ListSparePeers(configs[1]), 3*time.Minute)
	for _, config := range configs {
		n.crashDownTo(config, config.Quorum()-1, configs)
	}
	n.WaitUntil(time.Minute, func() bool { return n.findRecovery(configs[0]) != nil })
	n.ServeFor(time.Second)
	arbiter := n.findRecovery(configs[1])
	require.True(t, arbiter.IsListExhausted())
	require.False(t, n.isActive(arbiter), "the copies have ended")
}
