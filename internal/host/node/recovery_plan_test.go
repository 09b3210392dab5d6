package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// inspectProvenConfigs runs for duration, and passes each configuration that a running peer holds to inspect.
func (n *testNetwork) inspectProvenConfigs(duration time.Duration, inspect func(*ring.Config)) {
	for deadline := n.Now() + duration; n.Now() < deadline; n.RunFor(time.Second) {
		for _, peer := range n.Peers {
			for _, status := range peer.Groups.Statuses() {
				if peer.Host.IsRunning() {
					inspect(status.Config)
				}
			}
		}
	}
}

func TestBridgedPartitionDoesNotLeaveTheGroupToItsBridges(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 24, 24, 0)
	n.RunFor(time.Minute)
	isLeft, isRight := cluster.CollectAddresses(n.Peers[:11]), cluster.CollectAddresses(n.Peers[13:])
	n.DropPackets(func(from, to netip.AddrPort) bool { return isLeft[from] && isRight[to] || isRight[from] && isLeft[to] })
	n.inspectProvenConfigs(4*time.Minute, func(config *ring.Config) {
		require.GreaterOrEqual(t, config.Size(), 13, "size of %s", config.Ref)
	})
	n.EndPartition()
	n.WaitUntilHealthy(2 * time.Minute)
	n.ServeFor(time.Second)
}

// The minority can send to everybody, and receives only from itself.
func TestOneWayPartitionLeavesTheRangeToTheMajority(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		spareCount    int
		pauseDuration time.Duration
	}{
		"one spare peer":                    {1, 0},
		"one spare peer and a late plan":    {1, 200 * time.Second},
		"many spare peers and a late plan":  {24, 200 * time.Second},
		"without spare peers, a later plan": {0, 12 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 24+test.spareCount, 24, 0, cluster.DisableResizes)
			n.RunFor(time.Minute)
			members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
			majority, minority := members[:13], members[13:]
			isMinority := cluster.CollectAddresses(minority)
			n.DropPackets(func(from, to netip.AddrPort) bool { return isMinority[to] && !isMinority[from] })
			requireMajorityIsKept := func(config *ring.Config) {
				if config.Origin == ring.OriginRecovery {
					require.Equal(t, len(majority), cluster.CountMembers(config, majority), "members of the majority in %s", config.Ref)
				}
			}
			majority[0].Host.Pause()
			n.inspectProvenConfigs(test.pauseDuration, requireMajorityIsKept)
			majority[0].Host.Resume()
			n.inspectProvenConfigs(time.Minute, requireMajorityIsKept)
			require.Positive(t, n.Supervisor.Proofs()[0].Config().Generation, "the majority was not recovered within a minute")
			cluster.CrashPeers(minority)
			n.ServeFor(time.Second)
		})
	}
}

// A colluder reaches both sides of an even partition, relays the reports of one side to the other, and
// reports every honest candidate as failed.
func TestRelayedReportsOfAnotherSideSkipNoCandidate(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 96, 24, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(stalled), n.ListSparePeers(stalled)
	near, far, colludingCandidates := members[:13], members[13:], spares[:11]
	cluster.CrashPeers(far)
	// Without this member, no plan has a majority before the reports arrive.
	near[12].Host.Pause()
	candidates := slices.Concat(spares[11:], colludingCandidates)
	listNumber := uint64(n.WallTime().UnixMilli())
	n.SendList(stalled, ring.ResizeNone, candidates)
	n.RunFor(2 * time.Minute)

	report := ring.Report{ListNumber: listNumber}
	for index := range 2*stalled.Size() + len(candidates) {
		if !slices.Contains(colludingCandidates, candidates[index%len(candidates)]) {
			report.FailedCandidates = append(report.FailedCandidates, uint16(index))
		}
	}
	for _, reporter := range far {
		slot, signed := stalled.FindSlot(reporter.Key.ID()), report
		signed.Endpoint.Address = stalled.Members[slot].Address
		statement := ring.SignStatement(reporter.Key, stalled.Hash(), slot, ring.Claim{Kind: ring.ClaimReport, Round: 1 << 40, Subject: signed.Hash()})
		statement.Report = &signed
		for _, peer := range near {
			near[0].Transport.Send(peer.Status().Contact, &message.Update{Tag: message.NewTag(stalled.Hash()), Statements: []*ring.Statement{statement}})
		}
	}
	n.RunFor(2 * time.Minute)
	near[12].Host.Resume()
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return hasRecovered(near, stalled) }))
	n.inspectProvenConfigs(time.Second, func(config *ring.Config) {
		require.Zero(t, cluster.CountMembers(config, colludingCandidates), "the last candidates of the list have slots in %s", config.Ref)
	})
}

