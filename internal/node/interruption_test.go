package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

// interruptions silence peers until the result runs.
var interruptions = map[string]func(n *testNetwork, peers []*testPeer) (resume func()){
	"restart": func(n *testNetwork, peers []*testPeer) func() {
		crashPeers(peers)
		return func() { n.restartPeers(peers) }
	},
	"pause":   func(_ *testNetwork, peers []*testPeer) func() { return stopHosts(peers, (*virtual.Host).Pause) },
	"suspend": func(_ *testNetwork, peers []*testPeer) func() { return stopHosts(peers, (*virtual.Host).Suspend) },
	"isolation": func(n *testNetwork, peers []*testPeer) func() {
		isIsolated := true
		n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
			if !isIsolated || !slices.ContainsFunc(peers, func(peer *testPeer) bool { return peer.host == sender || peer.host.Address() == packet.To }) {
				n.Deliver(virtual.DefaultDelay, packet)
			}
		})
		return func() { isIsolated = false }
	},
}

func stopHosts(peers []*testPeer, stop func(*virtual.Host)) (resume func()) {
	for _, peer := range peers {
		stop(peer.host)
	}
	return func() {
		for _, peer := range peers {
			peer.host.Resume()
		}
	}
}

// reopenWithout silences the only group, which has 7 members, and spareCount further peers. It reopens the range with 7 new ones,
// stops those and the supervisor, and lets the others return, so nobody can tell them.
func (n *testNetwork) reopenWithout(spareCount int, interrupt func(*testNetwork, []*testPeer) func()) (newPeers []*testPeer) {
	n.addPeers(spareCount)
	n.RunFor(20 * time.Minute)
	resume := interrupt(n, slices.Clone(n.peers))
	n.addPeers(7)
	n.RunFor(30 * time.Minute)
	isReopened := false
	n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) {
		require.NoError(n.t, err)
		isReopened = true
	})
	n.RunFor(time.Minute)
	require.True(n.t, isReopened)
	n.supervisorHost.Kill()
	newPeers = n.peers[7+spareCount:]
	crashPeers(newPeers)
	resume()
	return newPeers
}

func TestNewcomersDoNotEndTheWaitOfAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.reopenWithout(6, interruptions["pause"])
	n.RunFor(time.Minute)
	for _, peer := range n.listMembers(n.waitUntilHealthy(time.Minute)[0])[:3] {
		crashPeers([]*testPeer{peer})
		n.client.Router.Add(ring.Countersign(supervisorKey, n.waitUntilHealthy(5 * time.Minute)[0]))
	}
	n.RunFor(5 * time.Minute)
	n.requireAllSaved()
	require.Error(t, n.put(buildName(0)), "the old group has saved a write")
}

func TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite(t *testing.T) {
	for _, start := range []string{"plain", "restarted", "unreachable at first", "reached by one peer", "reached by one peer and restarted", "paused", "suspended"} {
		t.Run(start, func(t *testing.T) { checkSupervisorFromItsKey(t, start) })
	}
}

func checkSupervisorFromItsKey(t *testing.T, start string) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	newPeers := n.reopenWithout(0, interruptions["restart"])
	admitOnly := func(address netip.AddrPort, duration time.Duration) {
		n.supervisorHost.SetReceiver(func(from netip.AddrPort, datagram []byte) {
			if from == address {
				n.supervisor.Receive(from, datagram)
			}
		})
		n.RunFor(duration)
		n.supervisorHost.SetReceiver(n.supervisor.Receive)
	}
	switch n.restoreSupervisorFromKey(); start {
	case "unreachable at first":
		admitOnly(netip.AddrPort{}, n.parameters.Timing.Lease)
	case "reached by one peer":
		admitOnly(n.peers[0].host.Address(), 2*n.parameters.Timing.Lease)
	case "reached by one peer and restarted":
		admitOnly(n.peers[0].host.Address(), 2*n.parameters.Timing.Lease)
		n.restartSupervisor()
	case "restarted":
		n.RunFor(30 * time.Second)
		require.NotEmpty(t, n.supervisor.Proofs())
		n.restartSupervisor()
	case "paused", "suspended":
		n.RunFor(n.parameters.Timing.Lease / 3)
		map[string]func(){"paused": n.supervisorHost.Pause, "suspended": n.supervisorHost.Suspend}[start]()
		n.RunFor(n.parameters.Timing.Lease / 2)
		n.supervisorHost.Resume()
	}
	// A running peer can take a third of a lease to register again.
	for deadline := n.Now() + n.parameters.Timing.Lease/3; n.Now() < deadline; {
		require.Error(t, n.put(buildName(0)), "the old group has saved a write")
	}
	n.restartPeers(newPeers)
	n.writeWhenWritable(5 * time.Minute)
	timeout := time.Minute
	if start == "unreachable at first" {
		// The old members learn of the reopening at their next query, whose interval has reached its maximum.
		timeout = n.parameters.Timing.Lease / 3
	}
	require.NotZero(t, n.waitUntilHealthy(timeout)[0].Era)
	n.requireAllSaved()
}

