package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func (n *testNetwork) getFirstHealth() string { return n.Supervisor.Status().Groups[0].Health }

// startServers returns a closed network whose peers declare no address. The first bootstrapCount are in the network file.
func startServers(t *testing.T, serverCount, bootstrapCount int, isTranslated bool) *testNetwork {
	n := &testNetwork{cluster.New(t, cluster.Options{PeerCount: serverCount, GroupSize: serverCount})}
	for index := range bootstrapCount {
		n.Parameters.Bootstrap = append(n.Parameters.Bootstrap, ring.Contact{Address: n.MakeAddress(2 + index)})
	}
	for range serverCount {
		peer := n.NewPeer()
		peer.IsLocalAddress = func(netip.Addr) bool { return !isTranslated }
		n.Peers = append(n.Peers, peer)
		n.StartPeer(peer)
	}
	n.WaitUntilHealthy(15 * time.Second)
	n.replaceClient()
	n.WriteAll()
	return n
}

func TestClosedNetworkNeedsNoDeclaredAddress(t *testing.T) {
	for name, options := range map[string]struct {
		serverCount, bootstrapCount int
		isTranslated                bool
	}{"one server": {1, 0, false}, "two servers": {2, 0, false}, "behind one-to-one NAT": {4, 0, true}, "one bootstrap peer": {4, 1, false}} {
		t.Run(name, func(t *testing.T) {
			n := startServers(t, options.serverCount, options.bootstrapCount, options.isTranslated)
			cluster.CrashPeers(n.Peers)
			n.RestartPeers(n.Peers)
			n.RunFor(time.Minute)
			n.requireAllSavedThrough()
			if options.serverCount == 4 {
				// That is the only relay, if there is one.
				cluster.CrashPeers(n.Peers[:1])
				n.replaceClient(n.Supervisor.Proofs()...)
				require.Less(t, n.measureRead(n.Client, time.Minute), promisedLatency)
			}
			n.WriteAll()
		})
	}
}

func TestServersOfANewNetworkConfirmEachOther(t *testing.T) {
	n := startServers(t, 12, 3, false)
	require.Equal(t, 12, n.Supervisor.Proofs()[0].Config().Reachable().Count())
}

// moveToNewAddress restarts peer at an address that no process knows.
func (n *testNetwork) moveToNewAddress(peer *testPeer) {
	cluster.CrashPeers([]*testPeer{peer})
	peer.Index = n.NewPeer().Index
	n.StartPeer(peer)
}

func TestContactChangesWithoutAnEpoch(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	proof := n.Supervisor.Proofs()[0]
	n.SupervisorHost.Kill()
	moved := n.Peers[:2]
	for _, peer := range moved {
		n.moveToNewAddress(peer)
	}
	n.RunFor(10 * time.Minute)
	require.Equal(t, proof.Config().Ref, n.WaitUntilHealthy(time.Second)[0].Ref)

	// The quorum now needs both. A new client gets their addresses beside the proof.
	cluster.CrashPeers(n.Peers[2:4])
	n.Parameters.Bootstrap = []ring.Contact{{Address: n.Peers[6].Host.Address()}}
	n.replaceClient()
	require.Less(t, n.measureRead(n.Client, time.Minute), promisedLatency)
	var hinted []netip.AddrPort
	for _, move := range n.Client.Router.FindRoute(keyspace.Key{}).Hints.Moves {
		hinted = append(hinted, move.Address)
	}
	require.ElementsMatch(t, []netip.AddrPort{moved[0].Host.Address(), moved[1].Host.Address()}, hinted)

	// The old route leads to them through their relays.
	n.replaceClient(proof)
	require.NoError(t, n.Put(cluster.BuildName(0)))
}

