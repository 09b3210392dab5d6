package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

const clockError = 365 * 24 * time.Hour

func (n *testNetwork) putExpiring(name string, lifetime time.Duration) {
	isDone := false
	n.Client.Client.Put(cluster.OwnerKey, record.Record{Name: name, Value: []byte(name)}, lookup.WriteOptions{Timeout: 20 * time.Second, Lifetime: lifetime},
		func(_ *record.Record, err error) {
			require.NoError(n.T, err)
			isDone = true
		})
	require.True(n.T, n.RunUntil(time.Minute, func() bool { return isDone }))
}

func (n *testNetwork) requireErased(name string, expected bool) {
	n.T.Helper()
	result := n.Get(name)
	require.NoError(n.T, result.Err)
	require.Equal(n.T, []bool{expected, expected}, []bool{result.Expired, result.Record.Pruned}, name)
}

func TestFastClocksOfSupervisorAndOneMemberEraseNothing(t *testing.T) {
	n := startNetwork(t, 6, 4, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("before", 24*time.Hour)
	n.SupervisorHost.SetClockOffset(clockError)
	configs := n.WaitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].ListNumber > uint64(n.WallTime().Add(clockError/2).UnixMilli())
	})
	fastMember := n.ListMembers(configs[0])[0]
	fastMember.Host.SetClockOffset(clockError)
	n.SupervisorHost.SetClockOffset(0)
	n.putExpiring("after", 24*time.Hour)
	n.putExpiring("short", time.Second)
	n.RunFor(n.Parameters.Timing.ListInterval)
	held, err := fastMember.Groups.Store().Get(cluster.DeriveKey("before"))
	require.NoError(t, err)
	require.False(t, held.Pruned, "the member erased its own copy")
	n.RunFor(n.Parameters.Timing.ListInterval)
	n.requireErased("before", false)
	n.requireErased("after", false)
	n.requireErased("short", true)
}

func TestPeerWithSlowClockTakesOverErasedValues(t *testing.T) {
	n := startNetwork(t, 4, 5, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("short", time.Second)
	n.RunFor(n.Parameters.Timing.ListInterval)
	n.requireErased("short", true)
	n.AddPeers(1)
	n.Peers[4].Host.SetClockOffset(-clockError)
	n.WaitUntilHealthy(time.Hour, func(configs []*ring.Config) bool { return configs[0].Size() == 5 })
}
