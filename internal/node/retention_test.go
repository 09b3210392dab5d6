package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
)

// releaseMember makes one member of a single group lose its slot, and returns it with the current members.
func (n *testNetwork) releaseMember() (released *testPeer, members []*testPeer) {
	n.RunFor(time.Minute)
	absent := n.listMembers(n.waitUntilHealthy(time.Second)[0])[:1]
	n.stopPeers(absent)
	members = n.listMembers(n.waitUntilHealthy(2 * time.Minute)[0])
	n.restartPeers(absent)
	require.True(n.t, n.RunUntil(2*time.Minute, func() bool { return len(absent[0].Groups.Statuses()) == 0 }))
	return absent[0], members
}

func TestReleasedRecordsAreDeletedOnlyWhileTheirRangeIsServed(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	released, members := n.releaseMember()
	n.supervisorHost.Kill()
	crashPeers(members[:7])
	n.RunFor(10 * time.Minute)
	require.EqualValues(t, recordCount, released.Status().RecordCount)

	n.restartPeers(members[:7])
	n.RunFor(3 * time.Minute)
	require.Zero(t, released.Status().RecordCount)
	n.requireAllSaved()
}

func TestSurvivorsKeepTheRecordsOfAReopenedRange(t *testing.T) {
	n := startNetwork(t, 24, 10, 0, disableResizes)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	n.reopenRing(members)
	n.restartPeers(members[:3])
	n.RunFor(10 * time.Minute)
	require.True(t, slices.ContainsFunc(members[:3], func(peer *testPeer) bool { return len(peer.Groups.Statuses()) == 0 }))
	for _, survivor := range members[:3] {
		require.EqualValues(t, recordCount, survivor.Status().RecordCount)
	}
}

// requireReplaced checks that peer, which holds no slot, has the saved version of name.
func (n *testNetwork) requireReplaced(peer *testPeer, name string) {
	n.t.Helper()
	require.Empty(n.t, peer.Groups.Statuses())
	stored, err := peer.Groups.Store().Get(deriveKey(name))
	require.NoError(n.t, err)
	require.Equal(n.t, n.saved[name], string(stored.Value))
	require.EqualValues(n.t, recordCount, peer.Status().RecordCount)
}

func TestRetainedCopyOfAStalledRangeDropsReplacedValues(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	released, members := n.releaseMember()
	n.supervisorHost.Kill()
	require.NoError(t, n.put(buildName(0)))
	require.NoError(t, n.put("new key"))
	crashPeers(members[:7])
	n.RunFor(time.Hour)
	n.requireReplaced(released, buildName(0))
}

func TestRetainedCopyOfAReopenedRangeDropsReplacedValues(t *testing.T) {
	n := startNetwork(t, 10, 4, 0, disableResizes)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	n.reopenRing(members)
	n.supervisorHost.Kill()
	n.restartPeers(members[:1])
	members[0].SetClientOnly(true)
	for _, router := range []*routing.Router{n.client.Router, members[0].Router} {
		router.Add(n.supervisor.Proofs()[0])
	}
	require.NoError(t, n.put(buildName(0)))
	n.RunFor(time.Hour)
	n.requireReplaced(members[0], buildName(0))
}

// reopenRing crashes members, which hold the only range, and reopens it.
func (n *testNetwork) reopenRing(members []*testPeer) {
	crashPeers(members)
	n.RunFor(time.Minute)
	n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(n.t, err) })
	n.waitUntilHealthy(time.Minute)
}
