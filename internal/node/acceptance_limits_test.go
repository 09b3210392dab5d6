package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// startMixedReleases starts the first upgradedCount peers. The others become stubs that answer a VoteProbe and
// ignore a RestoreRequest, like release 770dcd6.
func (n *testNetwork) startMixedReleases(upgradedCount int, areStubsVoting bool) {
	for index, peer := range n.peers {
		peer.host = n.AddHost("peer", peer.host.Address())
		options := node.Options{Env: peer.host, Network: n.parameters, Key: peer.key}
		var err error
		if index < upgradedCount {
			peer.disk.SetEnv(peer.host)
			options.Store, err = store.Open(peer.disk)
			require.NoError(n.t, err)
		}
		peer.Node, err = node.New(options)
		require.NoError(n.t, err)
		peer.host.SetReceiver(peer.Receive)
		if index >= upgradedCount {
			mux := new(rpc.Mux)
			rpc.Handle(mux, func(request *rpc.Request, _ *message.VoteProbe) {
				request.Reply(&message.VoteProbeReply{CanRead: areStubsVoting, CanWrite: areStubsVoting, IsFromEarlierRelease: true})
			})
			peer.Transport.SetHandler(mux.Dispatch)
		}
	}
}

// A member of that release does not vote after a restore, and neither after a restart.
func TestMembersOfAnEarlierReleaseRefuseARestore(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.restoreWholeNetwork()
	n.startMixedReleases(3, false)
	n.RunFor(time.Minute)
	for _, peer := range n.peers[:3] {
		require.True(t, isBackupRefused(peer))
	}
}

func TestUpgradedPeerKeepsItsIdentityInARestoreBesideAnEarlierRelease(t *testing.T) {
	n := startNetwork(t, 4, 4, 0)
	n.restoreWholeNetwork()
	// That release votes once a quorum of accepted members has started.
	n.startMixedReleases(1, true)
	n.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "the backup is refused", func(t require.TestingT) {
		require.False(t, isBackupRefused(n.peers[0]), "the backup is refused")
	})
}

func TestHalfOfAGroupResumesAfterItsDirectoriesAreCopied(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(2 * time.Second)
	crashPeers(n.peers)
	backUpPeers(n.peers[:5])()
	n.acceptBackups(n.peers)
	n.restartPeers(n.peers)
	n.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "the copies are refused", func(t require.TestingT) {
		require.False(t, slices.ContainsFunc(n.peers, isBackupRefused), "the copies are refused")
	})
}

func TestAcceptanceEndsWithARollback(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableRotation)
	upgraded := n.peers[:1]
	n.RunFor(2 * time.Second)
	crashPeers(upgraded)
	backUpPeers(upgraded)()
	n.acceptBackups(upgraded)

	// Release 770dcd6 deletes each candidate list that fails verification, and keeps the states that it does not know.
	upgraded[0].disk.SetEnv(n.AddHost("earlier", n.makeAddress(10000)))
	stopped, err := store.Open(upgraded[0].disk)
	require.NoError(t, err)
	for _, name := range stopped.StateNames("group/list/") {
		list := new(ring.CandidateList)
		if require.NoError(t, stopped.DecodeState(name, 1, list)); list.Verify(n.parameters) != nil {
			stopped.SetState("group/list/"+list.Prefix.String(), nil)
		}
	}
	stopped.Sync(func() {})
	n.RunFor(time.Second)
	upgraded[0].disk.Crash()

	n.restartPeers(upgraded)
	n.waitUntilHealthy(time.Minute)
	require.False(t, isBackupRefused(upgraded[0]))
}
