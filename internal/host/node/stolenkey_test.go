package node_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// impersonateAllPeers diverts the datagrams of victim to a thief of its stored key. The secret of
// either end yields the keys of a pair, so the thief has exactly those that include victim. It votes
// that records are absent and writes are saved, and confirms every watch. The result holds the names of
// the messages that it has decrypted.
func (n *testNetwork) impersonateAllPeers(target *testPeer) map[string]bool {
	decrypted, impostors := map[string]bool{}, map[netip.AddrPort]*transport.Endpoint{}
	claimedAddresses := map[*virtual.Host]netip.AddrPort{}
	for _, peer := range n.Peers {
		host, deriver := n.AddHost("thief", n.MakeAddress(20000+peer.Index)), packet.NewKeyDeriver(peer.Key, n.Parameters.ID)
		impostor := transport.New(host, peer.Key, n.Parameters.ID, transport.Options{DeriveKeys: func(id identity.ID) (packet.Keys, error) {
			if id != target.Key.ID() {
				return packet.Keys{}, errors.New("the thief has neither secret")
			}
			return deriver.DeriveKeys(id)
		}})
		impostor.SetHandler(func(request *rpc.Request) {
			decrypted[message.GetType(request.Message).Name] = true
			switch m := request.Message.(type) {
			case *message.Read:
				request.Reply(&message.VoteReply{Vote: message.Vote{Status: message.VoteVersion, Ref: m.Ref, Deadline: m.Deadline}})
			case *message.Write:
				request.Reply(&message.VoteReply{Vote: message.Vote{Status: message.VoteSaved, Ref: m.Ref}})
			case *message.Subscribe:
				request.Reply(&message.SubscribeReply{ServedMask: 1, CurrentMask: 1})
			}
		})
		impostors[peer.Host.Address()], claimedAddresses[host] = impostor, peer.Host.Address()
	}
	n.SetLink(func(sender *virtual.Host, sent virtual.Packet) {
		claimedAddress, isForged := claimedAddresses[sender]
		switch impostor := impostors[sent.To]; {
		case isForged:
			sent.From = claimedAddress
			n.Deliver(virtual.DefaultDelay, sent)
		case sender == target.Host && impostor != nil:
			impostor.Receive(sent.From, sent.Payload)
		case sent.To != target.Host.Address():
			n.Deliver(virtual.DefaultDelay, sent)
		}
	})
	return decrypted
}

func (n *testNetwork) getThroughPeer(peer *testPeer, name string) (result lookup.GetResult) {
	isDone := false
	peer.Client.Get(cluster.DeriveKey(name), lookup.GetOptions{}, func(r lookup.GetResult) { result, isDone = r, true })
	require.True(n.T, n.RunUntil(time.Minute, func() bool { return isDone }))
	return result
}

func TestStolenKeyForgesNoQuorumForItsPeer(t *testing.T) {
	n := startNetwork(t, 10, 7, 0, cluster.DisableRotation)
	target := n.ListSparePeers(n.ListHealthyGroups()...)[0]
	require.Equal(t, n.Saved[cluster.BuildName(0)], string(n.getThroughPeer(target, cluster.BuildName(0)).Record.Value))
	decrypted := n.impersonateAllPeers(target)

	require.ErrorIs(t, n.getThroughPeer(target, cluster.BuildName(1)).Err, lookup.ErrUnavailable, "a read of a saved record")
	var putErr error
	target.Client.Put(cluster.OwnerKey, record.Record{Name: "new"}, lookup.WriteOptions{}, func(_ *record.Record, err error) { putErr = err })
	n.RunFor(time.Minute)
	require.ErrorIs(t, putErr, lookup.ErrUnavailable, "a write that no member has received")
	require.NotContains(t, decrypted, message.GetType(&message.Read{}).Name)
}

func TestStolenKeyKeepsNoWatchOfItsPeerOnAnOldValue(t *testing.T) {
	n := startNetwork(t, 10, 7, 0, cluster.DisableRotation)
	target := n.ListSparePeers(n.ListHealthyGroups()...)[0]
	var latest lookup.GetResult
	target.Client.Watch(cluster.DeriveKey(cluster.BuildName(0)), func(result lookup.GetResult) { latest = result })
	n.RunFor(5 * time.Second)
	require.NoError(t, n.Put(cluster.BuildName(0)))
	n.RunFor(time.Second)
	require.Equal(t, n.Saved[cluster.BuildName(0)], string(latest.Record.Value), "notifications reach the ephemeral key")

	n.impersonateAllPeers(target)
	require.NoError(t, n.Put(cluster.BuildName(0)))
	n.RunFor(2 * time.Minute)
	require.ErrorIs(t, latest.Err, lookup.ErrUnavailable)
}

// A member is its own voter, forwarder and notifier, under its other key.
func TestEveryMemberReadsAndWatchesItsOwnRange(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 16, 0, cluster.DisableRotation)
	latest := map[*testPeer]lookup.GetResult{}
	for _, peer := range n.Peers {
		require.Equal(t, n.Saved[cluster.BuildName(1)], string(n.getThroughPeer(peer, cluster.BuildName(1)).Record.Value))
		peer.Client.Watch(cluster.DeriveKey(cluster.BuildName(0)), func(result lookup.GetResult) { latest[peer] = result })
	}
	n.RunFor(3 * time.Minute)
	require.NoError(t, n.Put(cluster.BuildName(0)))
	n.RunFor(time.Second)
	for _, peer := range n.Peers {
		require.Equal(t, n.Saved[cluster.BuildName(0)], string(latest[peer].Record.Value), "peer %d", peer.Index)
	}
}