func TestRecoveryOfAnArbiterKeepsItsLatestOrder(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	old := n.WaitUntilHealthy(time.Second)[0]
	n.IsWithheld = func(_ *testPeer, m message.Message) bool { return cluster.FindStatement(m, ring.ClaimRetire) != nil }
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == ring.ClaimRetire })
	}
	order := &ring.Order{SuccessorHash: ring.Hash{7}}
	decided := n.SendDecision(old, func(next *ring.Config) { next.Order = order })
	n.RunFor(5 * time.Second)
	// This recovery was planned before the decision, and outranks it.
	n.SendOrder(cluster.BuildRecovery(old))
	recovered := n.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Generation > 0 })[0]
	require.Contains(t, recovered.Predecessors, decided.Hash())
	require.Equal(t, order, recovered.Order)
}

func TestRingOfTwoGroupsServesWithFewerPeersThanAQuorum(t *testing.T) {
	slowtest.Skip(t)
	for name, batchSize := range map[string]int{"gradual departures": 1, "simultaneous departures": 7} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 16, 16, 1, cluster.DisableResizes)
			n.RunFor(time.Minute)
			for leavers := range slices.Chunk(n.Peers[9:], batchSize) {
				n.StopPeers(leavers)
				n.RunFor(time.Minute)
			}
			require.Len(t, n.WaitUntilHealthy(5*time.Minute), 2)
			n.ServeFor(time.Second)
			n.RestartPeers(n.Peers[9:])
			n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size()+configs[1].Size() == 32 })
			n.RequireAllSaved()
		})
	}
}

func TestNoRecoveryIsOrderedOntoCandidatesThatHaveNotAnswered(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	n.AddPeers(8)
	candidates := n.Peers[14:]
	isCandidate := cluster.CollectAddresses(candidates)
	n.DropPackets(func(from, to netip.AddrPort) bool { return isCandidate[from] || isCandidate[to] })
	n.SendList(configs[0], ring.ResizeNone, candidates)
	n.RunFor(2 * time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	cluster.CrashPeers(n.ListMembers(stalled)[:3])
	n.requireNoRecovery(15*time.Minute, n.Peers, stalled)
	n.EndPartition()
	n.WaitUntilHealthy(3 * time.Minute)
	n.ServeFor(time.Second)
}

// One member of four has crashed unnoticed, and a list ends the term of another in favor of departed candidates.
func TestGroupDecidesNoSuccessorWithoutARunningMajority(t *testing.T) {
	n := startNetwork(t, 8, 4, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	config := n.WaitUntilHealthy(time.Second)[0]
	departed := n.ListSparePeers(config)
	cluster.CrashPeers(departed)
	// Without reports, no candidate is skipped and no slot is vacant.
	n.IsWithheld = func(_ *testPeer, m message.Message) bool { return cluster.FindStatement(m, ring.ClaimReport) != nil }
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == ring.ClaimReport })
	}
	crashedSlot := (int(config.RotationCursor) + 1) % config.Size()
	cluster.CrashPeers(slices.DeleteFunc(n.ListMembers(config), func(peer *testPeer) bool { return config.FindSlot(peer.Key.ID()) != crashedSlot }))
	n.SendList(config, ring.ResizeNone, departed)
	n.inspectProvenConfigs(3*time.Minute, func(proven *ring.Config) {
		require.GreaterOrEqual(t, cluster.CountRunning(n.ListMembers(proven)), proven.Majority(), "running members of %s", proven.Ref)
	})
	n.IsWithheld, n.IsCallDropped = nil, nil
	n.RunFor(time.Minute)
	n.ServeFor(time.Second)
}

