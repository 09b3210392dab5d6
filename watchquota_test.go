package pollen_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// endedContext reports its end without closing Done, which is what a goroutine sees until it is scheduled.
type endedContext struct {
	context.Context
	errSource context.Context
}

func (c endedContext) Err() error { return c.errSource.Err() }

func TestEndedWatchDoesNotCountAgainstTheQuota(t *testing.T) {
	slowtest.Skip(t)
	client, err := pollen.Open(pollentest.New(t, pollentest.Options{}).Network, pollen.Options{})
	require.NoError(t, err)
	defer client.Close()
	addresses, owner := make([]pollen.Address, pollen.MaxWatches), pollen.GenerateKey().Owner()
	for index := range addresses {
		addresses[index] = pollen.Address{Owner: owner, Name: fmt.Sprint(index)}
	}
	errSource, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended, err := client.Watch(endedContext{t.Context(), errSource}, addresses...)
	require.NoError(t, err)
	require.ErrorIs(t, (<-ended).Err, pollen.ErrNotFound)
	cancel()

	results, err := client.Watch(t.Context(), addresses[0])
	require.NoError(t, err)
	require.ErrorIs(t, (<-results).Err, pollen.ErrNotFound)
}

func TestWatcherAddsAndRemovesAddresses(t *testing.T) {
	slowtest.Skip(t)
	client, err := pollen.Open(pollentest.New(t, pollentest.Options{}).Network, pollen.Options{})
	require.NoError(t, err)
	defer client.Close()
	key := pollen.GenerateKey()
	first, second := pollen.Address{Owner: key.Owner(), Name: "first"}, pollen.Address{Owner: key.Owner(), Name: "second"}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watcher := client.NewWatcher(ctx)
	require.Error(t, watcher.Add(second, pollen.Address{Owner: key.Owner()}))
	require.NoError(t, watcher.Add(first))
	require.Equal(t, first, (<-watcher.Results()).Address)

	// Another watch shows that the update of first is waiting for the receiver.
	witness, err := client.Watch(ctx, first)
	require.NoError(t, err)
	<-witness
	_, err = client.Put(ctx, key, first.Name, []byte("unread"))
	require.NoError(t, err)
	<-witness
	watcher.Remove(first, second)
	require.NoError(t, watcher.Add(second))
	require.Equal(t, second, (<-watcher.Results()).Address)

	// Each repetition would exceed MaxWatches if the removed addresses still counted.
	for range 3 {
		require.NoError(t, watcher.Add(slices.Repeat([]pollen.Address{first}, pollen.MaxWatches/2)...))
		for range pollen.MaxWatches / 2 {
			require.NoError(t, (<-watcher.Results()).Err)
		}
		watcher.Remove(first)
	}
	cancel()
	for range watcher.Results() {
		require.Fail(t, "a removed address has a result")
	}
	require.ErrorIs(t, watcher.Add(first), context.Canceled)
}
