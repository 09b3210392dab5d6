package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

// The operator reopens the range a second after the members have fallen silent, and they return as soon as that is done.
func TestQuorumThatReturnsJustAfterAReopeningSavesNoWrite(t *testing.T) {
	for name, interrupt := range interruptions {
		for _, groupSize := range []int{4, 16, 64} {
			t.Run(fmt.Sprint(name, " of ", groupSize), func(t *testing.T) {
				n := startNetwork(t, groupSize, groupSize, 0, cluster.DisableResizes, cluster.DisableRotation)
				n.AddPeers(groupSize)
				n.RunFor(10 * time.Minute)
				n.WriteAll()
				members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
				resume := interrupt(n, members)
				n.reopenAndStopOthers(members)
				resume()
				require.Error(t, n.Put(cluster.BuildName(0)), "the old group has saved a write")
			})
		}
	}
}

// The survivors of an earlier outage have no interruption of their own, and would end the wait of the others.
func TestSurvivorsThatReturnJustAfterAReopeningSaveNoWrite(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 16, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
			n.AddPeers(16)
			n.RunFor(10 * time.Minute)
			n.WriteAll()
			members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
			resumeFirstHalf := interruptions["pause"](n, members[:8])
			n.RunFor(3 * time.Minute)
			resumeSecondHalf := interrupt(n, members[8:])
			n.reopenAndStopOthers(members)
			resumeFirstHalf()
			resumeSecondHalf()
			require.Error(t, n.Put(cluster.BuildName(0)), "the old group has saved a write")
		})
	}
}

// reopenAndStopOthers reopens the only range a second from now, and then stops all processes except members.
func (n *testNetwork) reopenAndStopOthers(members []*testPeer) {
	n.RunFor(time.Second)
	isReopened := false
	n.Supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { isReopened = err == nil })
	require.True(n.T, n.RunUntil(2*time.Minute, func() bool { return isReopened }))
	n.SupervisorHost.Kill()
	cluster.CrashPeers(slices.DeleteFunc(slices.Clone(n.Peers), func(peer *testPeer) bool { return slices.Contains(members, peer) }))
}

func TestReopeningFailsIfTheGroupHasServedDuringItsWait(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.AddPeers(7)
	n.RunFor(10 * time.Minute)
	n.WriteAll()
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	resume := interruptions["pause"](n, members)
	n.RunFor(time.Second)
	var err error
	isDone := false
	n.Supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, result error) { err, isDone = result, true })
	n.RunFor(20 * time.Second)
	resume()
	n.RunFor(36 * time.Second)
	require.False(t, isDone)
	resume = interruptions["pause"](n, members)
	require.True(t, n.RunUntil(time.Minute, func() bool { return isDone }))
	require.ErrorIs(t, err, coordinator.ErrRangeAlive)
	resume()
	n.WaitUntilHealthy(time.Minute)
	n.RequireAllSaved()
}
