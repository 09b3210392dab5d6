package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

// A group of 16 has a quorum of 11 and a majority of 9.

func disableResizes(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour }

// disableRotation postpones the first list after the genesis, which otherwise ends terms at a random time from 225 s on.
func disableRotation(timing *ring.Timing) { timing.ListInterval = 24 * time.Hour }

func countRunning(peers []*testPeer) (runningCount int) {
	for _, peer := range peers {
		if peer.host.IsRunning() {
			runningCount++
		}
	}
	return runningCount
}

func (n *testNetwork) findMaxGeneration() (generation uint32) {
	for _, peer := range n.peers {
		for _, status := range peer.Groups.Statuses() {
			generation = max(generation, status.Config.Generation)
		}
	}
	return generation
}

func TestSupervisorRecoversARingInWhichEveryGroupIsStalled(t *testing.T) {
	n := startNetwork(t, 60, 16, 2, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	for _, peer := range n.peers {
		isNeeded := func(config *ring.Config) bool {
			return config.FindSlot(peer.key.ID()) >= 0 && countRunning(n.listMembers(config)) == config.Majority()
		}
		if len(peer.Groups.Proofs()) > 0 && !slices.ContainsFunc(configs, isNeeded) {
			crashPeers([]*testPeer{peer})
		}
	}
	for _, config := range configs {
		require.Less(t, countRunning(n.listMembers(config)), config.Quorum())
	}
	// A plan needs only a quorum of running members, so it can name crashed candidates. An ordinary epoch replaces those.
	isRecovered := func(stalled *ring.Config) bool {
		return n.hasMembership(func(status group.Status) bool {
			return status.Config.Prefix == stalled.Prefix && status.Config.Generation > 0 && n.areRunningMembersActive(status.Config)
		})
	}
	for deadline := n.Now() + time.Minute; len(configs) > 0; n.RunFor(time.Second) {
		require.Less(t, n.Now(), deadline, "%s is not recovered", configs[0].Ref)
		configs = slices.DeleteFunc(configs, isRecovered)
	}
	n.serveFor(time.Second)
	n.waitUntilHealthy(2 * time.Minute)
	n.serveFor(time.Second)
}

func (n *testNetwork) areRunningMembersActive(config *ring.Config) bool {
	isActive := func(status group.Status) bool { return status.Config.Ref == config.Ref && status.State == "active" }
	return !slices.ContainsFunc(n.listMembers(config), func(peer *testPeer) bool {
		return peer.host.IsRunning() && !slices.ContainsFunc(peer.Groups.Statuses(), isActive)
	})
}

func TestArbiterDoesNotTakePastDeparturesForAPartition(t *testing.T) {
	n := startNetwork(t, 100, 16, 1, disableResizes)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	for leavers := range slices.Chunk(n.listMembers(n.waitUntilHealthy(time.Second)[0]), 4) {
		n.stopPeers(leavers)
		n.waitUntilHealthy(2 * time.Minute)
	}
	crashPeers(n.listMembers(n.waitUntilHealthy(time.Second)[0])[:7])
	require.EqualValues(t, 1, n.waitUntilHealthy(time.Minute)[0].Generation)
	n.serveFor(time.Second)
}

func TestMembersThatRestartAtNewAddressesNeedNoRecovery(t *testing.T) {
	for name, movedCount := range map[string]int{"all but f + 1, without the supervisor": 10, "most, without the supervisor": 12, "all": 16} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 24, 16, 0)
			n.RunFor(time.Minute)
			members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
			if movedCount < len(members) {
				n.supervisorHost.Kill()
			}
			crashPeers(members[:movedCount])
			n.makeAddress = func(index int) netip.AddrPort { return virtual.MakeAddress(1000 + index) }
			n.restartPeers(members[:movedCount])
			n.RunFor(time.Minute)
			if n.requireAllSaved(); movedCount == 12 {
				// Four running members would not have prevented a reopening, so writes wait for the supervisor.
				n.restartSupervisor()
				n.writeWhenWritable(time.Minute)
			}
			n.serveFor(time.Second)
			require.Zero(t, n.findMaxGeneration())
		})
	}
}

