package export_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

// The peers have other slots by now, and have deleted the range.
func TestStoppedStoresCountNoMemberThatHasLeftTheGroup(t *testing.T) {
	timing := []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation}
	c := cluster.Start(t, cluster.Options{PeerCount: 7, GroupSize: 7, Depth: 1, RootKey: cluster.RootKey.ID(), AdjustTiming: timing})
	old := slices.Clone(c.Peers)
	cluster.CrashPeers(old[:1])
	c.AddPeers(60)
	c.RunFor(5 * time.Minute)
	c.Reset(nil, keyspace.Prefix{Length: 1}, 0)
	c.RunFor(10 * time.Minute)
	current := c.ListMembers(c.WaitUntilHealthy(time.Minute)[0])
	cluster.CrashPeers(c.Peers)
	exported := exportDisks(c, slices.DeleteFunc(old, func(peer *cluster.Peer) bool { return slices.Contains(current, peer) })).ranges[0]
	require.EqualValues(t, 1, exported.MemberCount)
	require.False(t, exported.IsComplete)
}

func TestStoppedStoresOfAGroupThatAResetHasReplacedAreIncomplete(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 7, GroupSize: 7, RootKey: cluster.RootKey.ID()})
	cluster.CrashPeers(c.Peers)
	require.True(t, exportDisks(c, c.Peers).ranges[0].IsComplete)
	c.Parameters.Resets = c.SignReset(nil, keyspace.Prefix{}, 0).Resets
	require.False(t, exportDisks(c, c.Peers).ranges[0].IsComplete)
}

// The members stop while they know a successor, in which the absent peers can then save writes.
func TestStoppedStoresAreIncompleteWithoutAQuorumOfADecidedSuccessor(t *testing.T) {
	timing := []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation}
	c := cluster.Start(t, cluster.Options{PeerCount: 14, GroupSize: 7, AdjustTiming: timing})
	config := c.ListHealthyGroups()[0]
	members, spare := c.ListMembers(config), c.ListSparePeers(config)
	cluster.CrashPeers(spare)
	c.SendDecision(config, func(next *ring.Config) { next.Members = cluster.ToMembers(spare) })
	c.RunFor(time.Second)
	cluster.CrashPeers(members)
	exported := exportDisks(c, members).ranges[0]
	require.EqualValues(t, 7, exported.MemberCount)
	require.False(t, exported.IsComplete)
}

func TestStrayRecordSuppliesOnlyTheRangeOfOneGroup(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 60, GroupSize: 4, Depth: 3})
	index := slices.IndexFunc(c.Peers, func(peer *cluster.Peer) bool { return len(peer.Groups.Proofs()) == 1 })
	peer := c.Peers[index : index+1]
	otherHalf := peer[0].Groups.Proofs()[0].Config().Prefix.Truncate(1).Sibling()
	nameIndex := 0
	for !otherHalf.Contains(cluster.DeriveKey(cluster.BuildName(nameIndex))) {
		nameIndex++
	}
	stray := signRecord(c, record.Record{Name: cluster.BuildName(nameIndex), Sequence: 1, Value: []byte("stray")})
	putRecord(c, peer, stray)
	c.RunFor(time.Second)
	cluster.CrashPeers(peer)
	require.Contains(t, exportDisks(c, peer).ranges, archive.Range{Prefix: stray.Key().Prefix(3)})
}
