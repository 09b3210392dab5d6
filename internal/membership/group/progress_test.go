package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster"
)

func TestSlowHandoffThatAdvancesIsNotRecovered(t *testing.T) {
	n := startNetwork(t, 24, 16, 0)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	for index := range 80 {
		members[index%len(members)].Client.Put(identity.NewKey(identity.Seed{5}), record.Record{Name: cluster.BuildName(index), Value: make([]byte, 4000)},
			lookup.WriteOptions{Timeout: time.Minute}, func(_ *record.Record, err error) { require.NoError(t, err) })
		n.RunFor(400 * time.Millisecond)
	}
	// Each peer fetches one batch of records in 4 s.
	idleAt := map[*testPeer]time.Duration{}
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if _, isFetch := m.(*message.RecordBatchRequest); !isFetch {
			return 0
		}
		idleAt[peer] = max(idleAt[peer], n.Now()) + 4*time.Second
		return idleAt[peer] - n.Now()
	}
	// One source withholds its ready statement, so the next quorum needs a new member.
	n.WithholdReady(func(peer *testPeer) bool { return peer == members[5] })
	n.StopPeers(members[:5])
	require.True(t, n.RunUntil(time.Minute, func() bool { return members[6].Groups.Statuses()[0].Frozen }))
	frozenAt := n.Now()
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return members[6].Groups.Statuses()[0].Retired }))
	require.Zero(t, n.FindMaxGeneration())
	require.Greater(t, n.Now()-frozenAt, 45*time.Second, "the handoff was faster than the stall timeout")
}

// On a saturated machine, the checkpoint of stores that differ takes that long without any transfer of records.
func TestSlowCheckpointWithHalfOfTheSlackVacantIsNotRecovered(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.IsWithheld = func(_ *testPeer, m message.Message) bool { return cluster.CarriesCheckpointVote(m) }
	n.StopPeers(members[:3])
	require.True(t, n.RunUntil(time.Minute, func() bool { return members[6].Groups.Statuses()[0].Frozen }))
	n.RunFor(15 * time.Second)
	n.IsWithheld = nil
	n.WaitUntilHealthy(time.Minute)
	require.Zero(t, n.FindMaxGeneration())
}

func TestFalseProgressDoesNotDelayARecovery(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	// The colluders are sources for the handoff, and then send claims of progress in place of their ready statements.
	colluders, survivors := members[4:6], members[6:]
	n.WithholdReady(func(peer *testPeer) bool { return !slices.Contains(survivors, peer) && n.FindMaxGeneration() == 0 })
	n.StopPeers(members[:4])
	require.True(t, n.RunUntil(time.Minute, func() bool { return len(survivors[0].Groups.Statuses()) == 2 }))
	claim := &message.TakeoverProgress{Tag: message.NewTag(survivors[0].Groups.Statuses()[1].Config.Hash())}
	for range 60 {
		for _, colluder := range colluders {
			for _, survivor := range survivors {
				colluder.Transport.Send(survivor.Status().Contact, claim)
			}
		}
		n.RunFor(time.Second)
	}
	require.EqualValues(t, 1, n.FindMaxGeneration())
	n.ServeFor(time.Second)
}

func TestWritesDuringAStalledHandoffDoNotDelayARecovery(t *testing.T) {
	n := startNetwork(t, 16, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		return cluster.CarriesCheckpointVote(m) && n.FindMaxGeneration() == 0
	}
	n.SendDecision(n.WaitUntilHealthy(time.Second)[0])
	for deadline := n.Now() + time.Minute; n.Now() < deadline; n.RunFor(time.Second) {
		require.NoError(t, n.Put(cluster.BuildName(0)))
	}
	require.EqualValues(t, 1, n.FindMaxGeneration())
	n.RequireAllSaved()
}
