package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// tagPlaceholder stands for the tag of the current configuration in a fuzzed message.
var tagPlaceholder = bytes.Repeat([]byte{1}, len(message.Tag{}))

// FuzzHandlers has one member send any message to the supervisor and to all members.
func FuzzHandlers(f *testing.F) {
	slowtest.Skip(f)
	f.Add(message.Encode(&message.Describe{Tag: message.Tag(tagPlaceholder)}))
	f.Add(message.Encode(&message.Update{Tag: message.Tag(tagPlaceholder)}))
	f.Add(message.Encode(&message.Invitation{Tag: message.Tag(tagPlaceholder)}))
	f.Add(message.Encode(&message.Read{NeedsValue: true}))
	f.Add(message.Encode(&message.PuzzleRequest{NeedsSeedPeers: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := message.Decode(data); err != nil {
			return
		}
		n := startNetwork(t, 4, 4, 0)
		config := n.WaitUntilHealthy(time.Second)[0]
		tag := message.NewTag(config.Hash())
		m, err := message.Decode(bytes.ReplaceAll(data, tagPlaceholder, tag[:]))
		if err != nil {
			return
		}
		n.Peers[0].Transport.Send(n.Parameters.Supervisor, m)
		for slot := range config.Members {
			n.Peers[0].Transport.Send(config.Contact(slot), m)
		}
		n.RunFor(10 * time.Second)
		n.RequireAllSaved()
	})
}

// FuzzRestoreState starts a peer and a supervisor after patching one state entry of each. They
// may refuse to start, but must not panic.
func FuzzRestoreState(f *testing.F) {
	slowtest.Skip(f)
	for index := range uint8(4) {
		f.Add(index, uint16(40), []byte{0})
	}
	f.Fuzz(func(t *testing.T, entryIndex uint8, offset uint16, patch []byte) {
		n := startNetwork(t, 4, 4, 0)
		patchEntry := func(s *store.Store) {
			names := s.StateNames("")
			name := names[int(entryIndex)%len(names)]
			value := s.State(name)
			start := int(offset) % len(value)
			s.SetState(name, slices.Concat(value[:start], patch, value[min(len(value), start+len(patch)):]))
		}
		peer := n.Peers[0]
		cluster.CrashPeers(n.Peers[:1])
		peer.Host = n.AddHost("patched peer", peer.Host.Address())
		peer.Disk.SetEnv(peer.Host)
		peerStore, err := store.Open(peer.Disk)
		require.NoError(t, err)
		patchEntry(peerStore)
		key := node.LoadKey(peerStore, peer.Host.Random())
		if started, err := node.New(node.Options{Env: peer.Host, Network: n.Parameters, Key: key, Store: peerStore}); err == nil {
			peer.Host.SetReceiver(started.Receive)
		}

		n.SupervisorHost.Kill()
		host := n.AddHost("patched supervisor", n.SupervisorHost.Address())
		n.SupervisorDisk.SetEnv(host)
		supervisorStore, err := store.Open(n.SupervisorDisk)
		require.NoError(t, err)
		patchEntry(supervisorStore)
		if started, err := coordinator.New(coordinator.Options{Env: host, Network: n.Parameters, Key: cluster.SupervisorKey, Store: supervisorStore}); err == nil {
			host.SetReceiver(started.Receive)
		}
		n.RunFor(10 * time.Second)
	})
}
