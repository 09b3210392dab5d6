package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const clockError = 365 * 24 * time.Hour

func (n *testNetwork) putExpiring(name string, lifetime time.Duration) {
	isDone := false
	n.client.Client.Put(ownerKey, record.Record{Name: name, Value: []byte(name)}, lookup.WriteOptions{Timeout: 20 * time.Second, Lifetime: lifetime},
		func(_ *record.Record, err error) {
			require.NoError(n.t, err)
			isDone = true
		})
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDone }))
}

func (n *testNetwork) requireErased(name string, expected bool) {
	n.t.Helper()
	result := n.get(name)
	require.NoError(n.t, result.Err)
	require.Equal(n.t, []bool{expected, expected}, []bool{result.Expired, result.Record.Pruned}, name)
}

func TestFastClocksOfSupervisorAndOneMemberEraseNothing(t *testing.T) {
	n := startNetwork(t, 6, 4, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("before", 24*time.Hour)
	n.supervisorHost.SetClockOffset(clockError)
	configs := n.waitUntilHealthy(time.Hour, func(configs []*ring.Config) bool {
		return configs[0].ListNumber > uint64(n.WallTime().Add(clockError/2).UnixMilli())
	})
	fastMember := n.listMembers(configs[0])[0]
	fastMember.host.SetClockOffset(clockError)
	n.supervisorHost.SetClockOffset(0)
	n.putExpiring("after", 24*time.Hour)
	n.putExpiring("short", time.Second)
	n.RunFor(n.parameters.Timing.ListInterval)
	held, err := fastMember.Groups.Store().Get(deriveKey("before"))
	require.NoError(t, err)
	require.False(t, held.Pruned, "the member erased its own copy")
	n.RunFor(n.parameters.Timing.ListInterval)
	n.requireErased("before", false)
	n.requireErased("after", false)
	n.requireErased("short", true)
}

func TestPeerWithSlowClockTakesOverErasedValues(t *testing.T) {
	n := startNetwork(t, 4, 5, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("short", time.Second)
	n.RunFor(n.parameters.Timing.ListInterval)
	n.requireErased("short", true)
	n.addPeers(1)
	n.peers[4].host.SetClockOffset(-clockError)
	n.waitUntilHealthy(time.Hour, func(configs []*ring.Config) bool { return configs[0].Size() == 5 })
}
