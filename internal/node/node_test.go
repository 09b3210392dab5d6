package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

func shortenLists(timing *ring.Timing) {
	timing.ListInterval, timing.Lease, timing.Probation, timing.ResizeDelay = 20*time.Second, time.Minute, 0, time.Minute
}

func hasGroupCount(expected int) func([]*ring.Config) bool {
	return func(configs []*ring.Config) bool { return len(configs) == expected }
}

func TestRotationReplacesEveryMemberWithoutAGap(t *testing.T) {
	n := startNetwork(t, 20, 7, 1, shortenLists)
	n.serveFor(4 * time.Minute)
	for _, config := range n.waitUntilHealthy(time.Minute) {
		require.Greater(t, config.Epoch, uint64(7))
	}
}

func TestSinglePeerGrowsToAFullGroup(t *testing.T) {
	n := startNetwork(t, 1, 10, 0)
	n.addPeers(11)
	n.waitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 10 })
	crashPeers(n.peers[:1])
	n.requireAllSaved()
}

func TestGroupRefillsWithoutTheSupervisorAndKeepsItsProofShort(t *testing.T) {
	n := startNetwork(t, 60, 16, 0, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	genesis := n.waitUntilHealthy(time.Second)[0]
	for _, victim := range n.listMembers(genesis)[:4] {
		crashPeers([]*testPeer{victim})
		n.waitUntilHealthy(2 * time.Minute)
		n.serveFor(time.Second)
	}
	n.RunFor(time.Minute)
	proof := n.listMembers(genesis)[15].Groups.Proofs()[0]
	require.Equal(t, genesis.Epoch+4, proof.Config().Epoch)
	require.Len(t, proof.Steps, 1)
}

func TestGracefulExitIsReplacedBeforeAnyTimeout(t *testing.T) {
	n := startNetwork(t, 12, 7, 0)
	n.RunFor(time.Minute)
	leaver := n.listMembers(n.waitUntilHealthy(time.Second)[0])[:1]
	leaver[0].Leave()
	n.RunFor(time.Millisecond)
	crashPeers(leaver)
	n.waitUntilHealthy(15 * time.Second)
}

func TestPowerCutHealsWithoutTheSupervisor(t *testing.T) {
	n := startNetwork(t, 20, 10, 1)
	n.supervisorHost.Kill()
	crashPeers(n.peers)
	n.restartPeers(n.peers)
	n.waitUntilHealthy(30 * time.Second)
	n.requireAllSaved()
}

func TestOldDisksCatchUpBeforeTheyVote(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	restored := n.peers[:2]
	snapshots := []store.Snapshot{restored[0].disk.Snapshot(), restored[1].disk.Snapshot()}
	n.writeAll()
	crashPeers(n.peers[:5])
	for index, snapshot := range snapshots {
		restored[index].disk.Restore(snapshot)
	}
	n.restartPeers(restored)
	n.RunFor(20 * time.Second)
	require.Equal(t, "catching_up", restored[0].Groups.Statuses()[0].State, "four sources are not a quorum")
	n.restartPeers(n.peers[2:3])
	n.RunFor(20 * time.Second)
	n.requireAllSaved()
}

func TestArbiterRecoversAGroupWithOnlyAMajority(t *testing.T) {
	n := startNetwork(t, 200, 16, 2, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	crashPeers(n.listMembers(n.waitUntilHealthy(time.Second)[1])[:7])
	configs := n.waitUntilHealthy(2 * time.Minute)
	require.EqualValues(t, 1, configs[1].Generation)
	n.serveFor(time.Second)
}

func TestSupervisorRecoversASingleGroup(t *testing.T) {
	n := startNetwork(t, 24, 16, 0)
	n.RunFor(time.Minute)
	crashPeers(n.listMembers(n.waitUntilHealthy(time.Second)[0])[:7])
	n.waitUntilHealthy(time.Minute)
	n.serveFor(time.Second)
}

func TestLostRangeIsUnavailableUntilItsDisksReturn(t *testing.T) {
	for name, victimCount := range map[string]int{"half": 5, "all but f": 7} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 12, 10, 0)
			victims := n.listMembers(n.waitUntilHealthy(time.Second)[0])[:victimCount]
			crashPeers(victims)
			n.RunFor(20 * time.Minute)
			require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
			n.restartPeers(victims)
			n.waitUntilHealthy(2 * time.Minute)
			n.requireAllSaved()
		})
	}
}

