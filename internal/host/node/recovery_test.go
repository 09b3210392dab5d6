package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// A group of 16 has a quorum of 11 and a majority of 9.

func TestSupervisorRecoversARingInWhichEveryGroupIsStalled(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 16, 2, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	for _, peer := range n.Peers {
		isNeeded := func(config *ring.Config) bool {
			return config.FindSlot(peer.Key.ID()) >= 0 && cluster.CountRunning(n.ListMembers(config)) == config.Majority()
		}
		if len(peer.Groups.Proofs()) > 0 && !slices.ContainsFunc(configs, isNeeded) {
			cluster.CrashPeers([]*testPeer{peer})
		}
	}
	for _, config := range configs {
		require.Less(t, cluster.CountRunning(n.ListMembers(config)), config.Quorum())
	}
	// A plan needs only a quorum of running members, so it can name crashed candidates. An ordinary epoch replaces those.
	isRecovered := func(stalled *ring.Config) bool {
		return n.HasMembership(func(status group.Status) bool {
			return status.Config.Prefix == stalled.Prefix && status.Config.Generation > 0 && n.areRunningMembersActive(status.Config)
		})
	}
	for deadline := n.Now() + time.Minute; len(configs) > 0; n.RunFor(time.Second) {
		require.Less(t, n.Now(), deadline, "%s is not recovered", configs[0].Ref)
		configs = slices.DeleteFunc(configs, isRecovered)
	}
	n.ServeFor(time.Second)
	n.WaitUntilHealthy(2 * time.Minute)
	n.ServeFor(time.Second)
}

func (n *testNetwork) areRunningMembersActive(config *ring.Config) bool {
	isActive := func(status group.Status) bool { return status.Config.Ref == config.Ref && status.State == "active" }
	return !slices.ContainsFunc(n.ListMembers(config), func(peer *testPeer) bool {
		return peer.Host.IsRunning() && !slices.ContainsFunc(peer.Groups.Statuses(), isActive)
	})
}

func TestArbiterDoesNotTakePastDeparturesForAPartition(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 100, 16, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	for leavers := range slices.Chunk(n.ListMembers(n.WaitUntilHealthy(time.Second)[0]), 4) {
		n.StopPeers(leavers)
		n.WaitUntilHealthy(2 * time.Minute)
	}
	cluster.CrashPeers(n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[:7])
	require.EqualValues(t, 1, n.WaitUntilHealthy(time.Minute)[0].Generation)
	n.ServeFor(time.Second)
}

func TestMembersThatRestartAtNewAddressesNeedNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	for name, movedCount := range map[string]int{"all but f + 1, without the supervisor": 10, "most, without the supervisor": 12, "all": 16} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 24, 16, 0)
			n.RunFor(time.Minute)
			members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
			if movedCount < len(members) {
				n.SupervisorHost.Kill()
			}
			cluster.CrashPeers(members[:movedCount])
			n.MakeAddress = func(index int) netip.AddrPort { return virtual.MakeAddress(1000 + index) }
			n.RestartPeers(members[:movedCount])
			n.RunFor(time.Minute)
			n.RequireAllSaved()
			if movedCount == 12 {
				// Four running members are too few to grant write leases, so writes wait for the supervisor.
				n.RestartSupervisor()
				n.writeWhenWritable(time.Minute)
			}
			n.ServeFor(time.Second)
			require.Zero(t, n.FindMaxGeneration())
		})
	}
}