func TestFalseHintsHideNoMember(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	proof := n.Supervisor.Proofs()[0]
	var hints ring.Hints
	for slot, member := range proof.Config().Members {
		unused := n.MakeAddress(5000 + slot)
		hints.Moves = append(hints.Moves, ring.Move{Slot: uint8(slot), Endpoint: ring.Endpoint{Address: unused}})
		hints.Relays = append(hints.Relays, ring.Member{ID: member.ID, Address: unused})
	}
	n.replaceClient(proof)
	n.Client.Router.SetHints(proof.Config().Ref, hints)
	require.Less(t, n.measureRead(n.Client, time.Minute), 100*time.Millisecond)
}

// All members of a group move behind firewalls at once, while the peers without a slot stay reachable.
func TestGroupServesAfterAllItsAddressesAreWithdrawn(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	// The recording restarts all peers, and those without a slot must have synced their keys by then.
	n.RunFor(30 * time.Second)
	r := startRecording(n)
	members := r.ListMembers(r.Supervisor.Proofs()[0].Config())
	for _, peer := range members {
		cluster.CrashPeers([]*testPeer{peer})
		peer.Index = r.NewPeer().Index
		r.AddPeerHost(peer)
		r.firewalled[peer.Host.Address()] = true
		r.restartPeer(peer)
	}
	r.replaceClient()
	require.Less(t, r.measureRead(r.Client, 5*time.Minute), 30*time.Second)
	r.RequireAllSaved()
	require.False(t, slices.ContainsFunc(members, func(peer *testPeer) bool { return peer.Status().Contact.IsReachable() }))
	require.ElementsMatch(t, members, r.ListMembers(r.Supervisor.Proofs()[0].Config()))
	r.RunFor(time.Minute)
	require.Equal(t, coordinator.HealthOK, r.getFirstHealth())
}

func TestPeerThatRestartsInAnOutageOfItsRelaysClaimsNoAddress(t *testing.T) {
	r := startRecording(startNetwork(t, 12, 4, 0))
	r.firewalled[r.MakeAddress(2+len(r.Peers))] = true
	r.AddPeers(1)
	firewalled := r.Peers[12]
	r.restartPeer(firewalled)
	r.RunFor(time.Minute)
	require.NotEmpty(t, firewalled.Status().Contact.Relays)
	require.Empty(t, firewalled.Groups.Proofs())
	cluster.CrashPeers(r.Peers[:12])
	require.True(t, r.RunUntil(5*time.Minute, func() bool { return len(firewalled.Status().Contact.Relays) == 0 }))
	r.RunFor(time.Second)
	r.restartPeer(firewalled)
	require.False(t, r.RunUntil(20*time.Minute, func() bool { return firewalled.Status().Contact.IsReachable() }))
}

// Two members share a router without hairpinning, and the quorum needs both.
func TestMembersWithoutADirectPathReachEachOther(t *testing.T) {
	for name, isSecondBehindNAT := range map[string]bool{"two port forwards": false, "one port forward": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
			first, second := n.Peers[0], n.Peers[1]
			if isSecondBehindNAT {
				second.IsLocalAddress = func(netip.Addr) bool { return false }
				cluster.CrashPeers(n.Peers[1:2])
				n.StartPeer(second)
				n.RunFor(time.Minute)
				n.SendDecision(n.WaitUntilHealthy(time.Second)[0], func(next *ring.Config) {
					next.Members = slices.Clone(next.Members)
					next.Members[next.FindSlot(second.Key.ID())] = second.Status().Contact.ToMember()
				})
			}
			household := cluster.CollectAddresses(n.Peers[:2])
			n.DropPackets(func(from, to netip.AddrPort) bool { return household[from] && household[to] })
			n.RunFor(2 * time.Minute)
			cluster.CrashPeers(n.Peers[5:])
			for _, peer := range []*testPeer{first, second} {
				n.Client = peer.Node
				require.Less(t, n.measureRead(peer.Node, 10*time.Second), promisedLatency)
				require.NoError(t, n.Put(cluster.BuildName(0)))
			}
		})
	}
}
