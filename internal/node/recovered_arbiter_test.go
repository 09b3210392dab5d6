package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// recoverArbiterWithoutReservation lets the supervisor order the first request, with a reservation of three honest members of the
// arbiter and a colluder. It then stops the supervisor, and recovers the arbiter from the other three and that colluder, which it returns.
func (r *rivalRequests) recoverArbiterWithoutReservation() *testPeer {
	members := r.ListMembers(r.arbiter)
	farSide, colluder, nearSide := members[:3], members[3], members[4:]
	image := colluder.Disk.Snapshot()
	cluster.CrashPeers(farSide)
	r.withholdStatements(ring.ClaimPromise)
	r.requestFromSupervisor(r.first)
	require.True(r.T, r.RunUntil(time.Minute, r.hasPromised))
	r.SupervisorHost.Kill()
	cluster.CrashPeers(slices.Concat(r.ListMembers(r.stalled), nearSide, []*testPeer{colluder}))
	colluder.Disk.Restore(image)
	r.IsWithheld, r.IsCallDropped = nil, nil
	r.RestartPeers(members[:4])
	r.AddPeers(3)
	r.RunFor(time.Second)
	plan := cluster.BuildRecovery(r.arbiter)
	plan.Config.Members = cluster.ToMembers(slices.Concat(members[:4], r.Peers[14:]))
	r.SendOrder(plan)
	r.RunFor(30 * time.Second)
	require.Positive(r.T, colluder.Groups.Proofs()[0].Config().Generation)
	return colluder
}

// requestRival sends the second request to the arbiter for a minute, and returns the order in the configuration of member.
func (r *rivalRequests) requestRival(member *testPeer) *ring.Order {
	for range 4 {
		r.SendToRange(r.arbiter.Prefix.FirstKey(), r.second)
		r.RunFor(15 * time.Second)
	}
	return member.Groups.Proofs()[0].Config().Order
}

func TestArbiterThatIsRecoveredWithoutItsReservationOrdersNoRival(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	require.Nil(t, r.requestRival(colluder), "without the supervisor")

	// The colluder would pass on a countersignature, but no reservation.
	r.RestartSupervisor()
	supervisor, bridge := r.SupervisorHost.Address(), colluder.Host.Address()
	r.DropPackets(func(from, to netip.AddrPort) bool {
		return from == supervisor && to != bridge || to == supervisor && from != bridge
	})
	r.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isReservation := m.(*message.ReservationRequest)
		return isReservation
	}
	require.True(t, r.RunUntil(10*time.Minute, func() bool { return r.Supervisor.Proofs()[1].Config().Generation > 0 }))
	r.RunFor(3 * time.Minute)
	require.Nil(t, r.requestRival(colluder), "with a supervisor that reaches only the colluder")

	r.EndPartition()
	require.Equal(t, r.first.Config.Hash(), r.requestRival(colluder).SuccessorHash)
	require.Empty(t, colluder.Groups.Proofs()[0].Steps, "the arbiter lacks its countersignature")
}

// The supervisor sends the current proof of a reopened range to each peer that names an earlier generation.
func TestDismissalRevealsNoWithheldCountersignature(t *testing.T) {
	r := startRivalRequests(t)
	r.arbiter = r.SendDecision(r.arbiter, func(next *ring.Config) { next.Era = 1 })
	r.RunFor(time.Minute)
	colluder := r.recoverArbiterWithoutReservation()
	r.restoreSupervisorFromKey()
	r.RunFor(time.Minute)
	request, options := &message.PuzzleRequest{Known: []ring.Ref{r.arbiter.Ref}}, rpc.CallOptions{Timeout: time.Second}
	colluder.Transport.Call(r.Parameters.Supervisor, request, options, func(_ message.Message, err error) { require.NoError(t, err) })
	r.RunFor(10 * time.Second)
	require.Zero(t, colluder.Groups.Proofs()[0].Base.Generation, "the colluder has the countersignature")
}

