package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// interruptions silence peers until the result runs.
var interruptions = map[string]func(n *testNetwork, peers []*testPeer) (resume func()){
	"restart": func(n *testNetwork, peers []*testPeer) func() {
		cluster.CrashPeers(peers)
		return func() { n.RestartPeers(peers) }
	},
	"pause":   func(_ *testNetwork, peers []*testPeer) func() { return stopHosts(peers, (*virtual.Host).Pause) },
	"suspend": func(_ *testNetwork, peers []*testPeer) func() { return stopHosts(peers, (*virtual.Host).Suspend) },
	"isolation": func(n *testNetwork, peers []*testPeer) func() {
		isIsolated := true
		n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
			if !isIsolated || !slices.ContainsFunc(peers, func(peer *testPeer) bool {
				return peer.Host == sender || peer.Host.Address() == packet.To
			}) {
				n.Deliver(virtual.DefaultDelay, packet)
			}
		})
		return func() { isIsolated = false }
	},
}

func stopHosts(peers []*testPeer, stop func(*virtual.Host)) (resume func()) {
	for _, peer := range peers {
		stop(peer.Host)
	}
	return func() {
		for _, peer := range peers {
			peer.Host.Resume()
		}
	}
}

func startResettableGroup(t *testing.T, groupSize int, adjust ...func(*ring.Timing)) *testNetwork {
	return &testNetwork{cluster.Start(t, cluster.Options{
		PeerCount: groupSize, GroupSize: groupSize, RootKey: cluster.RootKey.ID(),
		AdjustTiming: append(adjust, cluster.DisableResizes),
	})}
}

// resetAndStopOthers resets the only range while the peers in gone are silent, and opens it as soon as the fence
// allows. It then stops every process that knows the reset, so that nobody can tell those peers.
func (n *testNetwork) resetAndStopOthers(stopped []*testPeer) (others []*testPeer) {
	return n.resetRangeAndStopOthers(keyspace.Prefix{}, stopped)
}

// resetRangeAndStopOthers is resetAndStopOthers for the range of prefix.
func (n *testNetwork) resetRangeAndStopOthers(prefix keyspace.Prefix, stopped []*testPeer) (others []*testPeer) {
	loader := n.SignReset(nil, prefix, 1)
	loader.Publish()
	deadline := n.Now() + n.Parameters.Timing.GetFenceWait()
	require.Zero(n.T, loader.Seal())
	loader.StartGroup()
	loader.Commit()
	n.RunFor(max(0, deadline-n.Now()))
	loader.Open()
	n.RunFor(2 * time.Second)
	loader.Host.Kill()
	n.SupervisorHost.Kill()
	others = slices.DeleteFunc(slices.Clone(n.Peers), func(peer *testPeer) bool { return slices.Contains(stopped, peer) })
	cluster.CrashPeers(others)
	return others
}

// resetWithout silences the only group, which has 7 members, and spareCount further peers. It resets the range with 7
// new peers, which it stops and returns, and lets the others run again.
func (n *testNetwork) resetWithout(spareCount int, interrupt func(*testNetwork, []*testPeer) func()) []*testPeer {
	n.AddPeers(spareCount)
	n.RunFor(20 * time.Minute)
	stopped := slices.Clone(n.Peers)
	resume := interrupt(n, stopped)
	n.AddPeers(7)
	n.RunFor(30 * time.Minute)
	defer resume()
	return n.resetAndStopOthers(stopped)
}

func (n *testNetwork) requireNoWrite() {
	n.T.Helper()
	require.Error(n.T, n.Put(cluster.BuildName(0)), "the old group has saved a write")
}

// startGroupBesideSpares returns a network that has enough spare peers for a second group, and the members of the
// first.
func startGroupBesideSpares(t *testing.T, groupSize int) (*testNetwork, []*testPeer) {
	n := startResettableGroup(t, groupSize, cluster.DisableRotation)
	n.AddPeers(groupSize)
	n.RunFor(10 * time.Minute)
	n.WriteAll()
	return n, n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
}

