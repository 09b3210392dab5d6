package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// conflictingRequests are two requests of one group for different successors, as colluders can have signed in a partition.
type conflictingRequests struct {
	*testNetwork
	stalled, other *ring.Config
	first, second  *message.OrderRequest
}

// startConflictingRequests returns two disjoint groups of seven, which the supervisor knows. Group 0 names its arbiter, and
// group 1 the supervisor.
func startConflictingRequests(t *testing.T, stalledIndex int) *conflictingRequests {
	n, configs := startDisjointGroups(t, 1)
	n.RestartSupervisor()
	n.RunFor(30 * time.Second)
	r := &conflictingRequests{testNetwork: n, stalled: configs[stalledIndex], other: configs[1-stalledIndex]}
	require.Equal(t, configs[1].Ref, n.Supervisor.Proofs()[1].Config().Ref)
	r.signRequests()
	return r
}

func (r *conflictingRequests) signRequests() {
	secondPlan := cluster.BuildRecovery(r.stalled)
	secondPlan.Config.RotationCursor++
	r.first, r.second = r.SignRequest(r.stalled, cluster.BuildRecovery(r.stalled)), r.SignRequest(r.stalled, secondPlan)
}

// requestOrder repeats request to the supervisor and to the next group for duration. It returns the successors for
// which any of them has replied with an order.
func (r *conflictingRequests) requestOrder(request *message.OrderRequest, duration time.Duration) (ordered []ring.Hash) {
	members := r.ListMembers(r.stalled)
	requester := members[slices.IndexFunc(members, func(peer *testPeer) bool { return peer.Host.IsRunning() })]
	recordReply := func(reply message.Message, _ error) {
		orderReply, isOrderReply := reply.(*message.OrderReply)
		for _, plan := range []*message.OrderRequest{r.first, r.second} {
			isOrdered := isOrderReply && orderReply.Order != nil && orderReply.Order.Verify(r.Parameters, &plan.Succession) == nil
			if isOrdered && !slices.Contains(ordered, plan.Config.Hash()) {
				ordered = append(ordered, plan.Config.Hash())
			}
		}
	}
	stop := env.Repeat(requester.Host, time.Second, func() {
		requester.Transport.Call(r.Parameters.Supervisor, request, rpc.CallOptions{Timeout: time.Second}, recordReply)
		for slot := range r.other.Members {
			requester.Transport.Call(r.other.Contact(slot), request, rpc.CallOptions{Timeout: time.Second}, recordReply)
		}
	})
	defer stop()
	r.RunFor(duration)
	return ordered
}

// withholdStatements keeps every peer from sending and pulling statements of kind, except for a proposal.
func (n *testNetwork) withholdStatements(kind ring.ClaimKind) {
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		return cluster.FindStatement(m, kind) != nil && m.(*message.Update).Proposal == nil
	}
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		pull, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(pull.Inventories, func(i message.Inventory) bool { return i.Kind == kind })
	}
}

// restoreSupervisorFromCopy restarts the supervisor on a copy of the files in snapshot.
func (n *testNetwork) restoreSupervisorFromCopy(snapshot store.Snapshot) {
	n.SupervisorHost.Kill()
	n.SupervisorDisk.Crash()
	n.SupervisorDisk.RestoreFiles(snapshot)
	n.RestartSupervisor()
}

// revokeSupervisorKey restarts the supervisor with a new key, and makes the old one invalid.
func (n *testNetwork) revokeSupervisorKey() {
	key := identity.NewKey(identity.Seed{7, 7})
	n.Parameters.Supervisor.ID = key.ID()
	n.RestartSupervisorWithKey(key)
}

func getOrderer(config *ring.Config) ring.Orderer {
	orderer, _ := config.Orderer()
	return orderer
}

// supervisorLosses make the supervisor forget what it has stored since backup.
var supervisorLosses = map[string]func(n *testNetwork, backup store.Snapshot){
	"from its key": func(n *testNetwork, _ store.Snapshot) { n.restoreSupervisorFromKey() },
	"from a copy":  (*testNetwork).restoreSupervisorFromCopy,
}

