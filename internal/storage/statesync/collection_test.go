package statesync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

// signInboxRecord returns the control record of floor generation, or with a positive id an acknowledgement.
func signInboxRecord(t *testing.T, member *syncgroup.Peer, generation uint64, id byte) *record.Record {
	owner := identity.NewKey(identity.Seed{1})
	draft := record.Record{
		Kind: record.KindInbox, Owner: owner.ID(), Name: "requests",
		Sequence: record.BuildInboxSequence(generation, record.StateControl), Value: wire.Encode(&record.InboxControl{}),
	}
	if id > 0 {
		draft.Kind, draft.Value = record.KindAcknowledgement, (&record.ItemID{id})[:]
		draft.Sequence = record.BuildInboxSequence(generation, record.StateAcknowledged)
	}
	signed, err := record.Sign(draft, member.NetworkID, owner)
	require.NoError(t, err)
	return signed
}

func TestMergeGetsTheControlRecordThatHasDroppedListedItems(t *testing.T) {
	g := syncgroup.New(t, 1)
	source, member := g.AddPeer(), g.AddPeer()
	control, kept := signInboxRecord(t, member, 3, 0), signInboxRecord(t, member, 3, 3)
	syncgroup.PutRecords(peers{source}, signInboxRecord(t, member, 2, 1), signInboxRecord(t, member, 2, 2), kept)
	source.Publish(message.CheckpointRoot{}, source.Store.Snapshot(), nil)
	syncgroup.PutRecords(peers{source}, control)
	require.Equal(t, 2, source.CountRecords())
	runMerge(g, member, describeMerge(peers{source}))
	member.RequireHolds(control, kept)
}

func TestMergeRevivesNoDroppedItem(t *testing.T) {
	g := syncgroup.New(t, 1)
	source, member := g.AddPeer(), g.AddPeer()
	syncgroup.PutRecords(peers{source}, signInboxRecord(t, member, 1, 0), signInboxRecord(t, member, 2, 1))
	syncgroup.PutRecords(peers{member}, signInboxRecord(t, member, 3, 0))
	runMerge(g, member, describeMerge(peers{source}))
	require.Equal(t, 1, member.CountRecords())
}

func TestComparisonListsManyKeysThatShare64Bits(t *testing.T) {
	var base, remote store.Index
	for index := range 4 * message.MaxSummaryEntries {
		entry := store.Entry{Key: keyspace.Key{9: byte(index >> 8), 10: byte(index), 11: 1}, Version: record.Version{Sequence: 1}}
		if index%3 != 0 {
			base = base.With(entry)
		}
		if index%4 != 0 {
			remote = remote.With(entry)
		}
	}
	for _, usesSketch := range []bool{false, true} {
		g := syncgroup.New(t, 1)
		source, member := g.AddPeer(), g.AddPeer()
		source.Publish(message.CheckpointRoot{}, remote, nil)
		var difference *statesync.Difference
		comparison := statesync.Comparison{Source: source.Contact, Base: base, FailureCount: 3, UsesSketch: usesSketch}
		member.Compare(comparison, func(result statesync.Difference, err error) {
			require.NoError(t, err)
			difference = &result
		})
		g.WaitUntil(func() bool { return difference != nil })
		require.Equal(t, remote.Digest(keyspace.Prefix{}), statesync.ApplyChanges(base, difference.Changes).Digest(keyspace.Prefix{}))
	}
}
