package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/wire"
)

// earlierVoteProbeReply has the encoding of release 770dcd6.
type earlierVoteProbeReply struct{ message.VoteProbeReply }

func (m *earlierVoteProbeReply) Code(c *wire.Codec) {
	c.Flags(&m.CanRead, &m.CanWrite, &m.HasNewerConfig, &m.IsStalled)
	wire.Uint(c, &m.SuspectCount)
	wire.Uint(c, &m.UnixMilliseconds)
}

// startEarlierMembers starts the stopped peers as stubs that answer a VoteProbe like release 770dcd6, and ignore a RestoreRequest like it.
func (n *testNetwork) startEarlierMembers(peers []*testPeer, isVoting bool) {
	for _, peer := range peers {
		host := n.AddHost("earlier", peer.host.Address())
		stub, err := node.New(node.Options{Env: host, Network: n.parameters, Key: peer.key})
		require.NoError(n.t, err)
		mux := new(rpc.Mux)
		rpc.Handle(mux, func(request *rpc.Request, _ *message.VoteProbe) {
			request.Reply(&earlierVoteProbeReply{message.VoteProbeReply{CanRead: isVoting, CanWrite: isVoting}})
		})
		stub.Transport.SetHandler(mux.Dispatch)
		host.SetReceiver(stub.Receive)
	}
}

// Such a member does not vote after a restore, and neither after a restart.
func TestMembersOfAnEarlierReleaseRefuseARestore(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.restoreWholeNetwork()
	upgraded := n.peers[:3]
	n.startEarlierMembers(n.peers[3:], false)
	n.restartPeers(upgraded)
	n.RunFor(time.Minute)
	for _, peer := range upgraded {
		require.True(t, isBackupRefused(peer))
	}
}

func TestUpgradedPeerKeepsItsIdentityInARestoreBesideAnEarlierRelease(t *testing.T) {
	n := startNetwork(t, 4, 4, 0)
	n.restoreWholeNetwork()
	// That release votes once a quorum of accepted members has started.
	n.startEarlierMembers(n.peers[1:], true)
	n.startPeer(n.peers[0])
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