func TestRestoredSupervisorLetsNoRecoveredArbiterOrderARival(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	r.restoreSupervisorFromKey()
	r.RunFor(time.Minute)
	require.Nil(t, r.requestRival(colluder), "after the restore")
	r.RestartSupervisor()
	r.RunFor(time.Minute)
	require.Nil(t, r.requestRival(colluder), "after a further restart")
	require.NotEmpty(t, colluder.Groups.Proofs()[0].Steps, "the arbiter has a countersignature")

	// The group returns, and its next configuration takes a list.
	r.RestartPeers(r.ListMembers(r.stalled))
	arbiterMembers := r.ListMembers(colluder.Groups.Proofs()[0].Config())
	isCountersigned := func(proof *ring.Proof) bool {
		return proof.Base.Prefix == r.arbiter.Prefix && proof.Base.Generation > 0
	}
	hasCountersignature := func(peer *testPeer) bool { return slices.ContainsFunc(peer.Groups.Proofs(), isCountersigned) }
	for deadline := r.Now() + time.Hour; !slices.ContainsFunc(arbiterMembers, hasCountersignature); r.RunFor(time.Second) {
		require.Less(t, r.Now(), deadline, "the arbiter lacks its countersignature")
	}
	r.RunFor(time.Minute)
	configs := r.WaitUntilHealthy(5 * time.Minute)
	require.False(t, r.second.CanFollow(configs[1].Order), "the arbiter would order a rival")
	r.ServeFor(time.Second)

	// It still recovers the current configuration by itself.
	r.AddPeers(20)
	r.RunFor(time.Hour)
	r.SupervisorHost.Kill()
	cluster.CrashPeers(r.ListMembers(r.WaitUntilHealthy(5 * time.Minute)[0])[:3])
	r.WaitUntilHealthy(2 * time.Minute)
	r.ServeFor(time.Second)
}

// passEpochs lets the group of colluder pass dozens of epochs. It returns the proof of all, which the other members shorten.
func (r *rivalRequests) passEpochs(colluder *testPeer) *ring.Proof {
	proof := colluder.Groups.Proofs()[0]
	for len(proof.Steps) <= ring.MaxProofSteps*3/4 {
		next := *proof.Config()
		next.Origin, next.Epoch, next.Predecessors = ring.OriginChange, next.Epoch+1, []ring.Hash{proof.Config().Hash()}
		precommits := cluster.BuildCertificate(r.SignAsMembers(proof.Config(), ring.Claim{Kind: ring.ClaimPrecommit, Round: 1, Subject: next.Hash()}))
		succession := ring.Succession{Config: &next, Predecessors: []*ring.Config{proof.Config()}}
		proof = proof.Extend(ring.Step{Config: &next, Certificate: precommits})
		r.SendToRange(next.Prefix.FirstKey(), &message.Description{Succession: succession, Proof: proof})
		r.RunFor(5 * time.Second)
	}
	return proof
}

func (r *rivalRequests) announceProof(member *testPeer, proof *ring.Proof) {
	member.Transport.Call(r.Parameters.Supervisor, &message.Announcement{Proof: proof}, rpc.CallOptions{Timeout: time.Second}, func(message.Message, error) {})
}

func TestRestoredSupervisorWithholdsTheCountersignatureOfANearlyFullProof(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	proof := r.passEpochs(colluder)
	r.restoreSupervisorFromKey()
	r.announceProof(colluder, proof)
	r.RunFor(10 * time.Minute)
	require.Nil(t, r.requestRival(colluder))
}

func TestKnownBugArbiterWithANearlyFullProofOrdersARivalBesideALostRange(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	r.restoreSupervisorFromKey()
	r.RunFor(2 * r.Parameters.Timing.ListInterval)
	require.Nil(t, r.requestRival(colluder), "with a short proof")

	r.SupervisorHost.Suspend()
	proof := r.passEpochs(colluder)
	r.SupervisorHost.Resume()
	r.announceProof(colluder, proof)
	r.RunFor(2 * time.Minute)
	order := r.requestRival(colluder)
	knownbug.ExpectFailure(t, "ordered a rival", func(t require.TestingT) {
		require.False(t, r.first.IsRivalOf(order), "the arbiter has ordered a rival")
	})
}

// The arbiter's proof is invalid without a countersignature of the new key, so the supervisor cannot withhold that.
func TestKnownBugRevocationAfterARestoreLetsARecoveredArbiterOrderARival(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	r.restoreSupervisorFromKey()
	r.RunFor(time.Minute)
	nextKey := identity.NewKey(identity.Seed{5})
	r.Parameters.Supervisor.ID, r.Parameters.PreviousSupervisorKeys = nextKey.ID(), []identity.ID{cluster.SupervisorKey.ID()}
	r.RestartSupervisorWithKey(nextKey)
	r.RunFor(time.Minute)
	require.Nil(t, r.requestRival(colluder), "while the earlier key is valid")

	r.Parameters.PreviousSupervisorKeys = nil
	r.RestartSupervisorWithKey(nextKey)
	r.RunFor(time.Minute)
	r.second.Stalled = ring.Countersign(nextKey, r.stalled)
	order := r.requestRival(colluder)
	knownbug.ExpectFailure(t, "ordered a rival", func(t require.TestingT) {
		require.False(t, r.first.IsRivalOf(order), "the arbiter has ordered a rival")
	})
}

