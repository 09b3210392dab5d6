package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

var wholeRing keyspace.Prefix

// makeRecord returns an unsigned record, which suffices because the Store verifies nothing.
func makeRecord(index int, sequence uint64, valueSize int) *record.Record {
	value := bytes.Repeat([]byte{byte(index)}, valueSize)
	return &record.Record{Name: fmt.Sprint("name-", index), Sequence: sequence, Value: value, ValueHash: sha256.Sum256(value)}
}

// fixture is a Store on a MemoryDisk.
type fixture struct {
	*Store
	t       testing.TB
	network *virtual.Network
	memory  *MemoryDisk
}

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{t: t, network: virtual.New(testseed.Get(t, seed))}
	f.memory = NewMemoryDisk(f.network.AddHost("peer", virtual.MakeAddress(0)))
	f.restart()
	return f
}

func (f *fixture) restart() {
	f.memory.Crash()
	var err error
	f.Store, err = Open(f.memory)
	require.NoError(f.t, err)
}

func (f *fixture) waitForSync() {
	isDurable := false
	f.Sync(func() { isDurable = true })
	require.False(f.t, isDurable, "the callback ran inside Sync")
	require.True(f.t, f.network.RunUntil(time.Minute, func() bool { return isDurable }))
}

func putRecords(t testing.TB, s *Store, recordCount int, sequence uint64, valueSize int) {
	for index := range recordCount {
		_, err := s.Put(makeRecord(index, sequence, valueSize))
		require.NoError(t, err)
	}
}

// hashContents reads all records and blobs, and returns a hash of them.
func hashContents(t testing.TB, s *Store) [sha256.Size]byte {
	hash := sha256.New()
	for _, entry := range slices.Collect(s.Entries(wholeRing)) {
		r, err := s.Get(entry.Key)
		require.NoError(t, err)
		require.True(t, r.Version() == entry.Version && r.Pruned == entry.Pruned)
		hash.Write(append(entry.AppendIdentity(nil), r.Value...))
	}
	for _, name := range s.StateNames("") {
		hash.Write(append([]byte(name), s.State(name)...))
	}
	return [sha256.Size]byte(hash.Sum(nil))
}
