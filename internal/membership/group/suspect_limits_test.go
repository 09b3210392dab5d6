package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The lower half has two dead members, no candidate, and may not shrink.
func TestKnownBugUnreplaceableSuspectsDelayMergesAndTheDeletionOfCopies(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	n.Parameters.MinGroupSize = 7
	n.AddPeers(1)
	former, members := n.Peers[0], slices.Concat(n.Peers[1:7], n.Peers[14:])
	n.SendList(configs[0], ring.ResizeNone, members[:6])
	n.RunFor(time.Minute)
	lower := n.WaitUntilHealthy(time.Minute)[0]
	lower = n.SendDecision(lower, func(next *ring.Config) { next.Members = cluster.ToMembers(members) })
	n.RunFor(5 * time.Second)
	cluster.CrashPeers(members[5:])
	n.RunFor(time.Minute)
	n.OrderMerges([]*ring.Config{lower, configs[1]})
	n.RunFor(time.Hour)
	isMerged := func() bool { return members[0].Groups.Proofs()[0].Config().Prefix.Length == 0 }
	isCopyDeleted := func() bool {
		recordCount, _ := former.Groups.Store().Usage(lower.Prefix)
		return recordCount == 0
	}
	knownbug.ExpectFailure(t, "is delayed", func(t require.TestingT) {
		require.True(t, isMerged() || isCopyDeleted(), "the merge is delayed, and so is the deletion")
	}, func() {
		n.ServeFor(time.Second)
		n.RestartPeers(members[6:])
		n.WaitUntil(20*time.Minute, func() bool { return isMerged() && isCopyDeleted() })
		n.ServeFor(time.Second)
	})
}
