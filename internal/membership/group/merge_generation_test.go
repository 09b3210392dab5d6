package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestMergeDoesNotOutrankTheRecoveryOfTheUpperHalf(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 2, cluster.ShortenLists)
	withheld := n.withholdMergeRelease(func(message.Message) bool { return false })
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return withheld.isPromised }))
	upper, isWithheld := withheld.upper.Config(), n.IsWithheld
	plan := cluster.BuildRecovery(n.FindHealthyGroup(upper.Prefix.Sibling()))
	plan.Config.Generation += 2
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		promise := cluster.FindStatement(m, ring.ClaimPromise)
		return (promise == nil || promise.Subject != plan.Config.Hash()) && isWithheld(peer, m)
	}
	n.SendOrder(plan)
	n.RunFor(20 * time.Second)
	require.Equal(t, plan.Config.Generation, n.FindHealthyGroup(plan.Config.Prefix).Generation)

	n.sendConfirmedRelease(withheld)
	n.requireServiceAfterWithholding()
}

func TestHalvesOfDifferentGenerationsMergeWithoutARecovery(t *testing.T) {
	slowtest.Skip(t)
	for name, bits := range map[string]uint64{"lower half is newer": 0, "upper half is newer": 1} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 14, 7, 2, cluster.ShortenLists)
			plan := cluster.BuildRecovery(n.WaitUntilHealthy(time.Minute)[bits])
			n.SendOrder(plan)
			require.Equal(t, plan.Config.Generation, n.WaitUntilHealthy(10*time.Minute, cluster.HasGroupCount(2))[0].Generation)
			n.RequireAllSaved()
		})
	}
}
