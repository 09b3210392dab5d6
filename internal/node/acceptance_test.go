package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

// acceptBackups is the operator's command for stopped peers. It takes no time in n.
func (n *testNetwork) acceptBackups(peers []*testPeer) {
	for _, peer := range peers {
		offline := virtual.New(0)
		peer.disk.SetEnv(offline.AddHost("operator", n.makeAddress(0)))
		stopped, err := store.Open(peer.disk)
		require.NoError(n.t, err)
		require.NoError(n.t, group.AcceptBackup(stopped))
		offline.RunFor(2 * time.Second)
		peer.disk.Crash()
	}
}

func isBackupRefused(peer *testPeer) bool { return peer.Groups.Store().IsRestored() }

// restartRefusedPeers does what a service manager does after a daemon has stopped with group.ErrBackupRefused.
func (n *testNetwork) restartRefusedPeers() {
	n.RunFor(20 * time.Second)
	refused := slices.DeleteFunc(slices.Clone(n.peers), func(peer *testPeer) bool { return !peer.host.IsRunning() || !isBackupRefused(peer) })
	crashPeers(refused)
	n.restartPeers(refused)
}

// restoreWholeNetwork leaves all peers stopped, with accepted backups.
func (n *testNetwork) restoreWholeNetwork() {
	n.RunFor(2 * time.Second)
	crashPeers(n.peers)
	backUpPeers(n.peers)()
	n.acceptBackups(n.peers)
}

func TestWholeNetworkIsRestoredOnlyByTheOperator(t *testing.T) {
	n := startNetwork(t, 12, 4, 1, disableResizes)
	n.RunFor(time.Second)
	identities := toMembers(n.peers)
	// Neither a second copy nor the time under new identities loses the old ones or their records.
	for range 2 {
		n.restartFromCopies(n.peers)
		n.RunFor(20 * time.Minute)
		require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
	}
	crashPeers(n.peers)
	n.acceptBackups(n.peers)
	n.restartPeers(n.peers)
	n.waitUntilHealthy(time.Minute)
	n.serveFor(time.Minute)
	require.Equal(t, identities, toMembers(n.peers))
	require.False(t, slices.ContainsFunc(n.peers, isBackupRefused))
}

func TestRestoredNetworkStartsSlowlyAtNewAddresses(t *testing.T) {
	n := startNetwork(t, 10, 7, 0, disableResizes)
	n.restoreWholeNetwork()
	for _, peer := range n.peers {
		peer.index += 100
		n.startPeer(peer)
		n.RunFor(2 * time.Minute)
		// The wait and the confirmations outlast a restart.
		crashPeers([]*testPeer{peer})
		n.startPeer(peer)
	}
	n.waitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 7 })
	n.serveFor(time.Second)
	require.False(t, slices.ContainsFunc(n.peers, isBackupRefused))
}

func TestRefusedHalfOfAGroupResumesOnceTheOtherHalfIsCopiedToo(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(2 * time.Second)
	identities := toMembers(n.peers)
	crashPeers(n.peers)
	backUpPeers(n.peers[:5])()
	n.acceptBackups(n.peers)
	n.restartPeers(n.peers)
	n.restartRefusedPeers()
	require.NotContains(t, identities, toMembers(n.peers)[0])
	require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)

	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	n.waitUntilHealthy(time.Minute)
	require.Equal(t, identities, toMembers(n.peers))
	n.requireAllSaved()
}

// isSignerOf reports whether update has a statement of p. A distributor also forwards those of other members.
func (p *testPeer) isSignerOf(update *message.Update) bool {
	return slices.ContainsFunc(update.Statements, func(statement *ring.Statement) bool {
		return slices.ContainsFunc(p.Groups.Statuses(), func(status group.Status) bool {
			return message.NewTag(status.Config.Hash()) == update.Tag && status.Slot == int(statement.Slot)
		})
	})
}

func TestBackupOfAMinorityIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(n *testNetwork) (restored []*testPeer){
		"running network": func(n *testNetwork) []*testPeer { return n.peers[:3] },
		"originals accepted too": func(n *testNetwork) []*testPeer {
			n.RunFor(2 * time.Second)
			crashPeers(n.peers)
			n.acceptBackups(n.peers)
			n.restartPeers(n.peers)
			return n.peers[:1]
		},
		"second restore of a member": func(n *testNetwork) []*testPeer {
			n.restoreWholeNetwork()
			n.restartPeers(n.peers)
			return n.peers[:1]
		},
		"new peer, after the confirmations have ended": func(n *testNetwork) []*testPeer {
			n.restoreWholeNetwork()
			n.restartPeers(n.peers)
			n.addPeers(1)
			n.RunFor(80 * time.Minute)
			return n.peers[7:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0)
			restored := prepare(n)
			n.waitUntilHealthy(time.Minute)
			n.RunFor(10 * time.Second)
			crashPeers(restored)
			backUpPeers(restored)()
			n.acceptBackups(restored)
			n.isWithheld = func(peer *testPeer, m message.Message) bool {
				update, isUpdate := m.(*message.Update)
				if isUpdate && slices.Contains(restored, peer) {
					require.False(t, peer.isSignerOf(update), "an unconfirmed identity has signed")
				}
				return false
			}
			n.restartPeers(restored)
			n.RunFor(time.Minute)
			previous := toMembers(restored)
			for _, peer := range restored {
				require.True(t, isBackupRefused(peer))
				_, canRead := peer.Groups.SelectMembership(deriveKey(buildName(0)), ring.Ref{})
				require.False(t, canRead)
			}
			n.isWithheld = nil
			n.restartRefusedPeers()
			require.NotContains(t, previous, toMembers(restored)[0])
			n.waitUntilHealthy(20 * time.Minute)
			n.requireAllSaved()
		})
	}
}

func TestLateAcceptanceWaitsUntilTheNewIdentityHasNoSlot(t *testing.T) {
	n := startNetwork(t, 12, 4, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	disjoint := n.listSparePeers(configs[0])
	configs[1] = n.sendDecision(configs[1], func(next *ring.Config) { next.Members = toMembers(disjoint[:4]) })
	n.RunFor(2 * time.Minute)
	restored := n.listMembers(configs[0])[:3]
	n.restartFromCopies(restored)
	n.sendDecision(n.listHealthyGroups()[0], func(next *ring.Config) { next.Members = toMembers(slices.Concat(disjoint[:3], restored[:1])) })
	n.RunFor(time.Minute)
	require.ErrorIs(t, group.AcceptBackup(restored[0].Groups.Store()), group.ErrNewIdentityHasSlots)

	for _, peer := range restored {
		peer.SetClientOnly(true)
	}
	require.True(t, n.RunUntil(30*time.Minute, func() bool { return len(restored[0].Groups.Statuses()) == 0 }))
	n.RunFor(2 * time.Second)
	crashPeers(restored)
	n.acceptBackups(restored)
	n.restartPeers(restored)
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}

// startOverlappingGroups returns a network whose lower group is peers 0 to 3, and whose upper group is upperIndexes.
func startOverlappingGroups(t *testing.T, upperIndexes ...int) (*testNetwork, []*ring.Config) {
	n := startNetwork(t, 8, 4, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	for half, indexes := range [][]int{{0, 1, 2, 3}, upperIndexes} {
		n.sendDecision(configs[half], func(next *ring.Config) {
			next.Members = nil
			for _, index := range indexes {
				next.Members = append(next.Members, toMembers(n.peers)[index])
			}
		})
	}
	n.RunFor(time.Minute)
	return n, n.waitUntilHealthy(time.Second)
}

func TestConfirmationOfOneGroupFormsNoStaleQuorumInAnother(t *testing.T) {
	n, configs := startOverlappingGroups(t, 1, 2, 4, 5)
	n.supervisorHost.Kill()
	restored := n.peers[:3]
	restoreFiles := backUpPeers(restored)
	crashPeers(n.peers[4:5])
	n.writeAll()
	crashPeers(n.peers[:6])
	restoreFiles()
	n.acceptBackups(restored)
	n.restartPeers(slices.Concat(restored, n.peers[4:5]))
	n.RunFor(time.Minute)
	for index := range recordCount {
		if name := buildName(index); configs[1].Prefix.Contains(deriveKey(name)) {
			require.ErrorIs(t, n.get(name).Err, lookup.ErrUnavailable)
		} else {
			require.NoError(t, n.get(name).Err, "the operator has rolled this range back")
		}
	}
}

func TestCopiesOfAnUnavailableGroupTakeNoSlotElsewhere(t *testing.T) {
	n, _ := startOverlappingGroups(t, 2, 4, 5, 6)
	restored := n.peers[:3]
	n.restartFromCopies(restored)
	require.False(t, n.RunUntil(3*time.Hour, func() bool {
		return slices.ContainsFunc(restored, func(peer *testPeer) bool { return len(peer.Groups.Statuses()) > 0 })
	}))
	require.True(t, restored[0].Status().HasUnreplacedIdentity)
	crashPeers(restored)
	n.acceptBackups(restored)
	n.restartPeers(restored)
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}