func TestReopenedRangeServesOnlyNewWrites(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	crashPeers(n.listMembers(n.waitUntilHealthy(time.Second)[0])[:7])
	n.RunFor(15 * time.Minute)
	n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(t, err) })
	n.waitUntilHealthy(time.Minute)
	require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
	n.writeAll()
	n.requireAllSaved()
}

func TestRingSplitsAndMergesUnderLoad(t *testing.T) {
	n := startNetwork(t, 10, 10, 0, shortenLists)
	n.addPeers(40)
	n.serveFor(6 * time.Minute)
	n.waitUntilHealthy(2*time.Minute, hasGroupCount(4))
	for _, peer := range n.peers[10:] {
		peer.Leave()
		n.RunFor(time.Millisecond)
		crashPeers([]*testPeer{peer})
		n.waitUntilHealthy(2 * time.Minute)
	}
	n.serveFor(4 * time.Minute)
	n.waitUntilHealthy(2*time.Minute, hasGroupCount(1))
	n.requireAllSaved()
}

func TestOrderRequestWithoutPredecessorsIsIgnored(t *testing.T) {
	n := startNetwork(t, 20, 10, 1)
	configs := n.waitUntilHealthy(time.Second)
	successor := *configs[0]
	successor.Epoch++
	n.client.Transport.Send(configs[1].Contact(0), &message.OrderRequest{RecoveryRequest: ring.RecoveryRequest{
		Succession: ring.Succession{Config: &successor}, Stalled: &ring.Proof{Base: configs[1]}, Reports: &ring.Certificate{},
	}})
	n.serveFor(time.Second)
}

func TestMembersThatFeignDepartureDoNotPreventEvictions(t *testing.T) {
	n := startNetwork(t, 40, 16, 0, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	leavers, colluders, observer := members[:4], members[4:6], members[15]
	for _, peer := range leavers {
		peer.Groups.Leave()
	}
	n.RunFor(time.Millisecond)
	crashPeers(leavers)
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
	n.requireAllSaved()
}

func TestLateMemberCompletesTheQuorumAfterFaultLimitCrashes(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	spares := slices.DeleteFunc(slices.Clone(n.peers), func(peer *testPeer) bool { return slices.Contains(members, peer) })
	members[0].Leave()
	n.RunFor(time.Millisecond)
	crashPeers(members[:1])
	require.True(t, n.RunUntil(time.Minute, func() bool { return members[1].Groups.Statuses()[0].Frozen }))
	for _, spare := range spares {
		spare.host.Suspend()
	}
	n.RunFor(3 * time.Second)
	crashPeers(members[1:4])
	for _, spare := range spares {
		spare.host.Resume()
	}
	n.RunFor(20 * time.Second)
	n.requireAllSaved()
}

func TestReadWithoutAQuorumMovesToTheRouteThatItsRouterLearns(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	crashPeers(members[:3])
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender != members[3].host || packet.To != n.makeAddress(1) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	var result *lookup.GetResult
	n.client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{Timeout: 3 * time.Minute}, func(r lookup.GetResult) { result = &r })
	n.waitUntilHealthy(2 * time.Minute)
	n.client.Router.Add(members[4].Groups.Proofs()[0])
	require.True(t, n.RunUntil(time.Minute, func() bool { return result != nil }))
	require.NoError(t, result.Err)
}
