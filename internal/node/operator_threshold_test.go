package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// stallResizingHandoff stalls the handoff of a single group of size to a successor of successorSize, and crashes all but the first
// survivorCount of its members. The supervisor knows the successor, and orders nothing by itself because it was restored.
func stallResizingHandoff(t *testing.T, size, successorSize, survivorCount int) *testNetwork {
	n := startNetwork(t, 24, size, 0, disableResizes, shortenLeases)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(config)
	n.supervisorHost.Kill()
	n.withholdStatements(ring.ClaimRetire)
	next := n.sendDecision(config, func(next *ring.Config) {
		next.Members = toMembers(slices.Concat(members, n.listSparePeers(config))[:successorSize])
	})
	n.RunFor(10 * time.Second)
	crashPeers(members[survivorCount:])
	n.restoreSupervisorFromKey()
	members[0].Transport.Send(n.parameters.Supervisor, &message.Announcement{Proof: ring.Countersign(supervisorKey, next)})
	n.RunFor(5 * time.Minute)
	require.Equal(t, next.Ref, n.supervisor.Status().Groups[0].Ref)
	return n
}

// This is campaign seed 40860.
func TestOperatorRecoversAMajorityWhoseSuccessorIsLarger(t *testing.T) {
	n := stallResizingHandoff(t, 7, 10, 4)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 0))
	n.isWithheld, n.isCallDropped = nil, nil
	require.EqualValues(t, 1, n.waitUntilHealthy(2 * time.Minute)[0].Generation)
	n.serveFor(time.Second)
}

func TestOperatorMustConsentToAMinorityWhoseSuccessorIsSmaller(t *testing.T) {
	n := stallResizingHandoff(t, 10, 7, 5)
	require.ErrorContains(t, n.recoverRange(keyspace.Prefix{}, 0), "pass --promises 5")
	require.ErrorIs(t, n.recoverRange(keyspace.Prefix{}, 3), coordinator.ErrPromiseCount)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 5))
	n.isWithheld, n.isCallDropped = nil, nil
	require.EqualValues(t, 1, n.waitUntilHealthy(2 * time.Minute)[0].Generation)
	n.serveFor(time.Second)
}

// The supervisor probes only the successor, of which five are a majority.
func TestStatusCountsThePredecessorOfAStalledHandoff(t *testing.T) {
	advice := stallResizingHandoff(t, 10, 7, 5).supervisor.Status().Groups[0].NextStep
	require.Contains(t, advice, "--promises 5")
}

// Three of 7 members are left, and 5 of the 12 in their successor, which needs at least 4.
func TestFewestPromisesApplyToALargerSuccessorToo(t *testing.T) {
	n := stallResizingHandoff(t, 7, 12, 3)
	newcomers := slices.DeleteFunc(n.listMembers(n.supervisor.Proofs()[0].Config()), func(peer *testPeer) bool { return len(peer.Groups.Proofs()) > 1 })
	crashPeers(newcomers[:3])
	n.RunFor(3 * time.Minute)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 3))
	n.isWithheld, n.isCallDropped = nil, nil
	require.EqualValues(t, 1, n.waitUntilHealthy(5 * time.Minute)[0].Generation)
	n.requireAllSaved()
}

func TestReopeningNamesTheFewestPromisesOfTheMembersThatRequestARecovery(t *testing.T) {
	n := stallResizingHandoff(t, 10, 7, 4)
	reopen := func() (err error) {
		isDone := false
		n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, result error) { err, isDone = result, true })
		require.True(t, n.RunUntil(time.Minute, func() bool { return isDone }))
		return err
	}
	require.ErrorContains(t, reopen(), "--promises 4")
	n.withholdStatements(ring.ClaimPromise)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 4))
	require.ErrorContains(t, reopen(), "may still recover")
}

// The recovered group has five slots, for which both orders have the same threshold.
func TestOperatorLowersThePromisesOfARecoveryThatShrinksItsGroup(t *testing.T) {
	n := startNetwork(t, 10, 10, 0, disableResizes, shortenLeases)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	crashPeers(members[5:])
	n.RunFor(5 * time.Minute)
	crashPeers(members[4:5])
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 5))
	n.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(members[:4], func(peer *testPeer) bool { return peer.Groups.Proofs()[0].Config().Generation > 0 }))
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 4))
	n.RunFor(2 * time.Minute)
	n.requireAllSaved()
}
