package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// withholdState makes colluders take part in every decision and recovery, but sign no checkpoint and supply no state.
func (n *testNetwork) withholdState(colluders []*testPeer) {
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		return slices.Contains(colluders, peer) && cluster.CarriesCheckpointVote(m)
	}
	n.IsCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		isColluder := slices.ContainsFunc(colluders, func(peer *testPeer) bool { return peer.Key.ID() == to.ID })
		switch m.(type) {
		case *message.SummaryRequest, *message.CheckpointRequest:
			return isColluder
		}
		return false
	}
}

// requireRangeServes reads and writes the records in prefix.
func (n *testNetwork) requireRangeServes(prefix keyspace.Prefix) {
	n.T.Helper()
	checkedCount := 0
	for index := range cluster.RecordCount {
		if name := cluster.BuildName(index); prefix.Contains(cluster.DeriveKey(name)) {
			result := n.Get(name)
			require.NoError(n.T, result.Err, "get %s in %s", name, prefix)
			require.Equal(n.T, n.Saved[name], string(result.Record.Value))
			require.NoError(n.T, n.Put(name), "put %s in %s", name, prefix)
			checkedCount++
		}
	}
	require.Positive(n.T, checkedCount, "records in %s", prefix)
}

// Two of seven members have crashed and two collude, so the half has a quorum for decisions but no honest majority.
func TestHalfWithoutAnHonestMajorityDoesNotStopItsSiblingByAMerge(t *testing.T) {
	slowtest.Skip(t)
	for name, degradedIndex := range map[string]int{"lower half": 0, "upper half": 1} {
		t.Run(name, func(t *testing.T) {
			n, configs := startDisjointGroups(t, 2)
			members := n.ListMembers(configs[degradedIndex])
			// This list has no candidate that could replace a member.
			n.SendList(configs[degradedIndex], ring.ResizeNone, members)
			n.RunFor(time.Minute)
			cluster.CrashPeers(members[:2])
			n.RunFor(2 * time.Minute)
			isMerged := func(status group.Status) bool { return status.Config.Origin == ring.OriginMerge }
			n.OrderMerges(configs[:2])
			n.RunUntil(5*time.Minute, func() bool { return n.HasMembership(isMerged) })
			n.withholdState(members[2:4])
			n.RunFor(10 * time.Minute)
			n.requireRangeServes(configs[1-degradedIndex].Prefix)
		})
	}
}
