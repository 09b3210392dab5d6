package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

// A group of 24 has a quorum of 17, a majority of 13 and a fault limit of 7.

func shortenLeases(timing *ring.Timing) { timing.Lease = time.Minute }

// restartSupervisor starts a new supervisor process on the disk that the previous one has left.
func (n *testNetwork) restartSupervisor() { n.restartSupervisorWithKey(supervisorKey) }

func (n *testNetwork) restartSupervisorWithKey(key *identity.Key) {
	n.supervisorHost.Kill()
	n.supervisorDisk.Crash()
	n.supervisorHost = n.AddHost("supervisor", n.makeAddress(0))
	n.supervisorDisk.SetEnv(n.supervisorHost)
	supervisorStore, err := store.Open(n.supervisorDisk)
	require.NoError(n.t, err)
	n.supervisor, err = coordinator.New(coordinator.Options{Env: n.supervisorHost, Network: n.parameters, Key: key, Store: supervisorStore})
	require.NoError(n.t, err)
	n.supervisorHost.SetReceiver(n.supervisor.Receive)
}

func (n *testNetwork) restoreSupervisorFromKey() {
	n.supervisorHost.Kill()
	n.supervisorDisk.Crash()
	n.supervisorDisk.Restore(store.Snapshot{})
	n.restartSupervisor()
}

// recoverRange runs the operator's command.
func (n *testNetwork) recoverRange(prefix keyspace.Prefix, promiseCount int) (err error) {
	isDone := false
	n.supervisor.Recover(prefix, promiseCount, func(_ ring.Ref, result error) { err, isDone = result, true })
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

// dropPackets discards the packets that isDropped selects, and delivers all others.
func (n *testNetwork) dropPackets(isDropped func(from, to netip.AddrPort) bool) {
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if !isDropped(packet.From, packet.To) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
}

func collectAddresses(peers []*testPeer) map[netip.AddrPort]bool {
	addresses := map[netip.AddrPort]bool{}
	for _, peer := range peers {
		addresses[peer.host.Address()] = true
	}
	return addresses
}

// hasRecovered reports whether a running peer among peers holds a configuration that follows a recovery of stalled.
func hasRecovered(peers []*testPeer, stalled *ring.Config) bool {
	return slices.ContainsFunc(peers, func(peer *testPeer) bool {
		return peer.host.IsRunning() && slices.ContainsFunc(peer.Groups.Statuses(), func(status group.Status) bool {
			return status.Config.Prefix.Overlaps(stalled.Prefix) && status.Config.Generation > stalled.Generation
		})
	})
}

// requireNoRecovery runs for duration, and requires that none of peers takes part in a recovery of stalled.
func (n *testNetwork) requireNoRecovery(duration time.Duration, peers []*testPeer, stalled *ring.Config) {
	n.t.Helper()
	for deadline := n.Now() + duration; n.Now() < deadline; n.RunFor(time.Second) {
		require.False(n.t, hasRecovered(peers, stalled), "%s was recovered at %s", stalled.Ref, n.Now())
	}
}

func TestFewerThanAMajorityIsRecoveredOnlyByTheOperator(t *testing.T) {
	for name, crashCount := range map[string]int{"too few sign": 8, "a signer never promises": 7} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 48, 16, 1, disableResizes)
			n.RunFor(time.Minute)
			stalled := n.waitUntilHealthy(time.Second)[0]
			members := n.listMembers(stalled)
			crashPeers(members[:crashCount])
			n.isWithheld = func(peer *testPeer, m message.Message) bool {
				if peer == members[7] && findStatement(m, ring.ClaimPromise) != nil {
					peer.host.Kill()
				}
				return !peer.host.IsRunning()
			}
			n.requireNoRecovery(20*time.Minute, n.peers, stalled)
			require.Contains(t, n.supervisor.Status().Groups[0].NextStep, "No recovery is automatic from fewer than 9 members")
			require.NoError(t, n.recoverRange(stalled.Prefix, 8))
			require.EqualValues(t, 1, n.waitUntilHealthy(2 * time.Minute)[0].Generation)
			n.serveFor(time.Second)
		})
	}
}

// This is scenarios/adversary/majority_with_colluders.toml with an operator.
func TestOperatorSavesEveryWriteOfAMajorityInWhichFourWithholdTheirSignatures(t *testing.T) {
	n := startNetwork(t, 110, 64, 0, disableResizes)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(stalled)
	// These four answer probes, and sign no plan or promise.
	for _, peer := range members[28:32] {
		peer.disk.SyncDelay = time.Hour
	}
	crashPeers(members[:28])
	n.requireNoRecovery(3*time.Minute, n.peers, stalled)
	require.ErrorContains(t, n.recoverRange(stalled.Prefix, 0), "pass --promises 32")
	require.NoError(t, n.recoverRange(stalled.Prefix, 32))
	n.RunFor(time.Minute)
	n.serveFor(time.Second)
}

func TestSupervisorDoesNotRecoverAMinorityWhoseMajorityTheArbiterHasRecovered(t *testing.T) {
	n := startNetwork(t, 120, 24, 1, disableResizes, func(timing *ring.Timing) { timing.Lease = 4 * time.Minute })
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	stalled, members, spares := configs[0], n.listMembers(configs[0]), n.listSparePeers(configs...)
	smallSide := slices.Concat(members[:11], spares[:len(spares)/3])
	// The leases of the majority end before those of the arbiter, as they can by chance.
	n.isCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isRegistration := m.(*message.Registration)
		return isRegistration && slices.Contains(members[11:], peer)
	}
	n.RunFor(n.parameters.Timing.Lease)
	isSmallSide := collectAddresses(smallSide)
	isSmallSide[n.supervisorHost.Address()] = true
	n.dropPackets(func(from, to netip.AddrPort) bool { return isSmallSide[from] != isSmallSide[to] })
	n.requireNoRecovery(4*time.Minute, smallSide, stalled)
	require.True(t, hasRecovered(members[11:], stalled))
	n.writeAll()
	n.isCallDropped = nil
	n.endPartition()
	n.waitUntilHealthy(2 * time.Minute)
	n.requireAllSaved()
}

func TestSupervisorRestoredFromItsKeyDoesNotRecoverTheRestOfARecoveredGroup(t *testing.T) {
	n := startNetwork(t, 24, 24, 0, shortenLeases)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	minority, majority := n.peers[:11], n.peers[11:]
	crashPeers(minority)
	n.waitUntilHealthy(3 * time.Minute)
	n.writeAll()
	crashPeers(majority)
	n.restoreSupervisorFromKey()
	n.restartPeers(minority)
	n.requireNoRecovery(10*time.Minute, minority, stalled)
	n.restartPeers(majority)
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}

// hasPromised reports whether one of peers has given config up for a recovery.
func hasPromised(peers []*testPeer, config *ring.Config) bool {
	return slices.ContainsFunc(peers, func(peer *testPeer) bool {
		return slices.ContainsFunc(peer.Groups.Statuses(), func(status group.Status) bool { return status.Config.Ref == config.Ref && status.State == "promised" })
	})
}