// The peers that know of the reopening stay down for longer than the supervisor waits.
func TestKnownBugSupervisorFromItsKeyConfirmsAReplacedQuorumAfterHalfALease(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	n.reopenWithout(0, interruptions["restart"])
	n.restoreSupervisorFromKey()
	n.RunFor(2 * n.parameters.Timing.Lease)
	err := n.put(buildName(0))
	knownbug.ExpectFailure(t, "the old group has saved a write", func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") })
}

func TestQuorumThatReturnsAfterAReopeningSavesNoWrite(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
			newPeers := n.reopenWithout(0, interrupt)
			for range 6 {
				require.Error(t, n.put(buildName(0)), "the old group has saved a write")
			}

			n.restartSupervisor()
			n.restartPeers(newPeers)
			n.writeWhenWritable(2 * time.Minute)
			n.requireAllSaved()
			require.NotZero(t, n.waitUntilHealthy(time.Minute)[0].Era)
		})
	}
}

func TestInterruptedGroupServesReadsAndResumesWritesWithTheSupervisor(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, disableResizes)
			n.supervisorHost.Kill()
			resume := interrupt(n, n.peers)
			n.RunFor(5 * time.Minute)
			resume()
			n.RunFor(time.Hour)
			n.requireAllSaved()
			n.restartSupervisor()
			n.RunFor(5 * time.Second)
			n.writeAll()
		})
	}
}

func TestMembersThatAreInterruptedInTurnWriteWithoutTheSupervisor(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, disableResizes)
			n.supervisorHost.Kill()
			// Three members stay, which is the fewest that prevent a reopening.
			for _, first := range []int{0, 3} {
				resume := interrupt(n, n.peers[first:first+4])
				n.RunFor(time.Minute)
				resume()
				n.writeWhenWritable(time.Minute)
				n.RunFor(time.Minute)
			}
			n.requireAllSaved()
		})
	}
}

// Members behind NAT are isolated like this while their few relays are down.
func TestGroupThatWasCutOffForAMinuteWritesWithoutTheSupervisor(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.supervisorHost.Kill()
	resume := interruptions["isolation"](n, n.peers)
	n.RunFor(time.Minute)
	resume()
	n.RunFor(5 * time.Minute)
	n.requireAllSaved()
	err := n.put(buildName(0))
	knownbug.ExpectFailure(t, "timeout with 0 usable votes", func(t require.TestingT) { require.NoError(t, err, "the group refuses writes") })
}

// The group and the client stay connected on their side of the partition.
func TestGroupOnTheOtherSideOfAReopeningSavesNoWrite(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	n.reopenWithout(0, func(n *testNetwork, peers []*testPeer) func() {
		isInside := map[netip.AddrPort]bool{n.makeAddress(1): true}
		for _, peer := range peers {
			isInside[peer.host.Address()] = true
		}
		n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
			if isInside[packet.From] == isInside[packet.To] {
				n.Deliver(virtual.DefaultDelay, packet)
			}
		})
		return func() {}
	})
	err := n.put(buildName(0))
	knownbug.ExpectFailure(t, "the old group has saved a write", func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") })
}
