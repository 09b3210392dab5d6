package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/store"
)

func TestDamagedDirectoryOpensOnlyInItsOwnNetwork(t *testing.T) {
	directory, ownID, otherID := t.TempDir(), [32]byte{1}, [32]byte{2}
	signed, err := record.Sign(record.Record{Name: "name", Sequence: 1}, ownID, keyfile.Generate())
	require.NoError(t, err)
	h := newHost(nil)
	require.NoError(t, h.changeStore(directory, ownID, func(s *store.Store) { _, err = s.Put(signed) }))
	require.NoError(t, err)
	require.NoError(t, h.Close())
	require.NoError(t, os.Remove(filepath.Join(directory, storeDirectoryName, "store.header")))

	h = newHost(nil)
	require.ErrorIs(t, h.openStore(directory, otherID, func(func()) {}), store.ErrForeignRecords)
	require.NoError(t, h.Close())

	h = newHost(nil)
	require.NoError(t, h.openStore(directory, ownID, func(func()) {}))
	_, isStored := h.store.Lookup(signed.Key())
	require.True(t, isStored)
	require.NoError(t, h.Close())
}
