package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// stallResizingHandoff stalls the handoff of a single group of size to a successor of successorSize, and crashes all but the first
// survivorCount of its members. The supervisor knows the successor, and orders nothing by itself because the group names no orderer.
func stallResizingHandoff(t *testing.T, size, successorSize, survivorCount int) *testNetwork {
	n := startNetwork(t, 24, size, 0, cluster.DisableResizes, shortenLeases)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(config)
	n.SupervisorHost.Kill()
	config = n.SendDecision(config, removeOrderer)
	n.RunFor(10 * time.Second)
	n.withholdStatements(ring.ClaimRetire)
	next := n.SendDecision(config, func(next *ring.Config) {
		next.Members = cluster.ToMembers(slices.Concat(members, n.ListSparePeers(config))[:successorSize])
	})
	n.RunFor(10 * time.Second)
	cluster.CrashPeers(members[survivorCount:])
	n.restoreSupervisorFromKey()
	members[0].Transport.Send(n.Parameters.Supervisor, &message.Announcement{Proof: ring.Countersign(cluster.SupervisorKey, next)})
	n.RunFor(5 * time.Minute)
	require.Equal(t, next.Ref, n.Supervisor.Status().Groups[0].Ref)
	return n
}

// This is campaign seed 40860.
func TestOperatorRecoversAMajorityWhoseSuccessorIsLarger(t *testing.T) {
	slowtest.Skip(t)
	n := stallResizingHandoff(t, 7, 10, 4)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 0))
	n.IsWithheld, n.IsCallDropped = nil, nil
	require.EqualValues(t, 1, n.WaitUntilHealthy(2 * time.Minute)[0].Generation)
	n.ServeFor(time.Second)
}

func TestOperatorMustConsentToAMinorityWhoseSuccessorIsSmaller(t *testing.T) {
	slowtest.Skip(t)
	n := stallResizingHandoff(t, 10, 7, 5)
	require.ErrorContains(t, n.recoverRange(keyspace.Prefix{}, 0), "pass --promises 5")
	require.ErrorIs(t, n.recoverRange(keyspace.Prefix{}, 3), coordinator.ErrPromiseCount)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 5))
	n.IsWithheld, n.IsCallDropped = nil, nil
	require.EqualValues(t, 1, n.WaitUntilHealthy(2 * time.Minute)[0].Generation)
	n.ServeFor(time.Second)
}

// The supervisor probes only the successor, of which five are a majority.
func TestStatusCountsThePredecessorOfAStalledHandoff(t *testing.T) {
	slowtest.Skip(t)
	hint := stallResizingHandoff(t, 10, 7, 5).Supervisor.Status().Groups[0].NextStep
	require.Contains(t, hint, "--promises 5")
}

// Three of 7 members are left, and 5 of the 12 in their successor, which needs at least 4.
func TestFewestPromisesApplyToALargerSuccessorToo(t *testing.T) {
	slowtest.Skip(t)
	n := stallResizingHandoff(t, 7, 12, 3)
	newcomers := slices.DeleteFunc(n.ListMembers(n.Supervisor.Proofs()[0].Config()), func(peer *testPeer) bool { return len(peer.Groups.Proofs()) > 1 })
	cluster.CrashPeers(newcomers[:3])
	n.RunFor(3 * time.Minute)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 3))
	n.IsWithheld, n.IsCallDropped = nil, nil
	require.EqualValues(t, 1, n.WaitUntilHealthy(5 * time.Minute)[0].Generation)
	n.RequireAllSaved()
}

// The recovered group has five slots, for which both orders have the same threshold.
func TestOperatorLowersThePromisesOfARecoveryThatShrinksItsGroup(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 10, 10, 0, cluster.DisableResizes, shortenLeases)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	cluster.CrashPeers(members[5:])
	n.RunFor(5 * time.Minute)
	cluster.CrashPeers(members[4:5])
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 5))
	n.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(members[:4], func(peer *testPeer) bool { return peer.Groups.Proofs()[0].Config().Generation > 0 }))
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 4))
	n.RunFor(2 * time.Minute)
	n.RequireAllSaved()
}
