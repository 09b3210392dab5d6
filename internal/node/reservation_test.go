package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
)

// rivalRequests are two requests of one group for different successors, as colluders can have signed in a partition.
type rivalRequests struct {
	*testNetwork
	stalled, arbiter *ring.Config
	first, second    *message.OrderRequest
}

// startRivalRequests returns two disjoint groups of seven, which the supervisor knows.
func startRivalRequests(t *testing.T) *rivalRequests {
	n, configs := startDisjointGroups(t, 1)
	n.RestartSupervisor()
	n.RunFor(30 * time.Second)
	r := &rivalRequests{testNetwork: n, stalled: configs[0], arbiter: configs[1]}
	require.Equal(t, r.arbiter.Ref, n.Supervisor.Proofs()[1].Config().Ref)
	secondPlan := cluster.BuildRecovery(r.stalled)
	secondPlan.Config.RotationCursor++
	r.first, r.second = n.SignRequest(r.stalled, cluster.BuildRecovery(r.stalled)), n.SignRequest(r.stalled, secondPlan)
	return r
}

// requestFromSupervisor repeats request until the result is called.
func (r *rivalRequests) requestFromSupervisor(request *message.OrderRequest) env.Cancel {
	requester := r.ListMembers(r.stalled)[0]
	return env.Repeat(requester.Host, time.Second, func() { requester.Transport.Send(r.Parameters.Supervisor, request) })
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

func (r *rivalRequests) hasPromised() bool {
	return hasPromised(r.ListMembers(r.stalled), r.stalled)
}

func TestSupervisorOrdersNoRivalToAnOrderOfTheArbiter(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"known to the supervisor": true, "decided without its knowledge": false} {
		t.Run(name, func(t *testing.T) {
			r := startRivalRequests(t)
			if !isAnnounced {
				r.withholdStatements(ring.ClaimReady)
			}
			r.SendDecision(r.arbiter, func(next *ring.Config) { next.Order = r.first.BuildOrder() })
			r.RunFor(time.Second)
			r.requestFromSupervisor(r.second)
			require.False(t, r.RunUntil(35*time.Second, r.hasPromised), "the supervisor has ordered a rival")
		})
	}
}

func TestOperatorCannotRecoverAMinorityThatAnOrderOfTheArbiterReplaces(t *testing.T) {
	r := startRivalRequests(t)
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
	require.ErrorIs(t, r.recoverRange(configs[0].Prefix, 3), coordinator.ErrRivalOrder)
	r.requireNoRecovery(time.Minute, r.Peers, configs[0])
}

func TestArbiterDecidesTheOrderOfTheSupervisorAlthoughBothRestart(t *testing.T) {
	r := startRivalRequests(t)
	arbiterMembers := r.ListMembers(r.arbiter)
	cluster.CrashPeers(arbiterMembers[:3])
	// Without a proof of the successor, no route tells the arbiter of it.
	r.withholdStatements(ring.ClaimPromise)
	stopRequests := r.requestFromSupervisor(r.first)
	require.True(t, r.RunUntil(time.Minute, r.hasPromised))
	stopRequests()
	r.SupervisorHost.Kill()
	cluster.CrashPeers(slices.Concat(arbiterMembers[3:], r.ListMembers(r.stalled)))
	r.RestartPeers(arbiterMembers)

	env.Repeat(r.AddHost("requester", r.MakeAddress(9999)), time.Second, func() { r.SendToRange(r.arbiter.Prefix.FirstKey(), r.second) })
	var order *ring.Order
	require.True(t, r.RunUntil(3*time.Minute, func() bool {
		order = arbiterMembers[0].Groups.Proofs()[0].Config().Order
		return order != nil
	}))
	require.Equal(t, r.first.Config.Hash(), order.SuccessorHash)
}

func TestArbiterMemberThatHasVotedForARivalReservesNothing(t *testing.T) {
	r := startRivalRequests(t)
	r.SupervisorHost.Kill()
	r.withholdStatements(ring.ClaimPrevote)
	r.SendToRange(r.arbiter.Prefix.FirstKey(), r.first)
	r.RunFor(10 * time.Second)
	arbiterMembers := r.ListMembers(r.arbiter)
	cluster.CrashPeers(arbiterMembers)
	r.RestartPeers(arbiterMembers)
	countReserved := func(request *message.OrderRequest, serial uint64) (reservedCount int) {
		reservation := &message.ReservationRequest{Tag: message.NewTag(r.arbiter.Hash()), Reservation: ring.SignReservation(cluster.SupervisorKey, &request.RecoveryRequest, serial, false)}
		for slot := range r.arbiter.Members {
			rpc.Call(r.Client.Transport, r.arbiter.Contact(slot), reservation, rpc.CallOptions{Timeout: time.Second}, func(reply *message.ReservationReply, err error) {
				require.NoError(t, err)
				if reply.IsReserved {
					reservedCount++
				}
			})
		}
		r.RunFor(200 * time.Millisecond)
		return reservedCount
	}
	require.Equal(t, r.arbiter.Size(), countReserved(r.first, 2))
	require.Zero(t, countReserved(r.first, 1), "an earlier reservation")
	require.Zero(t, countReserved(r.second, 3), "a rival")
}

