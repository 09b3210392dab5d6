package pollen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestNoCombinationOfDeletionsHidesABlob(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	network, key := pollentest.New(t, pollentest.Options{PeerCount: 1}), pollen.GenerateKey()
	client := network.NewClient()
	storeBlob := func(value string) string {
		address, err := client.PutBlob(t.Context(), key, []byte(value))
		require.NoError(t, err)
		return address.ValueHash.String()
	}

	t.Run("concurrent", func(t *testing.T) {
		name := storeBlob("first")
		var deletions []*pollen.PendingWrite
		for range 8 {
			deletions = append(deletions, client.StartDelete(t.Context(), key, name))
		}
		for _, deletion := range deletions {
			_, err := deletion.Saved()
			require.ErrorIs(t, err, pollen.ErrInvalid)
		}
	})
	t.Run("published with another record", func(t *testing.T) {
		other := signDraft(t, network.Network, key, pollen.Record{Name: "other", Sequence: 1})
		deletion := signDraft(t, network.Network, key, pollen.Record{Name: storeBlob("second"), Kind: pollen.KindTombstone, Sequence: 1})
		require.ErrorIs(t, client.Publish(t.Context(), other, deletion), pollen.ErrInvalid)
		_, err := client.Get(t.Context(), other.Address())
		require.ErrorIs(t, err, pollen.ErrNotFound)
	})
}
