package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

func (n *testNetwork) findHealthyGroup(prefix keyspace.Prefix) *ring.Config {
	var configs []*ring.Config
	// The group may be in a handoff, which takes a few round trips.
	require.True(n.t, n.RunUntil(time.Second, func() bool {
		configs = slices.DeleteFunc(n.listHealthyGroups(), func(config *ring.Config) bool { return config.Prefix != prefix })
		return len(configs) > 0
	}), "%s is not healthy", prefix)
	return configs[0]
}

func TestMergeDoesNotOutrankTheRecoveryOfTheUpperHalf(t *testing.T) {
	n := startNetwork(t, 14, 7, 2, shortenLists)
	hidden := n.hideMergeRelease(func(message.Message) bool { return false })
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return hidden.isPromised }))
	upper, isHidden := hidden.upper.Config(), n.isWithheld
	plan := buildRecovery(n.findHealthyGroup(upper.Prefix.Sibling()))
	plan.Config.Generation += 2
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		promise := findStatement(m, ring.ClaimPromise)
		return (promise == nil || promise.Subject != plan.Config.Hash()) && isHidden(peer, m)
	}
	n.sendOrder(plan)
	n.RunFor(20 * time.Second)
	require.Equal(t, plan.Config.Generation, n.findHealthyGroup(plan.Config.Prefix).Generation)

	// The members confirm the release although they have promised, as colluders would.
	confirmations := n.signAsMembers(upper, ring.Claim{Kind: ring.ClaimMergeRelease, Subject: hidden.config.Hash()})
	n.sendToRange(plan.Config.Prefix.FirstKey(), hidden.describeDecision())
	n.RunFor(time.Second)
	n.sendToRange(plan.Config.Prefix.FirstKey(), &message.Update{Tag: message.NewTag(upper.Hash()), Statements: confirmations})
	n.RunFor(10 * time.Second)
	n.isWithheld = nil
	n.RunFor(5 * time.Minute)
	n.serveFor(time.Second)
}

func TestHalvesOfDifferentGenerationsMergeWithoutARecovery(t *testing.T) {
	for name, bits := range map[string]uint64{"lower half is newer": 0, "upper half is newer": 1} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 14, 7, 2, shortenLists)
			plan := buildRecovery(n.waitUntilHealthy(time.Minute)[bits])
			n.sendOrder(plan)
			require.Equal(t, plan.Config.Generation, n.waitUntilHealthy(10*time.Minute, hasGroupCount(2))[0].Generation)
			n.requireAllSaved()
		})
	}
}
