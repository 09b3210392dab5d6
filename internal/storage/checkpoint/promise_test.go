package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

func (f *fixture) buildPromise(t *testing.T, signed *record.Record, role record.Role) *record.Record {
	promise, err := signed.BuildPromise(f.newcomer.NetworkID, role, 0)
	require.NoError(t, err)
	return promise
}

func TestRootMayReplaceOnlyAPromiseByItsRecord(t *testing.T) {
	signed := syncgroup.SignRecords(t, 1, 1, 0)[0]
	for frozenRole := range record.RoleCount {
		for proposedRole := range record.RoleCount {
			f := newFixture(t, 1, 4)
			entries := []*record.Record{signed, f.buildPromise(t, signed, record.RolePromise), f.buildPromise(t, signed, record.RoleFence)}
			syncgroup.PutRecords(f.members[1:2], entries[frozenRole])
			f.freezeMembers(f.members[1:2])
			f.RunFor(stepDelay)
			proposed := store.Index{}.With(store.Entry{Key: entries[proposedRole].Key(), Version: signed.Version()})
			isCovered := frozenRole == proposedRole || frozenRole == record.RolePromise && proposedRole == record.RoleRecord
			require.Equal(t, isCovered, f.requestSignature(f.members[0], f.members[1], proposed), "role %d for role %d", proposedRole, frozenRole)
		}
	}
}

// In a group of 16, a saved promise has at least 6 honest holders. An unsaved record has replaced it at half of them.
func TestPruningKeepsASavedPromiseThatSomeHoldersHaveDropped(t *testing.T) {
	f := newFixture(t, 1, 16)
	signed := f.addRareRecords(t)
	for _, r := range signed {
		syncgroup.PutRecords(f.members[5:11], f.buildPromise(t, r, record.RolePromise))
	}
	syncgroup.PutRecords(f.members[5:8], signed...)
	f.runHandoff(f.members)
	require.Less(t, f.newcomer.CountRecords(), len(signed)+rareRecordsPerMember, "nothing was pruned")
	for _, r := range signed {
		require.Equal(t, r.Version(), f.newcomer.Store.FindCovering(record.RolePromise.DeriveKey(r.Key())).Version)
	}
}
