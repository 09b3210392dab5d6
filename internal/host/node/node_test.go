package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestRotationReplacesEveryMemberWithoutAGap(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 7, 1, cluster.ShortenLists)
	n.ServeFor(4 * time.Minute)
	for _, config := range n.WaitUntilHealthy(time.Minute) {
		require.Greater(t, config.Epoch, uint64(7))
	}
}

func TestSinglePeerGrowsToAFullGroup(t *testing.T) {
	n := startNetwork(t, 1, 10, 0)
	n.AddPeers(11)
	n.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 10 })
	cluster.CrashPeers(n.Peers[:1])
	n.RequireAllSaved()
}

func TestGroupRefillsWithoutTheSupervisorAndKeepsItsProofShort(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 16, 0, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	genesis := n.WaitUntilHealthy(time.Second)[0]
	for _, target := range n.ListMembers(genesis)[:4] {
		cluster.CrashPeers([]*testPeer{target})
		n.WaitUntilHealthy(2 * time.Minute)
		n.ServeFor(time.Second)
	}
	n.RunFor(time.Minute)
	proof := n.ListMembers(genesis)[15].Groups.Proofs()[0]
	require.Equal(t, genesis.Epoch+4, proof.Config().Epoch)
	require.Len(t, proof.Steps, 1)
}

func TestGracefulExitIsReplacedBeforeAnyTimeout(t *testing.T) {
	n := startNetwork(t, 12, 7, 0)
	n.RunFor(time.Minute)
	leaver := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[:1]
	leaver[0].Leave()
	n.RunFor(time.Millisecond)
	cluster.CrashPeers(leaver)
	n.WaitUntilHealthy(15 * time.Second)
}

func TestPowerCutHealsWithoutTheSupervisor(t *testing.T) {
	n := startNetwork(t, 20, 10, 1)
	n.SupervisorHost.Kill()
	cluster.CrashPeers(n.Peers)
	n.RestartPeers(n.Peers)
	n.WaitUntilHealthy(30 * time.Second)
	n.RequireAllSaved()
}

func TestOldDisksCatchUpBeforeTheyVote(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	restored := n.Peers[:2]
	snapshots := []store.Snapshot{restored[0].Disk.Snapshot(), restored[1].Disk.Snapshot()}
	n.WriteAll()
	// It would recover the group from four members.
	n.SupervisorHost.Kill()
	cluster.CrashPeers(n.Peers[:5])
	for index, snapshot := range snapshots {
		restored[index].Disk.Restore(snapshot)
	}
	n.RestartPeers(restored)
	n.RunFor(20 * time.Second)
	require.Equal(t, "catching_up", restored[0].Groups.Statuses()[0].State, "four sources are not a quorum")
	n.RestartPeers(n.Peers[2:3])
	n.RunFor(20 * time.Second)
	n.RequireAllSaved()
}

func TestArbiterRecoversAGroupWithOnlyAMajority(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 200, 16, 2, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	cluster.CrashPeers(n.ListMembers(n.WaitUntilHealthy(time.Second)[1])[:7])
	configs := n.WaitUntilHealthy(2 * time.Minute)
	require.EqualValues(t, 1, configs[1].Generation)
	n.ServeFor(time.Second)
}

func TestSupervisorRecoversASingleGroup(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 24, 16, 0)
	n.RunFor(time.Minute)
	cluster.CrashPeers(n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[:7])
	n.WaitUntilHealthy(time.Minute)
	n.ServeFor(time.Second)
}

func TestLostRangeIsUnavailableUntilItsDisksReturn(t *testing.T) {
	slowtest.Skip(t)
	for name, victimCount := range map[string]int{"half": 5, "all but f": 7} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 12, 10, 0)
			victims := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[:victimCount]
			cluster.CrashPeers(victims)
			n.RunFor(20 * time.Minute)
			require.ErrorIs(t, n.Get(cluster.BuildName(0)).Err, lookup.ErrUnavailable)
			n.RestartPeers(victims)
			n.WaitUntilHealthy(2 * time.Minute)
			n.RequireAllSaved()
		})
	}
}

func TestRingSplitsAndMergesUnderLoad(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 10, 10, 0, cluster.ShortenLists)
	n.AddPeers(40)
	n.ServeFor(6 * time.Minute)
	n.WaitUntilHealthy(2*time.Minute, cluster.HasGroupCount(4))
	for _, peer := range n.Peers[10:] {
		peer.Leave()
		n.RunFor(time.Millisecond)
		cluster.CrashPeers([]*testPeer{peer})
		n.WaitUntilHealthy(2 * time.Minute)
	}
	n.ServeFor(4 * time.Minute)
	n.WaitUntilHealthy(2*time.Minute, cluster.HasGroupCount(1))
	n.RequireAllSaved()
}

func TestOrderRequestWithoutPredecessorsIsIgnored(t *testing.T) {
	n := startNetwork(t, 20, 10, 1)
	configs := n.WaitUntilHealthy(time.Second)
	successor := *configs[0]
	successor.Epoch++
	n.Client.Transport.Send(configs[1].Contact(0), &message.OrderRequest{RecoveryRequest: ring.RecoveryRequest{
		Succession: ring.Succession{Config: &successor}, Stalled: &ring.Proof{Base: configs[1]}, Reports: &ring.Certificate{},
	}})
	n.ServeFor(time.Second)
}

func TestMembersThatFeignDepartureDoNotPreventEvictions(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 40, 16, 0, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	leavers, colluders, observer := members[:4], members[4:6], members[15]
	for _, peer := range leavers {
		peer.Groups.Leave()
	}
	n.RunFor(time.Millisecond)
	cluster.CrashPeers(leavers)
	// Together with the leavers, the colluders exceed the fault limit, and they keep voting.
	for range 600 {
		for _, peer := range colluders {
			peer.Groups.Leave()
		}
		n.RunFor(100 * time.Millisecond)
	}
	for _, proof := range observer.Groups.Proofs() {
		require.Negative(t, proof.Config().FindSlot(leavers[0].Transport.Self()))
	}
	n.RequireAllSaved()
}

func TestLateMemberCompletesTheQuorumAfterFaultLimitCrashes(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	spares := slices.DeleteFunc(slices.Clone(n.Peers), func(peer *testPeer) bool { return slices.Contains(members, peer) })
	members[0].Leave()
	n.RunFor(time.Millisecond)
	cluster.CrashPeers(members[:1])
	require.True(t, n.RunUntil(time.Minute, func() bool { return members[1].Groups.Statuses()[0].Frozen }))
	for _, spare := range spares {
		spare.Host.Suspend()
	}
	n.RunFor(3 * time.Second)
	cluster.CrashPeers(members[1:4])
	for _, spare := range spares {
		spare.Host.Resume()
	}
	n.RunFor(20 * time.Second)
	n.RequireAllSaved()
}

func TestReadWithoutAQuorumMovesToTheRouteThatItsRouterLearns(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	cluster.CrashPeers(members[:3])
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender != members[3].Host || packet.To != n.MakeAddress(1) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	var result *lookup.GetResult
	n.Client.Client.Get(cluster.DeriveKey(cluster.BuildName(0)), lookup.GetOptions{Timeout: 3 * time.Minute}, func(r lookup.GetResult) { result = &r })
	n.WaitUntilHealthy(2 * time.Minute)
	n.Client.Router.Add(members[4].Groups.Proofs()[0])
	require.True(t, n.RunUntil(time.Minute, func() bool { return result != nil }))
	require.NoError(t, result.Err)
}
