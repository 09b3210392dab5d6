package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableRotation)
	n.peers[0].host.SetClockOffset(-clockError)
	n.putExpiring("presence", 24*time.Hour)
	n.RunFor(n.parameters.Timing.ListInterval / 4)
	n.runPausedPut()
	n.requireErased("presence", false)
}

func TestJustStartedMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableRotation)
	n.putExpiring("presence", 24*time.Hour)
	crashPeers(n.peers[:1])
	n.restartPeers(n.peers[:1])
	n.peers[0].host.SetClockOffset(-clockError)
	n.RunFor(5 * time.Second)
	n.runPausedPut()
	n.requireErased("presence", false)
}

// The writer and a member run on one virtual machine.
func TestMemberThatIsPausedWithTheWriterRefusesItsExpiredValue(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableRotation)
	n.putExpiring("presence", 24*time.Hour)
	n.runPausedPut(n.peers[0])
	knownbug.ExpectFailure(t, "the expired value has replaced the live one", func(t require.TestingT) {
		require.False(t, n.get("presence").Expired, "the expired value has replaced the live one")
	})
}

// runPausedPut pauses a put of "presence" just before its send, and pausedPeers with it, for twice its lifetime.
func (n *testNetwork) runPausedPut(pausedPeers ...*testPeer) {
	t := n.t
	host := n.AddHost("writer", n.makeAddress(1000))
	writer, err := node.New(node.Options{Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{5}), Routes: n.client.Router.Routes()})
	require.NoError(t, err)
	host.SetReceiver(writer.Receive)
	log := new(heldSequenceLog)
	writer.Client.UseSequenceLog(log, nil)
	writer.Client.Put(ownerKey, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: 15 * time.Second}, func(_ *record.Record, putErr error) { err = putErr })
	require.True(t, n.RunUntil(time.Second, func() bool { return log.onDurable != nil }))
	host.SuspendAllClocks()
	for _, peer := range pausedPeers {
		peer.host.SuspendAllClocks()
		n.After(30*time.Second, peer.host.Resume)
	}
	n.RunFor(30 * time.Second)
	host.Resume()
	host.After(0, func() { log.onDurable(nil) })
	n.RunFor(5 * time.Minute)
	require.ErrorIs(t, err, lookup.ErrUnavailable)
}

// heldSequenceLog stops a put between its signature and its first send.
type heldSequenceLog struct{ onDurable func(error) }

func (l *heldSequenceLog) Add(_ []lookup.SentSequence, onDurable func(error)) {
	l.onDurable = onDurable
}

func (*heldSequenceLog) Remove(lookup.SentSequence) {}
