package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, cluster.DisableRotation)
	n.Peers[0].Host.SetClockOffset(-clockError)
	n.putExpiring("presence", 24*time.Hour)
	n.RunFor(n.Parameters.Timing.ListInterval / 4)
	n.runPausedPut()
	n.requireErased("presence", false)
}

func TestJustStartedMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, cluster.DisableRotation)
	n.putExpiring("presence", 24*time.Hour)
	cluster.CrashPeers(n.Peers[:1])
	n.RestartPeers(n.Peers[:1])
	n.Peers[0].Host.SetClockOffset(-clockError)
	n.RunFor(5 * time.Second)
	n.runPausedPut()
	n.requireErased("presence", false)
}

// The writer and a member run on one virtual machine.
func TestMemberThatIsPausedWithTheWriterRefusesItsExpiredValue(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, cluster.DisableRotation)
	n.putExpiring("presence", 24*time.Hour)
	n.runPausedPut(n.Peers[0])
	knownbug.ExpectFailure(t, "the expired value has replaced the live one", func(t require.TestingT) {
		require.False(t, n.Get("presence").Expired, "the expired value has replaced the live one")
	})
}

// runPausedPut pauses a put of "presence" just before its send, and pausedPeers with it, for twice its lifetime.
func (n *testNetwork) runPausedPut(pausedPeers ...*testPeer) {
	t := n.T
	host := n.AddHost("writer", n.MakeAddress(1000))
	writer, err := node.New(node.Options{Env: host, Network: n.Parameters, Key: identity.NewKey(identity.Seed{5}), Routes: n.Client.Router.Routes()})
	require.NoError(t, err)
	host.SetReceiver(writer.Receive)
	log := new(heldSequenceLog)
	writer.Client.UseSequenceLog(log, nil)
	writer.Client.Put(cluster.OwnerKey, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: 15 * time.Second}, func(_ *record.Record, putErr error) { err = putErr })
	require.True(t, n.RunUntil(time.Second, func() bool { return log.onDurable != nil }))
	host.SuspendAllClocks()
	for _, peer := range pausedPeers {
		peer.Host.SuspendAllClocks()
		n.After(30*time.Second, peer.Host.Resume)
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