func TestSupervisorOnTheSmallerSideOfAPartitionOrdersNoRecovery(t *testing.T) {
	for name, insideCount := range map[string]int{"majority": 9, "half": 8} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 60, 16, 2, disableResizes, func(timing *ring.Timing) { timing.Lease = time.Minute })
			n.RunFor(time.Minute)
			stalled := n.waitUntilHealthy(time.Second)[0]
			members := n.listMembers(stalled)[:insideCount]
			isInside := map[netip.AddrPort]bool{n.supervisorHost.Address(): true}
			for _, peer := range n.peers {
				isInside[peer.host.Address()] = slices.Contains(members, peer) || len(peer.Groups.Proofs()) == 0 && peer.index%2 == 0
			}
			n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
				if isInside[sender.Address()] == isInside[packet.To] {
					n.Deliver(virtual.DefaultDelay, packet)
				}
			})
			hasRequested := false
			n.isCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
				_, isRequest := m.(*message.OrderRequest)
				hasRequested = hasRequested || isRequest && to.ID == supervisorKey.ID() && isInside[peer.host.Address()]
				return false
			}
			n.RunFor(3 * time.Minute)
			require.Equal(t, insideCount > 8, hasRequested, "only a majority requests an order")
			// The supervisor must not rely on that restraint.
			request := n.signRequest(stalled, buildRecovery(stalled))
			request.Reports = buildCertificate(slices.DeleteFunc(n.signAsMembers(stalled, request.Reports.Claim), func(s *ring.Statement) bool {
				return !isInside[stalled.Members[s.Slot].Address]
			}))
			env.Repeat(members[0].host, time.Second, func() { members[0].Transport.Send(n.parameters.Supervisor, request) })
			n.RunFor(3 * time.Minute)
			for _, peer := range members {
				require.Zero(t, peer.Groups.Counters().Recoveries)
			}
			require.Zero(t, n.supervisor.Proofs()[0].Config().Generation)
		})
	}
}

func TestOrderThatNeedsPromisesFromAnOverruledDecisionIsReplaced(t *testing.T) {
	n := startNetwork(t, 10, 7, 0)
	stalled := n.waitUntilHealthy(time.Second)[0]
	first := buildRecovery(stalled)
	n.sendOrder(first)
	n.RunFor(time.Millisecond)
	decided := n.sendDecision(stalled)
	// The members drop the decided configuration once the first recovery is proven.
	require.True(t, n.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(n.listMembers(stalled), func(peer *testPeer) bool { return peer.Groups.FindConfig(first.Config.Ref) == nil })
	}))
	n.sendOrder(buildRecovery(stalled, decided, first.Config))
	require.EqualValues(t, 3, n.waitUntilHealthy(time.Minute)[0].Generation)
	n.serveFor(time.Second)
}

func TestSupervisorWaitsForTheArbiterAndThenExcludesARivalOrder(t *testing.T) {
	n := startNetwork(t, 32, 16, 1, disableResizes)
	stalled := n.waitUntilHealthy(time.Second)[0]
	plan, requester := buildRecovery(stalled), n.listMembers(stalled)[0]
	request := n.signRequest(stalled, plan)
	env.Repeat(requester.host, time.Second, func() { requester.Transport.Send(n.parameters.Supervisor, request) })
	n.RunFor(12 * time.Second)
	require.Zero(t, n.findMaxGeneration())

	var route *ring.Proof
	require.True(t, n.RunUntil(20*time.Second, func() bool {
		route = requester.Router.Find(stalled.Prefix.FirstKey())
		return route.Config().Ref == plan.Config.Ref
	}))
	require.Equal(t, stalled.Quorum(), route.Steps[0].Recovery.Order.Threshold(stalled), "all members answer")
}