func TestRestoredSupervisorRecoversOlderConfigurationsOnlyForTheOperator(t *testing.T) {
	for name, restore := range map[string]func(*testNetwork){
		"from its key": (*testNetwork).restoreSupervisorFromKey,
		"from a copy of its files": func(n *testNetwork) {
			n.SupervisorHost.Kill()
			n.SupervisorDisk.Crash()
			n.SupervisorDisk.RestoreFiles(n.SupervisorDisk.Snapshot())
			n.RestartSupervisor()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 20, 7, 0, cluster.DisableResizes)
			n.RunFor(time.Minute)
			stalled := n.WaitUntilHealthy(time.Second)[0]
			restore(n)
			cluster.CrashPeers(n.ListMembers(stalled)[:3])
			n.requireNoRecovery(8*time.Minute, n.Peers, stalled)
			n.RestartSupervisor()
			n.requireNoRecovery(8*time.Minute, n.Peers, stalled)
			require.Contains(t, n.Supervisor.Status().Groups[0].NextStep, "restored")
			require.NoError(t, n.recoverRange(stalled.Prefix, 0))
			renewed := n.WaitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].ListNumber > stalled.ListNumber })[0]

			cluster.CrashPeers(n.ListMembers(renewed)[:3])
			n.WaitUntilHealthy(time.Minute)
			n.ServeFor(time.Second)
		})
	}
}

func TestRestartedSupervisorOrdersARecoveryBeforeItsRegistryHasRefilled(t *testing.T) {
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

// reserveWithFewMembers reserves the first request with holderCount members. The others never get it, like those of an earlier release.
func (r *rivalRequests) reserveWithFewMembers(holderCount int) {
	r.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isReservation := m.(*message.ReservationRequest)
		return isReservation
	}
	reservation := ring.SignReservation(cluster.SupervisorKey, &r.first.RecoveryRequest, 1, false)
	for slot := range holderCount {
		r.Client.Transport.Send(r.arbiter.Contact(slot), &message.ReservationRequest{Tag: message.NewTag(r.arbiter.Hash()), Reservation: reservation})
	}
}

func TestReservationThatTooFewMembersHoldCausesFewEpochsAndNoStall(t *testing.T) {
	for name, holderCount := range map[string]int{"two of seven": 2, "four of seven": 4} {
		t.Run(name, func(t *testing.T) {
			r := startRivalRequests(t)
			r.SupervisorHost.Kill()
			r.reserveWithFewMembers(holderCount)
			r.RunFor(2 * time.Minute)
			settled := r.WaitUntilHealthy(time.Second)[1]
			r.ServeFor(time.Second)
			r.RunFor(5 * time.Minute)
			require.Equal(t, settled.Ref, r.WaitUntilHealthy(time.Second)[1].Ref)
			require.Zero(t, settled.Generation)
			require.False(t, r.HasMembership(func(status group.Status) bool { return status.Stalled }))
		})
	}
}

func TestArbiterOrdersARecoveryThatFollowsItsUndecidedReservation(t *testing.T) {
	r := startRivalRequests(t)
	r.SupervisorHost.Kill()
	r.reserveWithFewMembers(4)
	r.RunFor(2 * time.Minute)
	later := r.SendDecision(r.stalled)
	r.RunFor(10 * time.Second)
	request := r.SignRequest(later, cluster.BuildRecovery(later))
	r.SendToRange(r.arbiter.Prefix.FirstKey(), request)
	r.RunFor(30 * time.Second)
	require.Equal(t, request.BuildOrder(), r.WaitUntilHealthy(time.Second)[1].Order)
}

func TestAutomaticAttemptDoesNotEndTheOrderOfTheOperator(t *testing.T) {
	n := startNetwork(t, 60, 10, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	var request *message.OrderRequest
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		orderRequest, isRequest := m.(*message.OrderRequest)
		if isRequest && orderRequest.Config.Prefix == configs[0].Prefix {
			request = orderRequest
		}
		return isRequest
	}
	members := n.ListMembers(configs[0])
	cluster.CrashPeers(slices.Concat(members[:4], n.ListMembers(configs[1])[:5]))
	n.RunFor(time.Minute)
	// The operator's poll and its reservation each wait 5 s for the missing members. The probes for this request end during the second.
	members[9].Host.After(4*time.Second, func() { members[9].Transport.Send(n.Parameters.Supervisor, request) })
	require.NoError(t, n.recoverRange(configs[0].Prefix, 0))
}
