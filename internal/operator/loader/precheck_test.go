package loader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// startFullGroup starts a ring of one group whose size is min_group_size, without spare peers.
func startFullGroup(t *testing.T) *operator {
	o := newOperator(cluster.New(t, cluster.Options{PeerCount: groupSize, GroupSize: groupSize, RootKey: cluster.RootKey.ID()}))
	o.Parameters.MinGroupSize, o.file.MinGroupSize = groupSize, groupSize
	o.RunFor(time.Second)
	o.RestartSupervisor()
	o.AddPeers(groupSize)
	o.WaitUntilHealthy(20 * time.Minute)
	return o
}

func TestNothingIsSealedWithoutEnoughPeersForANewGroup(t *testing.T) {
	o := startFullGroup(t)
	cluster.CrashPeers(o.Peers[:1])
	request := loader.Request{Prefixes: wholeRing}
	require.ErrorContains(t, o.runReset(request), "9 answered, and the group of * needs 10")
	require.Nil(t, o.file.Resets)
	o.AddPeers(1)
	o.requireReset(request, loader.OutcomeComplete)
}

func TestRestoreFromTheKeysKeepsMinGroupSize(t *testing.T) {
	slowtest.Skip(t)
	o := startFullGroup(t)
	request := buildRestore(o.exportNetwork())
	cluster.CrashPeers(o.Peers)
	o.RestoreSupervisor(store.Snapshot{})
	o.AddPeers(groupSize/2 + 1)
	require.ErrorContains(t, o.runReset(request), "6 peers answered, and min_group_size is 10")
	o.AddPeers(groupSize/2 - 1)
	o.requireReset(request, loader.OutcomeRollback)
	require.Equal(t, groupSize, o.Supervisor.Proofs()[0].Config().Size())
}

func TestCommandBehindAFirewallSealsNoServingRange(t *testing.T) {
	slowtest.Skip(t)
	for name, reachedCount := range map[string]int{"all members": 0, "most members": minPromises} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 24, 0, shortenHeartbeat)
			o.blockLoader(o.listMembers(0)[reachedCount:])
			require.ErrorContains(t, o.runReset(discardRequest), "that the command does not")
			require.Nil(t, o.file.Resets)
			o.RequireAllSaved()
		})
	}
}