func TestRangeIsRecoveredAfterMoreFailedRecoveriesThanAPlanCanName(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 48, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members, failedCount := n.ListMembers(stalled), 0
	isSurvivor := cluster.CollectAddresses(members[3:])
	// Candidates answer their invitations, and are cut off whenever they have been given a slot.
	isCutOff := map[netip.AddrPort]bool{}
	n.DropPackets(func(from, to netip.AddrPort) bool { return isCutOff[from] || isCutOff[to] })
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest && int(request.Config.Generation) > failedCount {
			failedCount = int(request.Config.Generation)
			for _, member := range request.Config.Members {
				isCutOff[member.Address] = !isSurvivor[member.Address] && failedCount <= ring.MaxPredecessors+2
			}
		}
		return false
	}
	cluster.CrashPeers(members[:3])
	require.Greater(t, int(n.WaitUntilHealthy(time.Hour)[0].Generation), ring.MaxPredecessors+2)
	n.ServeFor(time.Second)
}

// The promises of the smaller side never reach the larger one, although all members answer the supervisor.
func TestSupervisorThatReachesBothSidesOfAPartitionRecoversTheLargerOne(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 40, 10, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	var smallSide []*testPeer
	for _, peer := range n.Peers {
		extended := append(slices.Clone(smallSide), peer)
		if len(peer.Groups.Proofs()) > 0 && cluster.CountMembers(configs[0], extended) <= 4 && cluster.CountMembers(configs[1], extended) <= 4 {
			smallSide = extended
		}
	}
	require.Equal(t, 8, cluster.CountMembers(configs[0], smallSide)+cluster.CountMembers(configs[1], smallSide))
	isPeer, isSmallSide := cluster.CollectAddresses(n.Peers), cluster.CollectAddresses(smallSide)
	n.DropPackets(func(from, to netip.AddrPort) bool {
		return isPeer[from] && isPeer[to] && isSmallSide[from] != isSmallSide[to]
	})
	n.RunFor(90 * time.Second)
	require.Positive(t, n.FindMaxGeneration())
	n.ServeFor(time.Second)
}

func TestGroupsShrinkAlthoughTheirLastListWasLong(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 21, 10, 1, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Hour })
	n.RunFor(time.Minute)
	for leavers := range slices.Chunk(n.Peers[6:], 3) {
		n.StopPeers(leavers)
		n.RunFor(4 * time.Minute)
	}
	require.Len(t, n.WaitUntilHealthy(time.Minute), 2)
	n.ServeFor(time.Second)
}

func TestMajorityOfMostlyClientOnlyMembersIsRecoveredWithoutSparePeers(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 7, 7, 0)
	n.RunFor(time.Minute)
	cluster.CrashPeers(n.Peers[:3])
	for _, peer := range n.Peers[3:6] {
		peer.SetClientOnly(true)
	}
	n.RunFor(time.Minute)
	n.ServeFor(2 * time.Minute)
}

func TestClientOnlyMemberThatHasLeftCountsAsFailed(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	for _, peer := range n.Peers[2:4] {
		peer.SetClientOnly(true)
	}
	n.RunFor(10 * time.Second)
	n.StopPeers(n.Peers[:3])
	n.RestartSupervisor()
	n.RunFor(time.Minute)
	n.ServeFor(time.Second)
}
