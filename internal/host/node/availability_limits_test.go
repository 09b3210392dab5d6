package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// These tests show the open bugs of availability.

const promisedLatency = 2 * time.Second

// measureRead returns the time in which client reads the first record.
func (n *testNetwork) measureRead(client *node.Node, timeout time.Duration) (duration time.Duration) {
	startedAt := n.Now()
	client.Client.Get(cluster.DeriveKey(cluster.BuildName(0)), lookup.GetOptions{Timeout: timeout}, func(result lookup.GetResult) {
		require.NoError(n.T, result.Err)
		require.Equal(n.T, n.Saved[cluster.BuildName(0)], string(result.Record.Value))
		duration = n.Now() - startedAt
	})
	require.True(n.T, n.RunUntil(2*timeout, func() bool { return duration > 0 }))
	return duration
}

func expectSlowRead(t *testing.T, duration, bound time.Duration) {
	knownbug.ExpectMiss(t, "duration of the read", duration, promisedLatency, bound)
}

func TestKnownBugLookupsStopUntilAMajorityIsRecovered(t *testing.T) {
	slowtest.Skip(t)
	n, members := startGroupOf16(t)
	cluster.CrashPeers(members[:6])
	expectSlowRead(t, n.measureRead(n.Client, time.Minute), 45*time.Second)
	require.Positive(t, n.FindMaxGeneration())
}

// 13 members run, but the 3 that have restarted vote only after they have merged the state of a quorum.
func TestKnownBugRestartsBesideDeadMembersStopLookups(t *testing.T) {
	slowtest.Skip(t)
	n, members := startGroupOf16(t)
	n.SupervisorHost.Kill()
	cluster.CrashPeers(members[:3])
	n.RunFor(10 * time.Second)
	require.Less(t, n.measureRead(n.Client, time.Minute), promisedLatency)
	cluster.CrashPeers(members[3:6])
	n.RestartPeers(members[3:6])
	expectSlowRead(t, n.measureRead(n.Client, time.Minute), 20*time.Second)
}

// Five colluders take part in the rotation, but answer no client. A read then needs every honest member of the successor.
func TestSlowNewMemberCostsNoQuorumBesideSilentColluders(t *testing.T) {
	slowtest.Skip(t)
	n, members := startGroupOf16(t)
	config := n.WaitUntilHealthy(time.Second)[0]
	spares := n.ListSparePeers(config)
	n.StoreRecords(members, 200, 4000)
	isColluder := cluster.CollectAddresses(slices.DeleteFunc(members, func(peer *testPeer) bool { return config.FindSlot(peer.Key.ID()) < config.Quorum() }))
	n.DropPackets(func(from, to netip.AddrPort) bool { return isColluder[from] && to == n.MakeAddress(1) })
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if _, isFetch := m.(*message.RecordBatchRequest); isFetch && slices.Contains(spares, peer) {
			return 4 * time.Second
		}
		return 0
	}
	var maxDuration time.Duration
	for deadline := n.Now() + 20*time.Minute; n.Now() < deadline; n.RunFor(time.Second) {
		maxDuration = max(maxDuration, n.measureRead(n.Client, 10*time.Minute))
	}
	require.Greater(t, n.WaitUntilHealthy(10 * time.Minute)[0].Epoch, config.Epoch)
	require.LessOrEqual(t, maxDuration, promisedLatency)
}

func TestWritesResumeWithinSecondsOfTheSupervisorsReturn(t *testing.T) {
	slowtest.Skip(t)
	n := exhaustListInAnOutage(t, 5*time.Minute)
	n.RunFor(5 * time.Second)
	require.NoError(t, n.Put(cluster.BuildName(0)))
}

// exhaustListInAnOutage ends with the supervisor's restart.
func exhaustListInAnOutage(t *testing.T, outageDuration time.Duration) *testNetwork {
	n, _ := startGroupOf16(t)
	n.SupervisorHost.Kill()
	n.SendDecision(n.WaitUntilHealthy(time.Second)[0], func(next *ring.Config) { next.ReplacementCount = ring.MaxGroupSize/2 + 1 })
	n.RunFor(outageDuration)
	require.Error(t, n.Put(cluster.BuildName(0)), "the list is exhausted")
	n.RestartSupervisor()
	return n
}

// The saved leases are too old, so the supervisor signs no list until the peers have had half a lease to register.
func TestKnownBugWritesAreRefusedAfterTheSupervisorHasReturned(t *testing.T) {
	slowtest.Skip(t)
	n := exhaustListInAnOutage(t, 61*time.Minute)
	n.RunFor(2 * time.Minute)
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) {
		require.NoError(t, err)
	}, func() {
		n.RunFor(5 * time.Minute)
		require.NoError(t, n.Put(cluster.BuildName(0)))
	})
}