func TestRecoveredGroupKeepsReplacingMembersBesideALostNeighbour(t *testing.T) {
	n := startNetwork(t, 90, 7, 1, cluster.DisableResizes, shortenLeases, func(timing *ring.Timing) { timing.ListInterval = 30 * time.Second })
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	n.RunFor(time.Minute)
	cluster.CrashPeers(n.ListMembers(n.WaitUntilHealthy(time.Minute)[1])[:3])
	configs := n.WaitUntilHealthy(2 * time.Minute)
	cluster.CrashPeers(n.ListMembers(configs[0])[:4])
	n.restoreSupervisorFromKey()
	expectedEpoch := configs[1].Epoch + 5*ring.MaxProofSteps
	for deadline := n.Now() + 4*time.Hour; !n.HasMembership(func(status group.Status) bool { return status.Config.Epoch >= expectedEpoch }); n.RunFor(time.Minute) {
		require.Less(t, n.Now(), deadline, "the group has stopped changing")
	}
}

func TestGroupsThatAreAllRecoveredAfterARestoreServeAndGetCountersignatures(t *testing.T) {
	n := startNetwork(t, 60, 7, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	n.restoreSupervisorFromKey()
	require.True(t, n.RunUntil(10*time.Minute, func() bool { return len(n.Supervisor.Proofs()) == 2 }))
	cluster.CrashPeers(slices.Concat(n.ListMembers(configs[0])[:3], n.ListMembers(configs[1])[:3]))
	n.RunFor(time.Minute)
	for _, config := range configs {
		require.NoError(t, n.recoverRange(config.Prefix, 0))
	}
	configs = n.WaitUntilHealthy(time.Minute)
	n.RunFor(10 * time.Second)
	getProof := func(config *ring.Config) *ring.Proof {
		proofs := n.ListMembers(config)[0].Groups.Proofs()
		return proofs[slices.IndexFunc(proofs, func(proof *ring.Proof) bool { return proof.Config().Ref == config.Ref })]
	}
	for _, config := range configs {
		require.Zero(t, getProof(config).Base.Generation, "%s has a countersignature", config.Ref)
		var route *ring.Proof
		rpc.Call(n.Client.Transport, n.Parameters.Supervisor, &message.RouteRequest{Target: config.Prefix.FirstKey().Prefix(ring.MaxDepth)}, rpc.CallOptions{Timeout: time.Second},
			func(reply *message.RouteReply, err error) {
				require.NoError(t, err)
				route, err = reply.DecodeProof(nil)
				require.NoError(t, err)
			})
		n.RunFor(time.Second)
		require.Equal(t, config.Ref, route.Config().Ref, "the supervisor's route")
	}
	n.ServeFor(time.Second)
	n.RunFor(20 * time.Minute)
	for _, config := range n.WaitUntilHealthy(time.Minute) {
		require.Positive(t, getProof(config).Base.Generation, "%s has no countersignature", config.Ref)
	}
	n.ServeFor(time.Second)
}

// startRecoveredArbiter returns a ring of two groups of seven with spare peers, in which the second has been recovered.
func startRecoveredArbiter(t *testing.T, isSupervisorDown bool) (*testNetwork, []*ring.Config) {
	n := startNetwork(t, 60, 7, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	if isSupervisorDown {
		n.SupervisorHost.Kill()
	}
	cluster.CrashPeers(n.ListMembers(n.WaitUntilHealthy(time.Second)[1])[:3])
	n.WaitUntilHealthy(2 * time.Minute)
	n.RunFor(20 * time.Second)
	configs := n.WaitUntilHealthy(time.Second)
	require.Positive(t, configs[1].Generation)
	return n, configs
}

func TestCountersignedArbiterRecoversItsNeighbourWithoutTheSupervisor(t *testing.T) {
	n, configs := startRecoveredArbiter(t, false)
	n.SupervisorHost.Kill()
	cluster.CrashPeers(n.ListMembers(configs[0])[:3])
	n.WaitUntilHealthy(2 * time.Minute)
	n.ServeFor(time.Second)
}

func TestKnownBugArbiterThatIsRecoveredInASupervisorOutageRecoversNoNeighbour(t *testing.T) {
	n, configs := startRecoveredArbiter(t, true)
	cluster.CrashPeers(n.ListMembers(configs[0])[:3])
	n.RunFor(5 * time.Minute)
	isRecovered := hasRecovered(n.Peers, configs[0])
	knownbug.ExpectFailure(t, "was not recovered", func(t require.TestingT) { require.True(t, isRecovered, "the neighbour was not recovered") })
	n.RestartSupervisor()
	n.WaitUntilHealthy(time.Minute)
	n.ServeFor(time.Second)
}
