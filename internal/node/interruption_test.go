package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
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
			if !isIsolated || !slices.ContainsFunc(peers, func(peer *testPeer) bool { return peer.Host == sender || peer.Host.Address() == packet.To }) {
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

// reopenWithout silences the only group, which has 7 members, and spareCount further peers. It reopens the range with 7 new ones,
// stops those and the supervisor, and lets the others return, so nobody can tell them.
func (n *testNetwork) reopenWithout(spareCount int, interrupt func(*testNetwork, []*testPeer) func()) (newPeers []*testPeer) {
	n.AddPeers(spareCount)
	n.RunFor(20 * time.Minute)
	resume := interrupt(n, slices.Clone(n.Peers))
	n.AddPeers(7)
	n.RunFor(30 * time.Minute)
	isReopened := false
	n.Supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) {
		require.NoError(n.T, err)
		isReopened = true
	})
	n.RunFor(time.Minute)
	require.True(n.T, isReopened)
	n.SupervisorHost.Kill()
	newPeers = n.Peers[7+spareCount:]
	cluster.CrashPeers(newPeers)
	resume()
	return newPeers
}

func TestNewcomersDoNotEndTheWaitOfAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes)
	n.reopenWithout(6, interruptions["pause"])
	n.RunFor(time.Minute)
	for _, peer := range n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[:3] {
		cluster.CrashPeers([]*testPeer{peer})
		n.Client.Router.Add(ring.Countersign(cluster.SupervisorKey, n.WaitUntilHealthy(5 * time.Minute)[0]))
	}
	n.RunFor(5 * time.Minute)
	n.RequireAllSaved()
	require.Error(t, n.Put(cluster.BuildName(0)), "the old group has saved a write")
}

func TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite(t *testing.T) {
	for _, start := range []string{"plain", "restarted", "unreachable at first", "reached by one peer", "reached by one peer and restarted", "paused", "suspended"} {
		t.Run(start, func(t *testing.T) { checkSupervisorFromItsKey(t, start) })
	}
}

func checkSupervisorFromItsKey(t *testing.T, start string) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	newPeers := n.reopenWithout(0, interruptions["restart"])
	admitOnly := func(address netip.AddrPort, duration time.Duration) {
		n.SupervisorHost.SetReceiver(func(from netip.AddrPort, datagram []byte) {
			if from == address {
				n.Supervisor.Receive(from, datagram)
			}
		})
		n.RunFor(duration)
		n.SupervisorHost.SetReceiver(n.Supervisor.Receive)
	}
	switch n.restoreSupervisorFromKey(); start {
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
		require.Error(t, n.Put(cluster.BuildName(0)), "the old group has saved a write")
	}
	n.RestartPeers(newPeers)
	n.writeWhenWritable(5 * time.Minute)
	timeout := time.Minute
	if start == "unreachable at first" {
		// The old members learn of the reopening at their next query, whose interval has reached its maximum.
		timeout = n.Parameters.Timing.Lease / 3
	}
	require.NotZero(t, n.WaitUntilHealthy(timeout)[0].Era)
	n.RequireAllSaved()
}

// The peers that know of the reopening stay down for longer than the supervisor waits.
func TestKnownBugSupervisorFromItsKeyConfirmsAReplacedQuorumAfterHalfALease(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.reopenWithout(0, interruptions["restart"])
	n.restoreSupervisorFromKey()
	n.RunFor(2 * n.Parameters.Timing.Lease)
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "the old group has saved a write", func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") })
}

func TestQuorumThatReturnsAfterAReopeningSavesNoWrite(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
			newPeers := n.reopenWithout(0, interrupt)
			for range 6 {
				require.Error(t, n.Put(cluster.BuildName(0)), "the old group has saved a write")
			}

			n.RestartSupervisor()
			n.RestartPeers(newPeers)
			n.writeWhenWritable(2 * time.Minute)
			n.RequireAllSaved()
			require.NotZero(t, n.WaitUntilHealthy(time.Minute)[0].Era)
		})
	}
}

func TestInterruptedGroupServesReadsAndResumesWritesWithTheSupervisor(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, cluster.DisableResizes)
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
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, cluster.DisableResizes)
			n.SupervisorHost.Kill()
			// Three members stay, which is the fewest that prevent a reopening.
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

// Members behind NAT are isolated like this while their few relays are down.
func TestGroupThatWasCutOffForAMinuteWritesWithoutTheSupervisor(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes)
	n.SupervisorHost.Kill()
	resume := interruptions["isolation"](n, n.Peers)
	n.RunFor(time.Minute)
	resume()
	n.RunFor(5 * time.Minute)
	n.RequireAllSaved()
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "timeout with 0 usable votes", func(t require.TestingT) { require.NoError(t, err, "the group refuses writes") })
}

// The group and the client stay connected on their side of the partition.
func TestGroupOnTheOtherSideOfAReopeningSavesNoWrite(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.reopenWithout(0, func(n *testNetwork, peers []*testPeer) func() {
		isInside := map[netip.AddrPort]bool{n.MakeAddress(1): true}
		for _, peer := range peers {
			isInside[peer.Host.Address()] = true
		}
		n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
			if isInside[packet.From] == isInside[packet.To] {
				n.Deliver(virtual.DefaultDelay, packet)
			}
		})
		return func() {}
	})
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "the old group has saved a write", func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") })
}
