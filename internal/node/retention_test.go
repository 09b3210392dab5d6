package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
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
	crashPeers(members)
	n.RunFor(time.Minute)
	n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(t, err) })
	n.waitUntilHealthy(time.Minute)
	n.restartPeers(members[:3])
	n.RunFor(10 * time.Minute)
	require.True(t, slices.ContainsFunc(members[:3], func(peer *testPeer) bool { return len(peer.Groups.Statuses()) == 0 }))
	for _, survivor := range members[:3] {
		require.EqualValues(t, recordCount, survivor.Status().RecordCount)
	}
}
