package pollen_test

import (
	"context"
	"fmt"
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