func TestOnlyTheNamedPartyOrdersAndGivesNoConflictingOrder(t *testing.T) {
	slowtest.Skip(t)
	for stalledIndex, name := range []string{"arbiter", "supervisor"} {
		t.Run(name, func(t *testing.T) {
			r := startConflictingRequests(t, stalledIndex)
			// The members never learn an order, so both requests stay current.
			r.withholdStatements(ring.ClaimPromise)
			expected := []ring.Hash{r.first.Config.Hash()}
			require.Equal(t, expected, r.requestOrder(r.first, 45*time.Second))
			others := r.ListMembers(r.other)
			cluster.CrashPeers(others)
			r.RestartSupervisor()
			r.RestartPeers(others)
			require.Subset(t, expected, r.requestOrder(r.second, 2*time.Minute))
			require.Equal(t, stalledIndex == 0, others[0].Groups.Proofs()[0].Config().Order != nil)
		})
	}
}

func TestSupervisorOrdersNothingForARangeThatNamesItsArbiter(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 0)
	cluster.CrashPeers(r.ListMembers(r.other)[:3])
	r.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		request, isRequest := m.(*message.OrderRequest)
		return isRequest && request.Config.Prefix == r.other.Prefix
	}
	require.Empty(t, r.requestOrder(r.first, 2*time.Minute))
	require.False(t, hasPromised(r.Peers, r.stalled))
}

func TestMembersRejectAnOrderOfThePartyThatTheyDoNotName(t *testing.T) {
	slowtest.Skip(t)
	for stalledIndex, name := range []string{"supervisor", "arbiter"} {
		t.Run(name, func(t *testing.T) {
			r := startConflictingRequests(t, stalledIndex)
			order := ring.SignOrder(r.SupervisorKey, r.first.Config, 0)
			if name == "arbiter" {
				order = r.ForgeArbiterOrder(r.first.Succession)
			}
			r.SendToRange(r.stalled.Prefix.FirstKey(), &message.Description{Succession: r.first.Succession, Order: order})
			r.requireNoRecovery(10*time.Second, r.Peers, r.stalled)
			r.SendOrder(r.first.Succession)
			r.WaitUntil(10*time.Second, func() bool { return hasRecovered(r.Peers, r.stalled) })
		})
	}
}

func TestSupervisorThatHasLostAnOrderGivesNoConflictingOrder(t *testing.T) {
	slowtest.Skip(t)
	for name, loseState := range supervisorLosses {
		t.Run(name, func(t *testing.T) {
			r := startConflictingRequests(t, 1)
			backup := r.SupervisorDisk.Snapshot()
			r.withholdStatements(ring.ClaimPromise)
			require.NotEmpty(t, r.requestOrder(r.first, 45*time.Second))
			loseState(r.testNetwork, backup)
			require.Empty(t, r.requestOrder(r.second, 8*time.Minute))
			require.ErrorIs(t, r.recoverRange(r.stalled.Prefix, 0), coordinator.ErrNoOrderer)
		})
	}
}

// The original has not seen what its copy has ordered.
func TestSupervisorOnTheDirectoryThatItHasLeftGivesNoConflictingOrder(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 1)
	r.SupervisorHost.Kill()
	original := r.SupervisorDisk.Snapshot()
	r.restoreSupervisorFromCopy(original)
	r.stalled = r.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return getOrderer(configs[1]) != getOrderer(r.stalled) })[1]
	r.signRequests()
	r.withholdStatements(ring.ClaimPromise)
	require.NotEmpty(t, r.requestOrder(r.first, 45*time.Second))

	r.RestoreSupervisor(original)
	require.Empty(t, r.requestOrder(r.second, 8*time.Minute))
}

