package pollen_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestDefaultTimeoutOfManyAcknowledgementsCountsFromTheLatestProgress(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	client, key := pollentest.New(t, pollentest.Options{PeerCount: 1}).NewClient(), pollen.GenerateKey()
	require.NoError(t, client.CreateInbox(t.Context(), key, "inbox"))
	require.NoError(t, client.SetUploadLimit(8000))
	ids := make([]pollen.EntryID, 800)
	for index := range ids {
		ids[index] = pollen.EntryID{1, byte(index >> 8), byte(index)}
	}
	startedAt := time.Now()
	require.NoError(t, client.AcknowledgeEntries(t.Context(), key, "inbox", ids...))
	require.Greater(t, time.Since(startedAt), 10*time.Second, "the upload limit has no effect")
}

func TestReceiveEntriesAcknowledgesWhileItsHandlerRuns(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	client, key := pollentest.New(t, pollentest.Options{PeerCount: 1}).NewClient(), pollen.GenerateKey()
	address := pollen.Address{Owner: key.Owner(), Name: "inbox"}
	require.NoError(t, client.CreateInbox(t.Context(), key, address.Name, pollen.InboxLimits{WorkBits: -1}))
	for range 3 {
		_, err := client.AppendEntry(t.Context(), key, address, nil)
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	states, err := client.WatchInbox(ctx, address)
	require.NoError(t, err)
	handledCount := 0
	err = client.ReceiveEntries(ctx, key, address.Name, func(pollen.Entry) error {
		handledCount++
		if handledCount == 2 {
			for state := range states {
				if len(state.Entries) == 2 {
					cancel()
				}
			}
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 2, handledCount)
}
