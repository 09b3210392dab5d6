package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
)

func TestMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableRotation)
	n.peers[0].host.SetClockOffset(-clockError)
	n.putExpiring("presence", 24*time.Hour)
	n.RunFor(n.parameters.Timing.ListInterval / 4)

	host := n.AddHost("writer", n.makeAddress(1000))
	writer, err := node.New(node.Options{Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{5}), Routes: n.client.Router.Routes()})
	require.NoError(t, err)
	host.SetReceiver(writer.Receive)
	log := new(heldSequenceLog)
	writer.Client.UseSequenceLog(log, nil)
	writer.Client.Put(ownerKey, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: 15 * time.Second}, func(_ *record.Record, putErr error) { err = putErr })
	require.True(t, n.RunUntil(time.Second, func() bool { return log.onDurable != nil }))
	host.SuspendAllClocks()
	n.RunFor(30 * time.Second)
	host.Resume()
	host.After(0, func() { log.onDurable(nil) })
	n.RunFor(5 * time.Minute)
	require.ErrorIs(t, err, lookup.ErrUnavailable)
	n.requireErased("presence", false)
}

// heldSequenceLog stops a put between its signature and its first send.
type heldSequenceLog struct{ onDurable func(error) }

func (l *heldSequenceLog) Add(_ []lookup.SentSequence, onDurable func(error)) {
	l.onDurable = onDurable
}

func (*heldSequenceLog) Remove(lookup.SentSequence) {}