func TestQuorumThatReturnsAfterAResetSavesNoWrite(t *testing.T) {
	slowtest.Skip(t)
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startResettableGroup(t, 7, cluster.DisableRotation)
			newPeers := n.resetWithout(0, interrupt)
			for range 6 {
				n.requireNoWrite()
			}

			n.RestartSupervisor()
			n.RestartPeers(newPeers)
			n.writeWhenWritable(2 * time.Minute)
			n.RequireAllSaved()
			require.NotZero(t, n.WaitUntilHealthy(time.Minute)[0].Era)
		})
	}
}

// The members run between two probes of the operator, renew their leases, and fall silent a moment before the reset.
// They return as soon as the range is open.
func TestQuorumThatHasRunJustBeforeAResetSavesNoWriteJustAfterIt(t *testing.T) {
	slowtest.Skip(t)
	for name, interrupt := range interruptions {
		for _, groupSize := range []int{4, 16, 64} {
			t.Run(fmt.Sprint(name, " of ", groupSize), func(t *testing.T) {
				n, members := startGroupBesideSpares(t, groupSize)
				resume := interruptions["pause"](n, members)
				n.RunFor(50 * time.Second)
				resume()
				n.RunFor(time.Second)
				require.NoError(t, n.Put(cluster.BuildName(0)))
				resume = interrupt(n, members)
				n.resetAndStopOthers(members)
				resume()
				n.requireNoWrite()
			})
		}
	}
}

// The survivors of an earlier outage have renewed each other's leases.
func TestSurvivorsThatReturnJustAfterAResetSaveNoWrite(t *testing.T) {
	slowtest.Skip(t)
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n, members := startGroupBesideSpares(t, 16)
			resumeFirstHalf := interruptions["pause"](n, members[:8])
			n.RunFor(3 * time.Minute)
			resumeSecondHalf := interrupt(n, members[8:])
			n.resetAndStopOthers(members)
			resumeFirstHalf()
			resumeSecondHalf()
			n.requireNoWrite()
		})
	}
}

// The members still answer each other's probes, so only the end of their leases stops them. Their calls for a lease get
// no answer, and all that they received before is replayed afterwards.
func TestQuorumThatNoticesNoIsolationSavesNoWriteAfterItsLeasesAndAReplay(t *testing.T) {
	slowtest.Skip(t)
	n, members := startGroupBesideSpares(t, 7)
	isInside, isPartitioned := cluster.CollectAddresses(members), false
	var recorded []virtual.Packet
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if !isPartitioned && isInside[packet.To] {
			packet.Payload = slices.Clone(packet.Payload)
			recorded = append(recorded, packet)
		}
		if !isPartitioned || isInside[packet.From] == isInside[packet.To] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	interruptions["restart"](n, members)()
	n.writeWhenWritable(time.Minute)
	isPartitioned = true
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		_, isLeaseRequest := m.(*message.WriteLeaseRequest)
		return isLeaseRequest && isInside[peer.Host.Address()]
	}
	n.resetAndStopOthers(members)
	n.IsWithheld = nil
	n.EndPartition()
	for range 10 {
		for _, packet := range recorded {
			n.Deliver(0, packet)
		}
		n.requireNoWrite()
	}
	n.RequireAllSaved()
}

// grantingTransport grants every write lease, and claims to hold one itself.
type grantingTransport struct{ rpc.Transport }

func (t grantingTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		if _, isLeaseRequest := request.Message.(*message.WriteLeaseRequest); isLeaseRequest {
			request.Reply(&message.WriteLeaseReply{IsGranted: true})
			request.Reply(&message.WriteLeaseReply{IsGranted: true})
			return
		}
		handler(request)
	})
}

