package candidates_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

var (
	supervisorKey = identity.NewKey(identity.Seed{1})
	otherKey      = identity.NewKey(identity.Seed{2})
	lowerHalf     = &ring.Config{Ref: ring.Ref{Prefix: keyspace.Key{}.Prefix(1)}, ListNumber: 5}
	configs       = []*ring.Config{lowerHalf}
)

func openStore(t *testing.T) *store.Store {
	s, err := store.Open(store.NewMemoryDisk(virtual.New(1).AddHost("member", virtual.MakeAddress(0))))
	require.NoError(t, err)
	return s
}

func loadLists(t *testing.T, s *store.Store, supervisor *identity.Key) *candidates.Lists {
	lists, err := candidates.LoadLists(s, &ring.Network{Supervisor: ring.Contact{ID: supervisor.ID()}})
	require.NoError(t, err)
	return lists
}

func signList(prefix keyspace.Prefix, number uint64, key *identity.Key) *ring.CandidateList {
	list := &ring.CandidateList{Prefix: prefix, Number: number, Size: 1, Candidates: make([]ring.Contact, ring.CandidatesPerSlot)}
	list.Sign([32]byte{}, key)
	return list
}

func TestListsAcceptOnlyNewerSignedListsOfTheirRanges(t *testing.T) {
	lists := loadLists(t, openStore(t), supervisorKey)
	require.False(t, lists.Accept(nil, configs))
	require.False(t, lists.Accept(signList(lowerHalf.Prefix, 4, supervisorKey), configs), "older than the list of the configuration")
	require.False(t, lists.Accept(signList(lowerHalf.Prefix, 6, otherKey), configs), "another key")
	require.False(t, lists.Accept(signList(keyspace.Key{0x80}.Prefix(1), 6, supervisorKey), configs), "another range")
	require.True(t, lists.Accept(signList(keyspace.Prefix{}, 6, supervisorKey), configs), "the range before a split")
	require.False(t, lists.Accept(signList(lowerHalf.Prefix, 6, supervisorKey), configs), "the same number")
	require.True(t, lists.Accept(signList(lowerHalf.Prefix, 7, supervisorKey), configs))
	require.EqualValues(t, 7, lists.Find(lowerHalf).Number)
}

func TestStoredListRemainsUntilItIsUnusedOrItsKeyIsRevoked(t *testing.T) {
	for name, drop := range map[string]func(*store.Store){
		"unused":  func(s *store.Store) { loadLists(t, s, supervisorKey).DropUnused(nil) },
		"revoked": func(s *store.Store) { loadLists(t, s, otherKey) },
	} {
		s := openStore(t)
		lists := loadLists(t, s, supervisorKey)
		require.True(t, lists.Accept(signList(lowerHalf.Prefix, 6, supervisorKey), configs))
		lists.DropUnused(configs)
		require.NotNil(t, loadLists(t, s, supervisorKey).Find(lowerHalf), name)
		drop(s)
		require.Nil(t, loadLists(t, s, supervisorKey).Find(lowerHalf), name)
	}
}
