package loader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestArchiveFromBeforeTheUndoingRepeatsNoDiscard(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	client := o.startClient(0)
	require.NoError(t, client.put(laptopKey, laptopKey.ID(), "discarded"))
	undo := loader.Request{Prefixes: wholeRing, Archive: o.exportDisks(o.discardGroup()), UndoDiscard: true}
	nightly := o.exportNetwork()
	o.requireReset(undo, loader.OutcomeRollback)
	o.RunFor(time.Minute)

	cluster.CrashPeers(o.listMembers(0)[2:])
	o.requireReset(loader.Request{Prefixes: wholeRing, Archive: nightly, MembersGone: true, AcceptRollback: true}, loader.OutcomeRollback)
	o.startClient(1).requireValue(laptopKey.ID(), "discarded")
}

func TestPeerThatMissedTheUndoingRepeatsNoDiscard(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	require.NoError(t, o.startClient(0).put(laptopKey, laptopKey.ID(), "discarded"))
	undo := loader.Request{Prefixes: wholeRing, Archive: o.exportDisks(o.discardGroup()), UndoDiscard: true}
	outdated := o.listMembers(0)[:1]
	cluster.CrashPeers(outdated)
	o.requireReset(undo, loader.OutcomeRollback)
	o.RunFor(time.Minute)
	nightly := o.exportNetwork()

	cluster.CrashPeers(o.Peers)
	o.Parameters.Resets = o.file.Resets
	o.RestoreSupervisor(store.Snapshot{})
	o.AddPeers(groupSize)
	o.RestartPeers(outdated)
	o.RunFor(6 * time.Minute)
	o.requireReset(buildRestore(nightly), loader.OutcomeRollback)
	o.startClient(1).requireValue(laptopKey.ID(), "discarded")
}
