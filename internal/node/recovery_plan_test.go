package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// inspectProvenConfigs runs for duration, and passes each configuration that a running peer holds to inspect.
func (n *testNetwork) inspectProvenConfigs(duration time.Duration, inspect func(*ring.Config)) {
	for deadline := n.Now() + duration; n.Now() < deadline; n.RunFor(time.Second) {
		for _, peer := range n.peers {
			for _, status := range peer.Groups.Statuses() {
				if peer.host.IsRunning() {
					inspect(status.Config)
				}
			}
		}
	}
}

func countMembers(config *ring.Config, peers []*testPeer) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(peer *testPeer) bool { return config.FindSlot(peer.key.ID()) < 0 }))
}

func (n *testNetwork) endPartition() { n.dropPackets(func(_, _ netip.AddrPort) bool { return false }) }

func TestBridgedPartitionDoesNotLeaveTheGroupToItsBridges(t *testing.T) {
	n := startNetwork(t, 24, 24, 0)
	n.RunFor(time.Minute)
	isLeft, isRight := collectAddresses(n.peers[:11]), collectAddresses(n.peers[13:])
	n.dropPackets(func(from, to netip.AddrPort) bool { return isLeft[from] && isRight[to] || isRight[from] && isLeft[to] })
	n.inspectProvenConfigs(4*time.Minute, func(config *ring.Config) {
		require.GreaterOrEqual(t, config.Size(), 13, "size of %s", config.Ref)
	})
	n.endPartition()
	n.waitUntilHealthy(2 * time.Minute)
	n.serveFor(time.Second)
}

// The minority can send to everybody, and receives only from itself.
func TestOneWayPartitionLeavesTheRangeToTheMajority(t *testing.T) {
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
			n := startNetwork(t, 24+test.spareCount, 24, 0, disableResizes)
			n.RunFor(time.Minute)
			members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
			majority, minority := members[:13], members[13:]
			isMinority := collectAddresses(minority)
			n.dropPackets(func(from, to netip.AddrPort) bool { return isMinority[to] && !isMinority[from] })
			requireMajorityIsKept := func(config *ring.Config) {
				if config.Origin == ring.OriginRecovery {
					require.Equal(t, len(majority), countMembers(config, majority), "members of the majority in %s", config.Ref)
				}
			}
			majority[0].host.Pause()
			n.inspectProvenConfigs(test.pauseDuration, requireMajorityIsKept)
			majority[0].host.Resume()
			n.inspectProvenConfigs(time.Minute, requireMajorityIsKept)
			require.Positive(t, n.supervisor.Proofs()[0].Config().Generation, "the majority was not recovered within a minute")
			crashPeers(minority)
			n.serveFor(time.Second)
		})
	}
}

// A colluder reaches both sides of an even partition, relays the reports of one side to the other, and
// reports every honest candidate as failed.
func TestRelayedReportsOfAnotherSideSkipNoCandidate(t *testing.T) {
	n := startNetwork(t, 96, 24, 0, disableResizes)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members, spares := n.listMembers(stalled), n.listSparePeers(stalled)
	near, far, colludingCandidates := members[:13], members[13:], spares[:11]
	crashPeers(far)
	// Without this member, no plan has a majority before the reports arrive.
	near[12].host.Pause()
	candidates := slices.Concat(spares[11:], colludingCandidates)
	listNumber := uint64(n.WallTime().UnixMilli())
	n.sendList(stalled, ring.ResizeNone, candidates)
	n.RunFor(2 * time.Minute)

	report := ring.Report{ListNumber: listNumber}
	for index := range 2*stalled.Size() + len(candidates) {
		if !slices.Contains(colludingCandidates, candidates[index%len(candidates)]) {
			report.FailedCandidates = append(report.FailedCandidates, uint16(index))
		}
	}
	for _, reporter := range far {
		slot, signed := stalled.FindSlot(reporter.key.ID()), report
		signed.Address = stalled.Members[slot].Address
		statement := ring.SignStatement(reporter.key, stalled.Hash(), slot, ring.Claim{Kind: ring.ClaimReport, Round: 1 << 40, Subject: signed.Hash()})
		statement.Report = &signed
		for _, peer := range near {
			near[0].Transport.Send(peer.Status().Contact, &message.Update{Tag: message.NewTag(stalled.Hash()), Statements: []*ring.Statement{statement}})
		}
	}
	n.RunFor(2 * time.Minute)
	near[12].host.Resume()
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return hasRecovered(near, stalled) }))
	n.inspectProvenConfigs(time.Second, func(config *ring.Config) {
		require.Zero(t, countMembers(config, colludingCandidates), "the last candidates of the list have slots in %s", config.Ref)
	})
}

func TestRecoveryOfAnArbiterKeepsItsLatestOrder(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	old := n.waitUntilHealthy(time.Second)[0]
	n.isWithheld = func(_ *testPeer, m message.Message) bool { return findStatement(m, ring.ClaimRetire) != nil }
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == ring.ClaimRetire })
	}
	order := &ring.Order{SuccessorHash: ring.Hash{7}}
	decided := n.sendDecision(old, func(next *ring.Config) { next.Order = order })
	n.RunFor(5 * time.Second)
	// This recovery was planned before the decision, and outranks it.
	n.sendOrder(buildRecovery(old))
	recovered := n.waitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Generation > 0 })[0]
	require.Contains(t, recovered.Predecessors, decided.Hash())
	require.Equal(t, order, recovered.Order)
}

