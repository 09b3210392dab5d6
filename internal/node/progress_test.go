package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// callDelayer applies testNetwork.getCallDelay to one peer.
type callDelayer struct{ withholder }

func (d callDelayer) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if d.network.getCallDelay == nil {
		return d.withholder.Call(to, m, options, onReply)
	}
	var cancel env.Cancel
	cancel = d.peer.host.After(d.network.getCallDelay(d.peer, m), func() { cancel = d.withholder.Call(to, m, options, onReply) })
	return func() { cancel() }
}

func (d callDelayer) GetRetryDelay() time.Duration {
	return max(d.network.retryDelay, d.withholder.GetRetryDelay())
}

// carriesReady reports whether m holds ready statements or their certificate.
func carriesReady(m message.Message) bool {
	update, isUpdate := m.(*message.Update)
	return findStatement(m, ring.ClaimReady) != nil || isUpdate && len(update.Certificates) > 0 && update.Certificates[0].Kind == ring.ClaimReady
}

// withholdReady keeps the selected peers from sending ready statements, and others from pulling them.
func (n *testNetwork) withholdReady(isSelected func(*testPeer) bool) {
	n.isWithheld = func(peer *testPeer, m message.Message) bool { return carriesReady(m) && isSelected(peer) }
	n.isCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(n.peers, func(peer *testPeer) bool { return peer.key.ID() == to.ID && isSelected(peer) })
	}
}

func TestSlowHandoffThatAdvancesIsNotRecovered(t *testing.T) {
	n := startNetwork(t, 24, 16, 0)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	for index := range 80 {
		members[index%len(members)].Client.Put(identity.NewKey(identity.Seed{5}), record.Record{Name: buildName(index), Value: make([]byte, 4000)},
			lookup.WriteOptions{Timeout: time.Minute}, func(_ *record.Record, err error) { require.NoError(t, err) })
		n.RunFor(400 * time.Millisecond)
	}
	// Each peer fetches one batch of records in 4 s.
	idleAt := map[*testPeer]time.Duration{}
	n.getCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if _, isFetch := m.(*message.RecordBatchRequest); !isFetch {
			return 0
		}
		idleAt[peer] = max(idleAt[peer], n.Now()) + 4*time.Second
		return idleAt[peer] - n.Now()
	}
	// One source withholds its ready statement, so the next quorum needs a new member.
	n.withholdReady(func(peer *testPeer) bool { return peer == members[5] })
	n.stopPeers(members[:5])
	require.True(t, n.RunUntil(time.Minute, func() bool { return members[6].Groups.Statuses()[0].Frozen }))
	frozenAt := n.Now()
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return members[6].Groups.Statuses()[0].Retired }))
	require.Zero(t, n.findMaxGeneration())
	require.Greater(t, n.Now()-frozenAt, 45*time.Second, "the handoff was faster than the stall timeout")
}

func TestFalseProgressDoesNotDelayARecovery(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	// The colluders are sources for the handoff, and then send claims of progress in place of their ready statements.
	colluders, survivors := members[4:6], members[6:]
	n.withholdReady(func(peer *testPeer) bool { return !slices.Contains(survivors, peer) && n.findMaxGeneration() == 0 })
	n.stopPeers(members[:4])
	require.True(t, n.RunUntil(time.Minute, func() bool { return len(survivors[0].Groups.Statuses()) == 2 }))
	claim := &message.TakeoverProgress{Tag: message.NewTag(survivors[0].Groups.Statuses()[1].Config.Hash())}
	for range 60 {
		for _, colluder := range colluders {
			for _, survivor := range survivors {
				colluder.Transport.Send(survivor.Status().Contact, claim)
			}
		}
		n.RunFor(time.Second)
	}
	require.EqualValues(t, 1, n.findMaxGeneration())
	n.serveFor(time.Second)
}

func TestWritesDuringAStalledHandoffDoNotDelayARecovery(t *testing.T) {
	n := startNetwork(t, 16, 16, 0, disableResizes)
	n.RunFor(time.Minute)
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		return carriesCheckpointVote(m) && n.findMaxGeneration() == 0
	}
	n.sendDecision(n.waitUntilHealthy(time.Second)[0])
	for deadline := n.Now() + time.Minute; n.Now() < deadline; n.RunFor(time.Second) {
		require.NoError(t, n.put(buildName(0)))
	}
	require.EqualValues(t, 1, n.findMaxGeneration())
	n.requireAllSaved()
}

// carriesCheckpointVote reports whether m is one of the messages without which no checkpoint forms.
func carriesCheckpointVote(m message.Message) bool {
	switch m.(type) {
	case *message.CheckpointSignature, *message.CheckpointProposal:
		return true
	}
	return false
}
