package packet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
)

func TestSecretCacheChangesNoResult(t *testing.T) {
	var keys []*identity.Key
	for seed := range byte(4) {
		keys = append(keys, identity.NewKey(identity.Seed{seed}))
	}
	deriveAll := func() (derived []Keys) {
		for _, local := range keys {
			for _, remote := range keys {
				derived = append(derived, *deriveKeys(t, local, remote))
			}
			_, err := NewKeyDeriver(local, [32]byte{}).DeriveKeys(identity.ID{1}) // The neutral element.
			require.Error(t, err)
		}
		return derived
	}
	expected := deriveAll()
	EnableSecretCache(100)
	defer secretCache.Store(nil)
	require.Equal(t, expected, deriveAll())
	require.Equal(t, expected, deriveAll())
	require.Equal(t, 10, secretCache.Load().Len(), "one entry for each unordered pair")
}