func TestRestoredSupervisorIsNamedWithinSecondsAndThenRecovers(t *testing.T) {
	slowtest.Skip(t)
	for name, loseState := range supervisorLosses {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 20, 7, 0, cluster.DisableResizes)
			n.RunFor(time.Minute)
			before := n.WaitUntilHealthy(time.Second)[0]
			loseState(n, n.SupervisorDisk.Snapshot())
			n.WaitUntil(5*time.Minute, func() bool { return len(n.Supervisor.Proofs()) > 0 })
			named := n.WaitUntilHealthy(15*time.Second, func(configs []*ring.Config) bool { return getOrderer(configs[0]) != getOrderer(before) })[0]
			require.Equal(t, before.Members, named.Members)
			require.Equal(t, coordinator.StateRefilling, n.Supervisor.Status().State)

			// A restart keeps the name, also while the supervisor relearns the ring.
			n.RunFor(time.Second)
			cluster.CrashPeers(n.ListMembers(named)[:3])
			n.RestartSupervisor()
			require.Positive(t, n.WaitUntilHealthy(time.Minute)[0].Generation)
			n.ServeFor(time.Second)
		})
	}
}

func TestKnownBugGroupThatStallsBeforeItNamesARestoredSupervisorNeedsAReset(t *testing.T) {
	slowtest.Skip(t)
	for name, loseState := range supervisorLosses {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 20, 7, 0, cluster.DisableResizes)
			n.RunFor(time.Minute)
			stalled := n.WaitUntilHealthy(time.Second)[0]
			missing := n.ListMembers(stalled)[:3]
			cluster.CrashPeers(missing)
			loseState(n, n.SupervisorDisk.Snapshot())
			n.requireNoRecovery(8*time.Minute, n.Peers, stalled)
			n.RestartSupervisor()
			n.requireNoRecovery(8*time.Minute, n.Peers, stalled)
			require.Contains(t, n.Supervisor.Status().Groups[0].NextStep, "pollen ring reset '*' --members-gone")
			err := n.recoverRange(stalled.Prefix, 0)
			knownbug.ExpectFailure(t, coordinator.ErrNoOrderer.Error(), func(t require.TestingT) {
				require.NoError(t, err)
			}, func() {
				n.RestartPeers(missing[:1])
				n.WaitUntilHealthy(10 * time.Minute)
				n.ServeFor(time.Second)
			})
		})
	}
}

// The arbiter has ordered a recovery and is then recovered itself, by a bare majority.
func TestRecoveredArbiterGivesNoConflictingOrderWhateverTheSupervisorForgets(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 0)
	r.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isRequest := m.(*message.OrderRequest)
		return isRequest && peer != r.ListMembers(r.stalled)[0] && r.stalled.FindSlot(peer.Key.ID()) >= 0
	}
	expected := []ring.Hash{r.first.Config.Hash()}
	require.Equal(t, expected, r.requestOrder(r.first, 30*time.Second))
	r.AddPeers(10)
	r.RunFor(10 * time.Minute)
	cluster.CrashPeers(r.ListMembers(r.WaitUntilHealthy(time.Minute)[1])[:3])
	r.other = r.WaitUntilHealthy(3*time.Minute, func(configs []*ring.Config) bool { return configs[1].Generation > 0 })[1]

	r.restoreSupervisorFromKey()
	require.Equal(t, expected, r.requestOrder(r.second, 6*time.Minute), "after the restore")
	r.revokeSupervisorKey()
	r.RunFor(time.Minute)
	r.other = r.WaitUntilHealthy(time.Minute)[1]
	r.signRequests()
	require.Equal(t, expected, r.requestOrder(r.second, time.Minute), "after the revocation")
}

func TestOperatorCannotRecoverAMinorityThatAnOrderOfTheArbiterReplaces(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 0)
	r.AddPeers(4)
	r.RunFor(10 * time.Minute)
	configs := r.WaitUntilHealthy(time.Minute)
	r.SendDecision(configs[1], func(next *ring.Config) {
		plan := cluster.BuildRecovery(configs[0])
		next.Order = plan.BuildOrder()
	})
	r.RunFor(10 * time.Second)
	cluster.CrashPeers(r.ListMembers(configs[0])[:4])
	r.RunFor(2 * time.Minute)
	require.ErrorIs(t, r.recoverRange(configs[0].Prefix, 3), coordinator.ErrConflictingOrder)
	r.requireNoRecovery(time.Minute, r.Peers, configs[0])
}

