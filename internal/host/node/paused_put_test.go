package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
)

// The writer is paused between its prepare and its send, for twice the lifetime. Its clocks do not show that.
func TestWriteDuringThePauseOfAPutSurvivesItsExpiredValue(t *testing.T) {
	for name, prepareMember := range map[string]func(*testNetwork, *testPeer){
		"member with a slow clock": func(_ *testNetwork, member *testPeer) { member.Host.SetClockOffset(-clockError) },
		"member on the paused machine": func(n *testNetwork, member *testPeer) {
			member.Host.SuspendAllClocks()
			n.After(30*time.Second, member.Host.Resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4, 4, 0, cluster.DisableRotation)
			host := n.AddHost("writer", n.MakeAddress(1000))
			key := identity.NewKey(identity.Seed{5})
			writer, err := node.New(node.Options{Env: host, Network: n.Parameters, Key: key, Routes: n.Client.Router.Routes()})
			require.NoError(t, err)
			host.SetReceiver(writer.Receive)
			host.SetClockOffset(time.Hour)
			isPaused := false
			options := lookup.WriteOptions{Lifetime: 15 * time.Second, CheckCancelled: func() error {
				isPaused = true
				host.SuspendAllClocks()
				return nil
			}}
			writer.Client.Put(cluster.OwnerKey, record.Record{Name: "presence"}, options, func(_ *record.Record, putErr error) { err = putErr })
			require.True(t, n.RunUntil(time.Second, func() bool { return isPaused }))
			prepareMember(n, n.Peers[0])
			n.putExpiring("presence", 24*time.Hour)
			live := n.Get("presence")
			n.RunFor(30 * time.Second)
			host.Resume()
			n.RunFor(5 * time.Minute)
			require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
			require.False(t, live.Expired)
			require.Equal(t, live, n.Get("presence"))
		})
	}
}
