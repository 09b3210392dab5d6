package group_test

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestFailuresShareAnEpoch(t *testing.T) {
	slowtest.Skip(t)
	const groupSize = 3 * ring.ListsPerTerm
	n := startNetwork(t, groupSize+12, groupSize, 0)
	// The first list comes at a random time, and would end the batch early. The next one is an interval away.
	config := n.WaitUntilHealthy(2*n.Parameters.Timing.ListInterval, func(configs []*ring.Config) bool { return configs[0].Epoch > 1 })[0]
	requireOneEpoch := func(timeout time.Duration, reason string) {
		next := n.WaitUntilHealthy(timeout)[0]
		require.Equal(t, config.Epoch+1, next.Epoch, reason)
		config = next
	}
	for _, peer := range n.ListMembers(config)[:3] {
		n.RunFor(90 * time.Second)
		cluster.CrashPeers([]*testPeer{peer})
	}
	requireOneEpoch(time.Minute, "a full batch")

	n.StopPeers(n.ListMembers(config)[:2])
	requireOneEpoch(n.Parameters.Timing.ListInterval, "the next list")
	require.WithinDuration(t, n.WallTime(), time.UnixMilli(int64(config.ListNumber)), time.Minute, "the time of the list")

	n.SupervisorHost.Kill()
	cluster.CrashPeers(n.ListMembers(config)[:1])
	requireOneEpoch(16*time.Minute, "the longest wait")
	n.RequireAllSaved()
}

func TestMembersThatAreLateInAHandoffStartNoEpochForOneFailure(t *testing.T) {
	slowtest.Skip(t)
	const groupSize = 2 * ring.ListsPerTerm
	n := startNetwork(t, groupSize+8, groupSize, 0, cluster.DisableRotation)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members := listMembersBySlot(n, config)
	// Over a third of the monitors obtain no checkpoint. They are no collectors of it.
	late := members[10:17]
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isCheckpoint := m.(*message.Checkpoint)
		return isCheckpoint
	}
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isPoll := m.(*message.CheckpointRequest)
		_, isSummary := m.(*message.SummaryRequest)
		return (isPoll || isSummary) && slices.Contains(late, peer)
	}
	n.StopPeers(members[groupSize-2:])
	require.True(t, n.RunUntil(2*time.Minute, late[0].VotesPartially))

	cluster.CrashPeers(members[groupSize-3 : groupSize-2])
	n.RunFor(2 * time.Minute)
	for _, status := range members[0].Groups.Statuses() {
		require.LessOrEqual(t, status.Config.Epoch, config.Epoch+1)
	}
}

func TestMembersKeepTheirSlotsThroughAShortSharedOutage(t *testing.T) {
	const groupSize = 2 * ring.ListsPerTerm
	n := startNetwork(t, groupSize+8, groupSize, 0)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	victims := n.ListMembers(config)[:4]
	for _, peer := range victims {
		peer.Host.Pause()
	}
	n.RunFor(45 * time.Second)
	for _, peer := range victims {
		peer.Host.Resume()
	}
	n.RunFor(time.Minute)
	require.Equal(t, config.Epoch, n.WaitUntilHealthy(time.Second)[0].Epoch)

	cluster.CrashPeers(victims)
	require.Equal(t, config.Epoch+1, n.WaitUntilHealthy(2 * time.Minute)[0].Epoch)
}

func TestSuccessiveCrashesAreNotASharedOutage(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 90, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	for index := range 7 {
		cluster.CrashPeers(members[index : index+1])
		n.RunFor(11 * time.Second)
	}
	require.Positive(t, n.CountDatagrams("invitation"))
}

func TestLostReportOfANewAddressIsRepeated(t *testing.T) {
	n := startNetwork(t, 32, 32, 0)
	n.RunFor(time.Minute)
	// A new list would cause another report.
	n.SupervisorHost.Kill()
	config, moved := n.WaitUntilHealthy(time.Second)[0], n.Peers[:1]
	var firstReportAt time.Duration
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if cluster.FindStatement(m, ring.ClaimReport) != nil {
			firstReportAt = cmp.Or(firstReportAt, n.Now())
			return n.Now()-firstReportAt < 5*time.Second
		}
		_, isPull := m.(*message.Pull)
		return isPull
	}
	cluster.CrashPeers(moved)
	n.MakeAddress = func(index int) netip.AddrPort { return virtual.MakeAddress(1000 + index) }
	n.RestartPeers(moved)
	move := ring.Move{Slot: uint8(config.FindSlot(moved[0].Key.ID())), Endpoint: ring.Endpoint{Address: moved[0].Host.Address()}}
	n.WaitUntil(3*time.Minute, func() bool {
		return !slices.ContainsFunc(n.Peers, func(peer *testPeer) bool {
			return !slices.Contains(peer.Router.FindRef(config.Ref).Hints.Moves, move)
		})
	})
}

func TestExhaustedListIsReplacedWithoutWaitingForCopies(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes)
	n.RunFor(3 * time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	exhausted := *config
	exhausted.Epoch, exhausted.Origin, exhausted.Predecessors = config.Epoch+1, ring.OriginChange, []ring.Hash{config.Hash()}
	exhausted.ReplacementCount = ring.MaxGroupSize
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if message.GetType(m).Priority == message.PriorityMembership || len(peer.Groups.Statuses()) > 0 {
			return 0
		}
		return 20 * time.Second
	}
	n.SendToRange(config.Prefix.FirstKey(), &message.Description{
		Succession: ring.Succession{Config: &exhausted, Predecessors: []*ring.Config{config}}, Proof: ring.Countersign(cluster.SupervisorKey, &exhausted),
	})
	require.True(t, n.RunUntil(10*time.Second, func() bool { return n.Supervisor.Proofs()[0].Config().Epoch > exhausted.Epoch }))
	n.ServeFor(time.Second)
}