// waitUntilActive runs until peers are all active in one recovered configuration, which may have vacant slots, and returns it.
func (n *testNetwork) waitUntilActive(timeout time.Duration, peers []*testPeer) *ring.Config {
	n.t.Helper()
	for deadline := n.Now() + timeout; n.Now() < deadline; n.RunFor(time.Second) {
		activeCounts := map[ring.Ref]int{}
		for _, peer := range peers {
			for _, status := range peer.Groups.Statuses() {
				if status.State != "active" || status.Config.Generation == 0 {
					continue
				}
				if activeCounts[status.Config.Ref]++; activeCounts[status.Config.Ref] == len(peers) {
					return status.Config
				}
			}
		}
	}
	require.FailNow(n.t, "the peers are not all active in a recovered configuration", "after %s", timeout)
	return nil
}

func TestSingleGroupWithoutSparePeersShrinksInItsRecovery(t *testing.T) {
	n := startNetwork(t, 16, 16, 0)
	n.RunFor(time.Minute)
	crashPeers(n.peers[:7])
	recovered := n.waitUntilActive(time.Minute, n.peers[7:])
	require.Equal(t, 10, recovered.Size())
	require.Equal(t, 3, recovered.FaultLimit(), "a recovery from 9 of 16 members tolerates 3 faulty ones")
	n.serveFor(time.Second)
	n.restartPeers(n.peers[:7])
	n.waitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })
	n.requireAllSaved()
}

func TestSupervisorNeedsNoPromisesFromRestoredMembers(t *testing.T) {
	n := startNetwork(t, 32, 16, 1, disableResizes)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members, plan := n.listMembers(stalled), buildRecovery(stalled)
	cooperating, restored, withholding := members[:9], members[9:11], members[11:]
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.Contains(restored, peer) && n.findMaxGeneration() == 0
	}
	crashPeers(restored)
	backUpPeers(restored)()
	n.restartPeers(restored)
	for _, peer := range withholding {
		peer.disk.SyncDelay = time.Hour
	}
	request := n.signRequest(stalled, plan)
	env.Repeat(cooperating[0].host, time.Second, func() { cooperating[0].Transport.Send(n.parameters.Supervisor, request) })
	require.True(t, n.RunUntil(30*time.Second, func() bool {
		return cooperating[0].Router.Find(stalled.Prefix.FirstKey()).Config().Ref == plan.Config.Ref
	}))
}

func TestBareMajorityHealsAlthoughAllNewMembersOfTheOrderedSuccessorCrash(t *testing.T) {
	n := startNetwork(t, 80, 16, 1, disableResizes)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(config)
	// The next list would end the term of a survivor.
	slices.SortStableFunc(members, func(a, b *testPeer) int { return config.FindSlot(b.key.ID()) - config.FindSlot(a.key.ID()) })
	crashPeers(members[:7])
	var request *message.OrderRequest
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		orderRequest, isRequest := m.(*message.OrderRequest)
		if isRequest {
			request = orderRequest
		}
		return isRequest
	}
	n.sendList(config, ring.ResizeNone, n.listSparePeers(n.listHealthyGroups()...))
	require.True(t, n.RunUntil(time.Minute, func() bool { return request != nil }))
	require.Greater(t, request.Config.ListNumber, config.ListNumber)

	crashPeers(slices.DeleteFunc(n.listMembers(request.Config), func(peer *testPeer) bool { return slices.Contains(members, peer) }))
	n.sendOrder(request.Succession)
	n.isWithheld = nil
	// The next candidates are learners of a group that has promised, and must not keep that backoff.
	n.waitUntilHealthy(90 * time.Second)
	n.serveFor(time.Second)
}

func TestMembersThatPromisedToRivalOrdersOfDifferentRanksAgreeOnOnePlan(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(stalled)
	crashPeers(members[6:])
	for index, promisers := range slices.Collect(slices.Chunk(members[:6], 3)) {
		plan := buildRecovery(stalled)
		plan.Config.Epoch += uint64(index)
		for _, peer := range promisers {
			n.client.Transport.Send(peer.Status().Contact, &message.Description{Succession: plan, Order: ring.SignOrder(supervisorKey, plan.Config, 0)})
		}
	}
	n.RunFor(time.Second)
	require.EqualValues(t, 2, n.waitUntilHealthy(time.Minute)[0].Generation)
	n.serveFor(time.Second)
}
