package pollen_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestCancelledCreateInboxTakesEffectOnlyWithAnUnknownOutcome(t *testing.T) {
	slowtest.Skip(t)
	const callCount = 50
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	require.NoError(t, client.CreateInbox(t.Context(), key, "first"))
	startedAt := time.Now()
	require.NoError(t, client.CreateInbox(t.Context(), key, "second"))
	duration := time.Since(startedAt)
	var failedNames []string
	for index := range callCount {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(duration*time.Duration(index)/callCount, cancel)
		err := client.CreateInbox(ctx, key, fmt.Sprint(index))
		if err != nil && !errors.Is(err, pollen.ErrOutcomeUnknown) {
			failedNames = append(failedNames, fmt.Sprint(index))
		}
	}
	for _, name := range failedNames {
		_, err := client.ListEntries(t.Context(), pollen.Address{Owner: key.Owner(), Name: name})
		require.ErrorIs(t, err, pollen.ErrNotFound, "call %s", name)
	}
}