func TestPermitWaitsForTheRepairOfTheArbiter(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 10, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	for index, config := range configs {
		n.crashDownTo(config, 6-index, configs)
	}
	n.RunFor(3 * time.Minute)
	require.Contains(t, n.Supervisor.Status().Groups[0].NextStep, "Range '1*' orders the recovery of this one")
	require.ErrorIs(t, n.recoverRange(configs[0].Prefix, 0), coordinator.ErrArbiterUnavailable)
	require.NoError(t, n.recoverRange(configs[1].Prefix, 5))
	n.WaitUntilHealthy(2 * time.Minute)
	n.ServeFor(time.Second)
}

// crashDownTo crashes members of config that are in no other of configs, until survivorCount members run.
func (n *testNetwork) crashDownTo(config *ring.Config, survivorCount int, configs []*ring.Config) {
	members := n.ListMembers(config)
	for _, peer := range members {
		isShared := slices.ContainsFunc(configs, func(other *ring.Config) bool { return other != config && other.FindSlot(peer.Key.ID()) >= 0 })
		if !isShared && cluster.CountRunning(members) > survivorCount {
			cluster.CrashPeers([]*testPeer{peer})
		}
	}
	require.Equal(n.T, survivorCount, cluster.CountRunning(members), "%s shares too many members", config.Ref)
}

func TestArbiterRejectsAPermitForAnotherPlanOrThreshold(t *testing.T) {
	slowtest.Skip(t)
	r := startConflictingRequests(t, 0)
	r.first.Reports = cluster.BuildCertificate(r.SignAsMembers(r.stalled, r.first.Reports.Claim)[:3])
	altered := ring.SignPermit(r.SupervisorKey, r.first.Config, 0)
	altered.ThresholdOffset = -1
	for name, permit := range map[string]*ring.Permit{
		"none":              nil,
		"another plan":      ring.SignPermit(r.SupervisorKey, r.second.Config, -1),
		"another threshold": altered,
		"another key":       ring.SignPermit(cluster.OwnerKey, r.first.Config, -1),
	} {
		r.first.Permit = permit
		require.Empty(t, r.requestOrder(r.first, 15*time.Second), name)
	}
	r.first.Permit = ring.SignPermit(r.SupervisorKey, r.first.Config, -1)
	require.NotEmpty(t, r.requestOrder(r.first, 15*time.Second))
	require.EqualValues(t, -1, r.WaitUntilHealthy(time.Second)[1].Order.ThresholdOffset)
}

func removeOrderer(config *ring.Config) { config.Extensions = nil }

// An earlier release has stored configurations that name nobody.
func TestGroupsWithoutAnOrdererNameOneWithinSeconds(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 7, 2, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	before := n.WaitUntilHealthy(time.Second)
	for _, config := range before {
		n.SendDecision(config, removeOrderer)
	}
	n.RunFor(15 * time.Second)
	for index, config := range n.WaitUntilHealthy(time.Second) {
		orderer, isNamed := config.Orderer()
		require.Equal(t, index < 3, isNamed, "only the last range needs the supervisor")
		require.True(t, orderer.IsArbiter())
	}
	n.RestartSupervisor()
	n.WaitUntilHealthy(30*time.Second, func(configs []*ring.Config) bool { return getOrderer(configs[3]) == getOrderer(before[3]) })
	n.ServeFor(time.Second)
}

func TestOperatorRecoversGroupsThatStallBeforeTheyNameAnOrderer(t *testing.T) {
	slowtest.Skip(t)
	for name, isChangeDecided := range map[string]bool{"before the change": false, "in the change": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 60, 10, 1, cluster.DisableResizes)
			n.RunFor(time.Minute)
			n.SupervisorHost.Kill()
			named := n.WaitUntilHealthy(time.Second)
			n.withholdStatements(ring.ClaimPrevote)
			unnamed := []*ring.Config{n.SendDecision(named[0], removeOrderer), n.SendDecision(named[1], removeOrderer)}
			n.RunFor(5 * time.Second)
			n.withholdStatements(ring.ClaimRetire)
			for index, config := range unnamed {
				n.crashDownTo(config, 6, unnamed)
				if isChangeDecided {
					n.SendDecision(config, func(next *ring.Config) { next.InheritOrderer(named[index]) })
				}
			}
			n.RestartSupervisor()
			n.RunFor(5 * time.Second)
			n.IsWithheld, n.IsCallDropped = nil, nil
			for _, config := range slices.Backward(unnamed) {
				n.requireNoRecovery(4*time.Minute, n.Peers, config)
				status := n.Supervisor.Status().Groups[slices.Index(unnamed, config)]
				require.Contains(t, status.NextStep, "No recovery is automatic: the group has not named its orderer")
				require.NoError(t, n.recoverRange(config.Prefix, 0))
			}
			n.WaitUntilHealthy(2 * time.Minute)
			n.ServeFor(time.Second)
		})
	}
}

