package stored

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestDroppedIncludesEveryEarlierConfigurationOfTheRange(t *testing.T) {
	s, err := store.Open(store.NewMemoryDisk(virtual.New(1).AddHost("peer", virtual.MakeAddress(0))))
	require.NoError(t, err)
	written, err := ReadDropped(s)
	require.NoError(t, err)
	lower := keyspace.Prefix{Length: 1}
	written.Add(ring.Ref{Prefix: lower.Extend(0, 1), Epoch: 3})
	written.Add(ring.Ref{Prefix: lower, Epoch: 5})

	dropped, err := ReadDropped(s)
	require.NoError(t, err)
	require.Len(t, dropped.refs, 1, "the second entry implies the first")
	for ref, expected := range map[ring.Ref]bool{
		{Prefix: lower, Epoch: 5}:                true,
		{Prefix: lower.Parent(), Epoch: 4}:       true,
		{Prefix: lower.Extend(1, 1), Epoch: 2}:   true,
		{Prefix: lower, Epoch: 6}:                false,
		{Prefix: lower, Generation: 1, Epoch: 1}: false,
		{Prefix: lower.Sibling(), Epoch: 1}:      false,
	} {
		require.Equal(t, expected, dropped.Includes(ref), ref)
	}
}