func TestOnlyMoreThanFaultLimitGrantsLiftTheFence(t *testing.T) {
	slowtest.Skip(t)
	for colluderCount, expectedWriterCount := range map[int]int{21: 0, 22: 42} {
		t.Run(fmt.Sprint(colluderCount, " colluders"), func(t *testing.T) {
			n := startResettableGroup(t, ring.MaxGroupSize, cluster.DisableRotation)
			n.SupervisorHost.Kill()
			n.WrapTransport = func(peer *testPeer, transport rpc.Transport) rpc.Transport {
				if peer.Index < colluderCount {
					return grantingTransport{transport}
				}
				return transport
			}
			interruptions["restart"](n, n.Peers)()
			n.RunFor(time.Minute)
			n.RequireAllSaved()
			writers := slices.DeleteFunc(slices.Clone(n.Peers[colluderCount:]), func(peer *testPeer) bool {
				membership, _ := peer.Groups.SelectMembership(keyspace.Key{}, ring.Ref{})
				return !membership.Writable
			})
			require.Len(t, writers, expectedWriterCount)
		})
	}
}

func TestGrantOfASupervisorWithAnUnknownResetLiftsNoFence(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.resetWithout(0, interruptions["restart"])
	n.WrapTransport = func(_ *testPeer, transport rpc.Transport) rpc.Transport { return uninformedTransport{transport} }
	interruptions["restart"](n, n.Peers[:7])()
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isRevision := m.(*message.NetworkRevision)
		return isRevision
	}
	n.RestartSupervisor()
	n.RunFor(time.Minute)
	for _, peer := range n.Peers[:7] {
		membership, isVoting := peer.Groups.SelectMembership(keyspace.Key{}, ring.Ref{})
		require.True(t, isVoting, "the test must keep the reset from the member")
		require.False(t, membership.Writable)
	}
}

// uninformedTransport loses every exchange of the list of resets.
type uninformedTransport struct{ rpc.Transport }

func (t uninformedTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		if _, isRevision := request.Message.(*message.NetworkRevision); !isRevision {
			handler(request)
		}
	})
}

func TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite(t *testing.T) {
	slowtest.Skip(t)
	for _, start := range []string{"plain", "restarted", "unreachable at first", "reached by one peer",
		"reached by one peer and restarted", "paused", "suspended"} {
		t.Run(start, func(t *testing.T) { checkSupervisorFromItsKey(t, start) })
	}
}

func checkSupervisorFromItsKey(t *testing.T, start string) {
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	newPeers := n.resetWithout(0, interruptions["restart"])
	admitOnly := func(address netip.AddrPort, duration time.Duration) {
		n.SupervisorHost.SetReceiver(func(from netip.AddrPort, datagram []byte) {
			if from == address {
				n.Supervisor.Receive(from, datagram)
			}
		})
		n.RunFor(duration)
		n.SupervisorHost.SetReceiver(n.Supervisor.Receive)
	}
	n.RestoreSupervisor(store.Snapshot{})
	switch start {
	case "unreachable at first":
		admitOnly(netip.AddrPort{}, n.Parameters.Timing.Lease)
	case "reached by one peer":
		admitOnly(n.Peers[0].Host.Address(), 2*n.Parameters.Timing.Lease)
	case "reached by one peer and restarted":
		admitOnly(n.Peers[0].Host.Address(), 2*n.Parameters.Timing.Lease)
		n.RestartSupervisor()
	case "restarted":
		n.RunFor(30 * time.Second)
		require.NotEmpty(t, n.Supervisor.Proofs())
		n.RestartSupervisor()
	case "paused", "suspended":
		n.RunFor(n.Parameters.Timing.Lease / 3)
		map[string]func(){"paused": n.SupervisorHost.Pause, "suspended": n.SupervisorHost.Suspend}[start]()
		n.RunFor(n.Parameters.Timing.Lease / 2)
		n.SupervisorHost.Resume()
	}
	// A running peer can take a third of a lease to register again.
	for deadline := n.Now() + n.Parameters.Timing.Lease/3; n.Now() < deadline; {
		n.requireNoWrite()
	}
	n.confirmAfterReturn(newPeers)
	require.NotZero(t, n.WaitUntilHealthy(time.Minute)[0].Era)
	n.RequireAllSaved()
}

