package pollen_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
)

func TestStatusCountsLookupsByOutcome(t *testing.T) {
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	address := putValue(t, client, key, "name", "value").Address()
	client.GetBatch(t.Context(), []pollen.Address{address, address, {Owner: key.Owner(), Name: "absent"}})
	require.NoError(t, client.Ping(t.Context()))
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ctx := range []context.Context{expired, cancelled} {
		_, err := client.Get(ctx, address)
		require.Error(t, err)
	}
	status, err := client.Status()
	require.NoError(t, err)
	counts := map[string]uint64{}
	for outcome, histogram := range status.Lookups {
		counts[outcome] = histogram.Count
		require.Equal(t, histogram.Count, histogram.Buckets[len(histogram.Buckets)-1].Count)
		require.True(t, slices.ContainsFunc(histogram.Buckets, func(bucket pollen.Bucket) bool { return bucket.MaxSeconds == 2 }))
	}
	require.Equal(t, map[string]uint64{"ok": 2, "not_found": 1, "deleted": 0, "revoked": 0, "signer_revoked": 0, "expired": 0, "unavailable": 1, "cancelled": 1}, counts)
	require.Positive(t, status.Lookups["ok"].SumSeconds)
}
