package httpapi_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// The server may notice that a stream has ended only after the request that replaces it.
func TestWatchWaitsForTheSlotsOfAnEndingWatch(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{})
	body := encodeAddresses(t, slices.Repeat([]string{"self/a"}, pollen.MaxWatches*3/5)...)
	openWatch := func(ctx context.Context) int {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.URL+"/v1/watch", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+a.Token)
		response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The end of ctx closes the stream.
		require.NoError(t, err)
		return response.StatusCode
	}
	first, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.Equal(t, http.StatusOK, openWatch(first))
	time.AfterFunc(200*time.Millisecond, cancel)
	require.Equal(t, http.StatusOK, openWatch(t.Context()))
}

func TestWatchTakesItsLimitOfTheLongestAddresses(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	// JSON needs six bytes for each control character.
	body := encodeAddresses(t, slices.Repeat([]string{"self/" + strings.Repeat("\x01", 255)}, pollen.MaxWatches)...)
	a.open(t, http.MethodPost, call{target: "/v1/watch?id=long", body: body}, http.StatusOK)
	a.open(t, http.MethodPost, call{target: "/v1/watch/long", body: strings.Replace(body, "addresses", "remove", 1)}, http.StatusOK)
}