func TestRingOfTwoGroupsServesWithFewerPeersThanAQuorum(t *testing.T) {
	for name, batchSize := range map[string]int{"gradual departures": 1, "simultaneous departures": 7} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 16, 16, 1, disableResizes)
			n.RunFor(time.Minute)
			for leavers := range slices.Chunk(n.peers[9:], batchSize) {
				n.stopPeers(leavers)
				n.RunFor(time.Minute)
			}
			require.Len(t, n.waitUntilHealthy(5*time.Minute), 2)
			n.serveFor(time.Second)
			n.restartPeers(n.peers[9:])
			n.waitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size()+configs[1].Size() == 32 })
			n.requireAllSaved()
		})
	}
}

func TestNoRecoveryIsOrderedOntoCandidatesThatHaveNotAnswered(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.addPeers(8)
	candidates := n.peers[14:]
	isCandidate := collectAddresses(candidates)
	n.dropPackets(func(from, to netip.AddrPort) bool { return isCandidate[from] || isCandidate[to] })
	n.sendList(configs[0], ring.ResizeNone, candidates)
	n.RunFor(2 * time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	crashPeers(n.listMembers(stalled)[:3])
	n.requireNoRecovery(15*time.Minute, n.peers, stalled)
	n.endPartition()
	n.waitUntilHealthy(3 * time.Minute)
	n.serveFor(time.Second)
}

// One member of four has crashed unnoticed, and a list ends the term of another in favor of departed candidates.
func TestGroupDecidesNoSuccessorWithoutARunningMajority(t *testing.T) {
	n := startNetwork(t, 8, 4, 0, disableResizes)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	config := n.waitUntilHealthy(time.Second)[0]
	departed := n.listSparePeers(config)
	crashPeers(departed)
	// Without reports, no candidate is skipped and no slot is vacant.
	n.isWithheld = func(_ *testPeer, m message.Message) bool { return findStatement(m, ring.ClaimReport) != nil }
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == ring.ClaimReport })
	}
	crashedSlot := (int(config.RotationCursor) + 1) % config.Size()
	crashPeers(slices.DeleteFunc(n.listMembers(config), func(peer *testPeer) bool { return config.FindSlot(peer.key.ID()) != crashedSlot }))
	n.sendList(config, ring.ResizeNone, departed)
	n.inspectProvenConfigs(3*time.Minute, func(proven *ring.Config) {
		require.GreaterOrEqual(t, countRunning(n.listMembers(proven)), proven.Majority(), "running members of %s", proven.Ref)
	})
	n.isWithheld, n.isCallDropped = nil, nil
	n.RunFor(time.Minute)
	n.serveFor(time.Second)
}

func TestRangeIsRecoveredAfterMoreFailedRecoveriesThanAPlanCanName(t *testing.T) {
	n := startNetwork(t, 48, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members, failedCount := n.listMembers(stalled), 0
	isSurvivor := collectAddresses(members[3:])
	// Candidates answer their invitations, and are cut off whenever they have been given a slot.
	isCutOff := map[netip.AddrPort]bool{}
	n.dropPackets(func(from, to netip.AddrPort) bool { return isCutOff[from] || isCutOff[to] })
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest && int(request.Config.Generation) > failedCount {
			failedCount = int(request.Config.Generation)
			for _, member := range request.Config.Members {
				isCutOff[member.Address] = !isSurvivor[member.Address] && failedCount <= ring.MaxPredecessors+2
			}
		}
		return false
	}
	crashPeers(members[:3])
	require.Greater(t, int(n.waitUntilHealthy(time.Hour)[0].Generation), ring.MaxPredecessors+2)
	n.serveFor(time.Second)
}

// The promises of the smaller side never reach the larger one, although all members answer the supervisor.
func TestSupervisorThatReachesBothSidesOfAPartitionRecoversTheLargerOne(t *testing.T) {
	n := startNetwork(t, 40, 10, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	var smallSide []*testPeer
	for _, peer := range n.peers {
		extended := append(slices.Clone(smallSide), peer)
		if len(peer.Groups.Proofs()) > 0 && countMembers(configs[0], extended) <= 4 && countMembers(configs[1], extended) <= 4 {
			smallSide = extended
		}
	}
	require.Equal(t, 8, countMembers(configs[0], smallSide)+countMembers(configs[1], smallSide))
	isPeer, isSmallSide := collectAddresses(n.peers), collectAddresses(smallSide)
	n.dropPackets(func(from, to netip.AddrPort) bool {
		return isPeer[from] && isPeer[to] && isSmallSide[from] != isSmallSide[to]
	})
	n.RunFor(90 * time.Second)
	require.Positive(t, n.findMaxGeneration())
	n.serveFor(time.Second)
}

func TestGroupsShrinkAlthoughTheirLastListWasLong(t *testing.T) {
	n := startNetwork(t, 21, 10, 1, disableResizes, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Hour })
	n.RunFor(time.Minute)
	for leavers := range slices.Chunk(n.peers[6:], 3) {
		n.stopPeers(leavers)
		n.RunFor(4 * time.Minute)
	}
	require.Len(t, n.waitUntilHealthy(time.Minute), 2)
	n.serveFor(time.Second)
}

func TestMajorityOfMostlyClientOnlyMembersIsRecoveredWithoutSparePeers(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.RunFor(time.Minute)
	crashPeers(n.peers[:3])
	for _, peer := range n.peers[3:6] {
		peer.SetClientOnly(true)
	}
	n.RunFor(time.Minute)
	n.serveFor(2 * time.Minute)
}

func TestClientOnlyMemberThatHasLeftCountsAsFailed(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	for _, peer := range n.peers[2:4] {
		peer.SetClientOnly(true)
	}
	n.RunFor(10 * time.Second)
	n.stopPeers(n.peers[:3])
	n.restartSupervisor()
	n.RunFor(time.Minute)
	n.serveFor(time.Second)
}