func TestSupervisorOnTheSmallerSideOfAPartitionOrdersNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	for name, insideCount := range map[string]int{"majority": 9, "half": 8} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 60, 16, 2, cluster.DisableResizes, func(timing *ring.Timing) { timing.Lease = time.Minute })
			n.RunFor(time.Minute)
			stalled := n.WaitUntilHealthy(time.Second)[3]
			members := n.ListMembers(stalled)[:insideCount]
			isInside := map[netip.AddrPort]bool{n.SupervisorHost.Address(): true}
			for _, peer := range n.Peers {
				isInside[peer.Host.Address()] = slices.Contains(members, peer) || len(peer.Groups.Proofs()) == 0 && peer.Index%2 == 0
			}
			n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
				if isInside[sender.Address()] == isInside[packet.To] {
					n.Deliver(virtual.DefaultDelay, packet)
				}
			})
			hasRequested := false
			n.IsCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
				_, isRequest := m.(*message.OrderRequest)
				hasRequested = hasRequested || isRequest && to.ID == cluster.SupervisorKey.ID() && isInside[peer.Host.Address()]
				return false
			}
			n.RunFor(3 * time.Minute)
			require.True(t, hasRequested)
			request := n.SignRequest(stalled, cluster.BuildRecovery(stalled))
			request.Reports = cluster.BuildCertificate(slices.DeleteFunc(n.SignAsMembers(stalled, request.Reports.Claim), func(s *ring.Statement) bool {
				return !isInside[stalled.Members[s.Slot].Address]
			}))
			env.Repeat(members[0].Host, time.Second, func() { members[0].Transport.Send(n.Parameters.Supervisor, request) })
			n.RunFor(3 * time.Minute)
			for _, peer := range members {
				require.Zero(t, peer.Groups.Counters().Recoveries)
			}
			require.Zero(t, n.Supervisor.Proofs()[3].Config().Generation)
		})
	}
}

func TestOrderThatNeedsPromisesFromAnOverruledDecisionIsReplaced(t *testing.T) {
	n := startNetwork(t, 10, 7, 0)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	first := cluster.BuildRecovery(stalled)
	n.SendOrder(first)
	n.RunFor(time.Millisecond)
	decided := n.SendDecision(stalled)
	// The members drop the decided configuration once the first recovery is proven.
	require.True(t, n.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(n.ListMembers(stalled), func(peer *testPeer) bool { return peer.Groups.FindConfig(first.Config.Ref) == nil })
	}))
	n.SendOrder(cluster.BuildRecovery(stalled, decided, first.Config))
	require.EqualValues(t, 3, n.WaitUntilHealthy(time.Minute)[0].Generation)
	n.ServeFor(time.Second)
}

// waitUntilActive runs until peers are all active in one recovered configuration, which may have vacant slots, and returns it.
func (n *testNetwork) waitUntilActive(timeout time.Duration, peers []*testPeer) *ring.Config {
	n.T.Helper()
	for deadline := n.Now() + timeout; n.Now() < deadline; n.RunFor(time.Second) {
		activeCounts := map[ring.Ref]int{}
		for _, peer := range peers {
			for _, status := range peer.Groups.Statuses() {
				if status.State != "active" || status.Config.Generation == 0 {
					continue
				}
				activeCounts[status.Config.Ref]++
				if activeCounts[status.Config.Ref] == len(peers) {
					return status.Config
				}
			}
		}
	}
	require.FailNow(n.T, "the peers are not all active in a recovered configuration", "after %s", timeout)
	return nil
}

func TestSingleGroupWithoutSparePeersShrinksInItsRecovery(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 16, 0)
	n.RunFor(time.Minute)
	cluster.CrashPeers(n.Peers[:7])
	recovered := n.waitUntilActive(time.Minute, n.Peers[7:])
	require.Equal(t, 10, recovered.Size())
	require.Equal(t, 3, recovered.FaultLimit(), "a recovery from 9 of 16 members tolerates 3 faulty ones")
	n.ServeFor(time.Second)
	n.RestartPeers(n.Peers[:7])
	n.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })
	n.RequireAllSaved()
}

func TestSupervisorNeedsNoPromisesFromRestoredMembers(t *testing.T) {
	n := startNetwork(t, 32, 16, 1, cluster.DisableResizes)
	stalled := n.WaitUntilHealthy(time.Second)[1]
	members, plan := n.ListMembers(stalled), cluster.BuildRecovery(stalled)
	cooperating, restored, withholding := members[:9], members[9:11], members[11:]
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.Contains(restored, peer) && n.FindMaxGeneration() == 0
	}
	cluster.CrashPeers(restored)
	backUpPeers(restored)()
	n.RestartPeers(restored)
	for _, peer := range withholding {
		peer.Disk.SyncDelay = time.Hour
	}
	request := n.SignRequest(stalled, plan)
	env.Repeat(cooperating[0].Host, time.Second, func() { cooperating[0].Transport.Send(n.Parameters.Supervisor, request) })
	require.True(t, n.RunUntil(30*time.Second, func() bool {
		return cooperating[0].Router.Find(stalled.Prefix.FirstKey()).Config().Ref == plan.Config.Ref
	}))
}

