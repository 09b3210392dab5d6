package loader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// A discard is killed once it has signed its era. The members then return, but no read could return their records.
func TestMembersOfAnEarlierEraAreNoSource(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members)
	discard := loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}
	o.onEvent = func(string) {
		if o.file.Resets.GetEra(wholeRing[0]) == 1 {
			o.host.Kill()
		}
	}
	o.startReset(discard)
	require.False(t, o.waitForExit())
	o.onEvent = nil
	clear(o.workspace)
	o.RestartPeers(members)
	o.RunFor(time.Minute)

	require.ErrorIs(t, o.runReset(loader.Request{Prefixes: wholeRing}), loader.ErrNotPermitted)
	o.requireReset(discard, loader.OutcomeDiscarded)
	o.WriteAll()
}

// discardGroup loses the only group, discards its records, and returns its members.
func (o *operator) discardGroup() []*cluster.Peer {
	members := o.listMembers(0)
	cluster.CrashPeers(members)
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}, loader.OutcomeDiscarded)
	o.RunFor(time.Minute)
	return members
}

func TestOnlyTheOperatorUndoesADiscard(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	client, kept, rewritten := o.startClient(0), laptopKey.ID(), phoneKey.ID()
	require.NoError(t, client.put(laptopKey, kept, "discarded"))
	require.NoError(t, client.put(phoneKey, rewritten, "discarded"))
	client.addDevice(laptopKey)
	require.NoError(t, client.put(laptopKey, accountID, "discarded"))
	client.setCapacity(8)
	client.appendEntry("discarded")
	members := o.discardGroup()
	require.NoError(t, client.put(phoneKey, rewritten, "later"))
	undo := loader.Request{Prefixes: wholeRing, Archive: o.exportNetwork(), UndoDiscard: true}
	o.requireRefusal(undo, "records from before the discard")

	// The members were only cut off. They keep their copies, and no other reset serves those.
	o.RestartPeers(members)
	o.RunFor(5 * time.Minute)
	cluster.CrashPeers(members[:1])
	undo.Archive = o.exportDisks(members[:1])
	o.requireReset(loader.Request{Prefixes: wholeRing, Archive: undo.Archive, MembersGone: true, AcceptRollback: true}, loader.OutcomeComplete)
	client.requireReadError(kept, lookup.ErrReopened)

	o.requireReset(undo, loader.OutcomeRollback)
	o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
	for _, reader := range []testClient{client, o.startClient(1)} {
		reader.requireValue(kept, "discarded")
		reader.requireValue(rewritten, "later")
		reader.requireValue(accountID, "discarded")
		reader.requireValue(cluster.RootKey.ID(), "")
		reader.requireEntries("discarded")
	}
	require.NoError(t, client.put(laptopKey, accountID, "later"))
	client.appendEntry("later")
}

func TestUndoKeepsAnEarlierDiscard(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 50, 0, shortenHeartbeat)
	client := o.startClient(0)
	require.NoError(t, client.put(laptopKey, laptopKey.ID(), "first"))
	first := o.discardGroup()
	require.NoError(t, client.put(phoneKey, phoneKey.ID(), "second"))
	undo := loader.Request{Prefixes: wholeRing, Archive: o.exportDisks(append(first, o.discardGroup()...)), UndoDiscard: true}
	for range 2 {
		require.NoError(t, o.runReset(undo))
		client.requireValue(phoneKey.ID(), "second")
		client.requireReadError(laptopKey.ID(), lookup.ErrReopened)
	}
}

// The signed reset has the lower era, but the records are only in the archive.
func TestInterruptedUndoReportsNoDiscardedKeyAsAbsent(t *testing.T) {
	slowtest.Skip(t)
	for _, step := range []loader.Step{loader.StepPublish, loader.StepLoad} {
		t.Run(string(step), func(t *testing.T) {
			o := startOperator(t, 40, 0, shortenHeartbeat)
			client := o.startClient(0)
			require.NoError(t, client.put(laptopKey, laptopKey.ID(), "discarded"))
			undo := loader.Request{Prefixes: wholeRing, Archive: o.exportDisks(o.discardGroup()), UndoDiscard: true}
			o.runAtStep(step, func() { o.host.Kill() })
			o.startReset(undo)
			require.False(t, o.waitForExit())
			o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
			client.requireReadError(laptopKey.ID(), lookup.ErrReopened)
			o.requireReset(undo, loader.OutcomeRollback)
			client.requireValue(laptopKey.ID(), "discarded")
		})
	}
}
