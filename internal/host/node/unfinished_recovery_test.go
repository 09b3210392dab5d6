package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// recoverFromFewestSurvivors recovers a group of 16 from 6 members, and returns those while no newcomer has finished its copy.
func recoverFromFewestSurvivors(t *testing.T) (n *testNetwork, survivors []*testPeer) {
	n = startNetwork(t, 40, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(stalled), n.ListSparePeers(stalled)
	n.StoreRecords(members, 1700, 4000)
	copiesResumeAt := n.Now() + 3*time.Minute
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if _, isFetch := m.(*message.RecordBatchRequest); isFetch && slices.Contains(spares, peer) {
			return max(copiesResumeAt-n.Now(), 0)
		}
		return 0
	}
	cluster.CrashPeers(members[6:])
	n.RunFor(2 * time.Minute)
	require.NoError(t, n.recoverRange(stalled.Prefix, 6))
	n.RunFor(20 * time.Second)
	n.ServeFor(time.Second)
	require.Len(t, slices.DeleteFunc(slices.Clone(spares), func(peer *testPeer) bool { return !peer.VotesPartially() }), 10)
	return n, members[:6]
}

func TestCopiesOfAMinorityRecoveryEndAlthoughSurvivorsLeave(t *testing.T) {
	slowtest.Skip(t)
	n, survivors := recoverFromFewestSurvivors(t)
	cluster.CrashPeers(survivors[:2])
	n.WaitUntilHealthy(10 * time.Minute)
	n.RequireAllSaved()
}

func TestHalfOfTheSurvivorsOfAMinorityRecoveryVouchForNoCopy(t *testing.T) {
	slowtest.Skip(t)
	n, survivors := recoverFromFewestSurvivors(t)
	cluster.CrashPeers(survivors[:3])
	n.RunFor(10 * time.Minute)
	require.Error(t, n.Get(cluster.BuildName(0)).Err)
	n.RestartPeers(survivors[:1])
	n.WaitUntilHealthy(10 * time.Minute)
	n.RequireAllSaved()
}

// Of three newcomers, one crashes and two never announce that they are ready. So the successor serves, but never becomes active.
func TestOperatorIsAskedToReplaceARecoveryWithoutAnOrdererThatServesButNeverEnds(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	stalled := n.SendDecision(n.WaitUntilHealthy(time.Second)[0], removeOrderer)
	members := n.ListMembers(stalled)
	n.RunFor(10 * time.Second)
	n.restoreSupervisorFromKey()
	cluster.CrashPeers(members[:3])
	n.RunFor(2 * time.Minute)
	var newcomers []*testPeer
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest {
			newcomers = slices.DeleteFunc(n.ListMembers(request.Config), func(peer *testPeer) bool { return slices.Contains(members, peer) })
		}
		return false
	}
	require.True(t, n.RunUntil(time.Minute, func() bool { return newcomers != nil }))
	cluster.CrashPeers(newcomers[:1])
	n.WithholdReady(func(peer *testPeer) bool { return slices.Contains(newcomers, peer) })
	require.NoError(t, n.recoverRange(stalled.Prefix, 0))
	n.RunFor(3 * time.Minute)
	n.RequireAllSaved()
	for range 5 {
		status := n.Supervisor.Status().Groups[0]
		require.Equal(t, coordinator.HealthDegraded, status.Health)
		require.Contains(t, status.NextStep, "pollen ring recover")
		n.RunFor(time.Minute)
	}

	require.NoError(t, n.recoverRange(stalled.Prefix, 0))
	require.True(t, n.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(members[3].Groups.Statuses(), func(status group.Status) bool { return status.State == "active" })
	}), "no successor has become active")
	n.RunFor(time.Minute)
	require.NotContains(t, n.Supervisor.Status().Groups[0].NextStep, "pollen ring recover")
	n.RequireAllSaved()
}