// The last range names its arbiter once it is deeper than ring.MaxSupervisorDepth. The test reverses the roles, and
// uses a small ring.
func TestHandoffFromTheArbiterToTheSupervisorIsRecoveredByBoth(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 10, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	configs := n.WaitUntilHealthy(time.Second)
	old := n.SendDecision(configs[1], func(next *ring.Config) { next.SetOrderer(ring.Orderer{}) })
	n.RunFor(5 * time.Second)
	n.crashDownTo(old, 6, configs[:1])
	n.SendDecision(old, func(next *ring.Config) { next.InheritOrderer(configs[1]) })
	n.requireNoRecovery(3*time.Minute, n.Peers, old)

	n.RestartSupervisor()
	recovered := n.WaitUntilHealthy(time.Minute)
	require.Equal(t, old.Prefix, recovered[0].Order.Successor.Prefix)
	require.Equal(t, getOrderer(configs[1]), getOrderer(recovered[1]))
	n.ServeFor(time.Second)
}

func TestOfferThatTooFewMembersGetCausesFewEpochsAndNoStall(t *testing.T) {
	slowtest.Skip(t)
	for name, holderCount := range map[string]int{"two of seven": 2, "four of seven": 4} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 20, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
			n.RunFor(time.Minute)
			config := n.WaitUntilHealthy(time.Second)[0]
			offer := &message.OrdererOffer{Tag: message.NewTag(config.Hash()), Store: ring.StoreID{1}}
			n.SendToRange(config.Prefix.FirstKey(), offer)
			n.RunFor(time.Minute)
			require.Equal(t, config.Ref, n.WaitUntilHealthy(time.Second)[0].Ref, "a client has changed the orderer")

			for slot := range holderCount {
				n.Supervisor.Transport.Send(config.Contact(slot), offer)
			}
			n.RunFor(2 * time.Minute)
			stable := n.WaitUntilHealthy(time.Second)[0]
			n.ServeFor(time.Second)
			n.RunFor(5 * time.Minute)
			require.Equal(t, stable.Ref, n.WaitUntilHealthy(time.Second)[0].Ref)
			require.Zero(t, stable.Generation)
			require.False(t, n.HasMembership(func(status group.Status) bool { return status.Stalled }))
		})
	}
}

func TestRecoveredArbiterRecoversItsNeighbourWithoutTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 100, 7, 2, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	for _, index := range []int{2, 1, 0} {
		configs := n.WaitUntilHealthy(time.Second)
		n.crashDownTo(configs[index], 4, configs)
		n.RunFor(20 * time.Second)
		require.Positive(t, n.WaitUntilHealthy(2 * time.Minute)[index].Generation)
	}
	n.ServeFor(time.Second)
}

func TestKnownBugLastRangeOfASmallRingWaitsForTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 60, 7, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	configs := n.WaitUntilHealthy(time.Second)
	n.crashDownTo(configs[1], 4, configs)
	n.RunFor(5 * time.Minute)
	isRecovered := hasRecovered(n.Peers, configs[1])
	knownbug.ExpectFailure(t, "was not recovered", func(t require.TestingT) {
		require.True(t, isRecovered, "the range was not recovered")
	}, func() {
		n.RestartSupervisor()
		n.WaitUntilHealthy(time.Minute)
		n.ServeFor(time.Second)
	})
}