func TestBareMajorityHealsAlthoughAllNewMembersOfTheOrderedSuccessorCrash(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 80, 16, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(config)
	// The next list would end the term of a survivor.
	slices.SortStableFunc(members, func(a, b *testPeer) int { return config.FindSlot(b.Key.ID()) - config.FindSlot(a.Key.ID()) })
	cluster.CrashPeers(members[:7])
	var request *message.OrderRequest
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		orderRequest, isRequest := m.(*message.OrderRequest)
		if isRequest {
			request = orderRequest
		}
		return isRequest
	}
	n.SendList(config, ring.ResizeNone, n.ListSparePeers(n.ListHealthyGroups()...))
	require.True(t, n.RunUntil(time.Minute, func() bool { return request != nil }))
	require.Greater(t, request.Config.ListNumber, config.ListNumber)

	cluster.CrashPeers(slices.DeleteFunc(n.ListMembers(request.Config), func(peer *testPeer) bool { return slices.Contains(members, peer) }))
	n.SendOrder(request.Succession)
	n.IsWithheld = nil
	// The next candidates are learners of a group that has promised, and must not keep that backoff.
	n.WaitUntilHealthy(90 * time.Second)
	n.ServeFor(time.Second)
}

func TestMembersThatPromisedToConflictingOrdersOfDifferentRanksAgreeOnOnePlan(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(stalled)
	cluster.CrashPeers(members[6:])
	for index, promisers := range slices.Collect(slices.Chunk(members[:6], 3)) {
		plan := cluster.BuildRecovery(stalled)
		plan.Config.Epoch += uint64(index)
		for _, peer := range promisers {
			n.Client.Transport.Send(peer.Status().Contact, &message.Description{Succession: plan, Order: ring.SignOrder(cluster.SupervisorKey, plan.Config, 0)})
		}
	}
	n.RunFor(time.Second)
	require.EqualValues(t, 2, n.WaitUntilHealthy(time.Minute)[0].Generation)
	n.ServeFor(time.Second)
}

func TestRestartedSupervisorOrdersARecoveryBeforeItsRegistryHasRefilled(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 24, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.RestartSupervisor()
	n.RunFor(10 * time.Second)
	cluster.CrashPeers(members[:6])
	n.WaitUntilHealthy(time.Minute)
	require.Equal(t, coordinator.StateRefilling, n.Supervisor.Status().State)
	n.ServeFor(time.Second)
}

func TestMembersInTheClientRoleDoNotKeepARestartedSupervisorFromSigningLists(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 7, 7, 0, shortenLeases)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	clients := n.Peers[:3]
	for _, peer := range clients {
		peer.SetClientOnly(true)
	}
	n.RunFor(time.Second)
	n.RestartSupervisor()
	n.AddPeers(3)
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return n.Supervisor.Status().State == coordinator.StateRunning }))
	n.WaitUntilHealthy(3*time.Minute, func(configs []*ring.Config) bool { return cluster.CountMembers(configs[0], clients) == 0 })
	n.ServeFor(time.Second)
}

func TestRecoveredGroupKeepsReplacingMembersBesideALostNeighbour(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 90, 7, 1, cluster.DisableResizes, shortenLeases, func(timing *ring.Timing) { timing.ListInterval = 30 * time.Second })
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	n.RunFor(time.Minute)
	cluster.CrashPeers(n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[:3])
	configs := n.WaitUntilHealthy(2 * time.Minute)
	cluster.CrashPeers(n.ListMembers(configs[1])[:4])
	n.restoreSupervisorFromKey()
	expectedEpoch := configs[0].Epoch + 5*ring.MaxProofSteps
	for deadline := n.Now() + 4*time.Hour; !n.HasMembership(func(status group.Status) bool { return status.Config.Epoch >= expectedEpoch }); n.RunFor(time.Minute) {
		require.Less(t, n.Now(), deadline, "the group has stopped changing")
	}
}
