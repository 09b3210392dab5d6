package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// releaseMember makes one member of a single group lose its slot, and returns it with the current members.
func (n *testNetwork) releaseMember() (released *testPeer, members []*testPeer) {
	n.RunFor(time.Minute)
	absent := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[:1]
	n.StopPeers(absent)
	members = n.ListMembers(n.WaitUntilHealthy(2 * time.Minute)[0])
	n.RestartPeers(absent)
	require.True(n.T, n.RunUntil(2*time.Minute, func() bool { return len(absent[0].Groups.Statuses()) == 0 }))
	return absent[0], members
}

func TestReleasedRecordsAreDeletedOnlyWhileTheirRangeIsServed(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 10, 0)
	released, members := n.releaseMember()
	n.SupervisorHost.Kill()
	cluster.CrashPeers(members[:7])
	n.RunFor(10 * time.Minute)
	require.EqualValues(t, cluster.RecordCount, released.Status().RecordCount)

	n.RestartPeers(members[:7])
	n.RunFor(3 * time.Minute)
	require.Zero(t, released.Status().RecordCount)
	n.RequireAllSaved()
}

func TestSurvivorsKeepTheRecordsOfADiscardedRange(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableNetwork(t, 24, 10)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.discardRing(members)
	n.RestartPeers(members[:3])
	n.RunFor(10 * time.Minute)
	require.True(t, slices.ContainsFunc(members[:3], func(peer *testPeer) bool { return len(peer.Groups.Statuses()) == 0 }))
	for _, survivor := range members[:3] {
		require.EqualValues(t, cluster.RecordCount, survivor.Status().RecordCount)
	}
}

// requireReplaced checks that peer, which holds no slot, has the saved version of name.
func (n *testNetwork) requireReplaced(peer *testPeer, name string) {
	n.T.Helper()
	require.Empty(n.T, peer.Groups.Statuses())
	stored, err := peer.Groups.Store().Get(cluster.DeriveKey(name))
	require.NoError(n.T, err)
	require.Equal(n.T, n.Saved[name], string(stored.Value))
	require.EqualValues(n.T, cluster.RecordCount, peer.Status().RecordCount)
}

func TestRetainedCopyOfAStalledRangeDropsReplacedValues(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 10, 0)
	released, members := n.releaseMember()
	n.SupervisorHost.Kill()
	require.NoError(t, n.Put(cluster.BuildName(0)))
	require.NoError(t, n.Put("new key"))
	cluster.CrashPeers(members[:7])
	n.RunFor(time.Hour)
	n.requireReplaced(released, cluster.BuildName(0))
}

func TestRetainedCopyOfADiscardedRangeDropsReplacedValues(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableNetwork(t, 10, 4)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.discardRing(members)
	n.SupervisorHost.Kill()
	n.RestartPeers(members[:1])
	members[0].SetClientOnly(true)
	// Without the supervisor, they need the newest network file and a route.
	resets := n.Supervisor.Status().Resets
	addresses := map[*node.Node]netip.AddrPort{n.Client: n.MakeAddress(1), members[0].Node: members[0].Host.Address()}
	for _, process := range []*node.Node{n.Client, members[0].Node} {
		offer := &message.NetworkRevision{LastReset: resets.GetLastNumber(), Resets: resets}
		n.ListMembers(n.Supervisor.Proofs()[0].Config())[0].Transport.Send(ring.Contact{ID: process.Transport.Self(), Address: addresses[process]}, offer)
		n.RunFor(time.Second)
		process.Router.Add(n.Supervisor.Proofs()[0])
	}
	require.NoError(t, n.Put(cluster.BuildName(0)))
	n.RunFor(time.Hour)
	n.requireReplaced(members[0], cluster.BuildName(0))
}

func startResettableNetwork(t *testing.T, peerCount, groupSize int) *testNetwork {
	return &testNetwork{cluster.Start(t, cluster.Options{
		PeerCount: peerCount, GroupSize: groupSize, RootKey: cluster.RootKey.ID(), AdjustTiming: []func(*ring.Timing){cluster.DisableResizes},
	})}
}

// discardRing crashes members, which hold the only range, and resets it to a new era.
func (n *testNetwork) discardRing(members []*testPeer) {
	cluster.CrashPeers(members)
	n.RunFor(time.Minute)
	n.Reset(nil, keyspace.Prefix{}, 1)
	n.WaitUntilHealthy(time.Minute)
}