// confirmAfterReturn starts the peers that know the reset. A further one could have replaced them too, so the operator
// follows the advice of the status.
func (n *testNetwork) confirmAfterReturn(newPeers []*testPeer) {
	n.RestartPeers(newPeers)
	n.RunFor(n.Parameters.Timing.Lease)
	require.Contains(n.T, n.Supervisor.Status().Groups[0].NextStep, "pollen ring reset '*'")
	n.requireNoWrite()
	n.Reset(newPeers[0].Parameters.Resets, keyspace.Prefix{}, 1)
	n.writeWhenWritable(time.Minute)
}

func TestSupervisorFromItsKeyAndTheNewestFileLetsNoReplacedQuorumWrite(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	newPeers := n.resetWithout(0, interruptions["restart"])
	n.Parameters.Resets = newPeers[0].Parameters.Resets
	n.RestoreSupervisor(store.Snapshot{})
	n.RunFor(2 * n.Parameters.Timing.Lease)
	n.requireNoWrite()
}

// The network file is outdated, and the peers that know the reset stay down for longer than the supervisor waits.
func TestSupervisorFromAnOutdatedFileLetsNoReplacedQuorumWrite(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	newPeers := n.resetWithout(0, interruptions["restart"])
	n.RestoreSupervisor(store.Snapshot{})
	for range 2 {
		n.RunFor(2 * n.Parameters.Timing.Lease)
		n.requireNoWrite()
		n.RestartSupervisor()
	}
	n.confirmAfterReturn(newPeers)
}

// After the confirmation, all members restart together, and so need the supervisor's leases.
func TestRunningGroupOrAResetOfOneRangeConfirmsARestoredSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for name, isRunning := range map[string]bool{"running group": true, "reset": false} {
		t.Run(name, func(t *testing.T) {
			n := &testNetwork{cluster.Start(t, cluster.Options{
				PeerCount: 7, GroupSize: 7, Depth: 1, RootKey: cluster.RootKey.ID(),
				AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation},
			})}
			n.RestoreSupervisor(store.Snapshot{})
			if isRunning {
				// The relearning is not over yet.
				n.RunFor(n.Parameters.Timing.Lease * 2 / 5)
			} else {
				interruptions["restart"](n, n.Peers)()
				n.RunFor(n.Parameters.Timing.Lease)
				n.requireNoWrite()
				n.Reset(nil, keyspace.Prefix{Length: 1}, 0)
				n.RunFor(time.Minute)
			}
			n.RestartSupervisor()
			interruptions["restart"](n, n.Peers)()
			n.writeWhenWritable(n.Parameters.Timing.Lease * 2 / 3)
		})
	}
}

func TestResetOfAllKeysNeedsNoRelearning(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.restartFromCopies(n.Peers)
	n.RestoreSupervisor(store.Snapshot{})
	n.Reset(nil, keyspace.Prefix{}, 1)
	n.writeWhenWritable(10 * time.Second)
}

func TestInterruptedGroupServesReadsAndResumesWritesWithTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startResettableGroup(t, 7)
			n.SupervisorHost.Kill()
			resume := interrupt(n, n.Peers)
			n.RunFor(5 * time.Minute)
			resume()
			n.RunFor(time.Hour)
			n.RequireAllSaved()
			n.RestartSupervisor()
			n.RunFor(5 * time.Second)
			n.WriteAll()
		})
	}
}

func TestMembersThatAreInterruptedInTurnWriteWithoutTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startResettableGroup(t, 7)
			n.SupervisorHost.Kill()
			// Three members stay, which is the fewest that can grant a lease.
			for _, first := range []int{0, 3} {
				resume := interrupt(n, n.Peers[first:first+4])
				n.RunFor(time.Minute)
				resume()
				n.writeWhenWritable(time.Minute)
				n.RunFor(time.Minute)
			}
			n.RequireAllSaved()
		})
	}
}

func TestRegistrationsRenewMostLeases(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 16, cluster.DisableRotation)
	previousCount := n.CountDatagrams("write_lease_request")
	n.RunFor(time.Hour)
	renewalCount := len(n.Peers) * int(time.Hour/n.Parameters.Timing.GetWriteLease())
	require.Less(t, n.CountDatagrams("write_lease_request")-previousCount, 2*renewalCount/3)
	n.WriteAll()
}
