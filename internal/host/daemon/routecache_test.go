package daemon

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/virtual"
)

// FuzzRouteCache starts a client from any cache file.
func FuzzRouteCache(f *testing.F) {
	key := identity.NewKey(identity.Seed{1})
	network := &ring.Network{Supervisor: ring.Contact{ID: key.ID()}, GroupSize: 1, Timing: ring.DefaultTiming()}
	f.Add(wire.Encode(&routeList{ring.Countersign(key, &ring.Config{Members: []ring.Member{{ID: key.ID()}}})}))
	cache := newRouteCache(f.TempDir(), network.ID, slog.New(slog.DiscardHandler))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(cache.path, data, 0o600))
		host := virtual.New(1).AddHost("client", virtual.MakeAddress(0))
		_, err := node.New(node.Options{Env: host, Network: network, Key: key, Routes: cache.load()})
		require.NoError(t, err)
	})
}

func TestRouteCacheSurvivesAPowerLossAfterAnExit(t *testing.T) {
	key := identity.NewKey(identity.Seed{1})
	cache := newRouteCache(t.TempDir(), [32]byte{}, slog.New(slog.DiscardHandler))
	saveAtExit := func(epoch uint64) {
		config := &ring.Config{Ref: ring.Ref{Epoch: epoch}, Members: []ring.Member{{ID: key.ID()}}}
		require.NoError(t, cache.replaceAtExit(cache.path, wire.Encode(&routeList{ring.Countersign(key, config)})))
	}
	ageFile := func() { require.NoError(t, os.Chtimes(cache.path, time.Time{}, time.Now().Add(-2*writebackDelay))) }
	requireEpoch := func(expected uint64) {
		routes := cache.load()
		require.Len(t, routes, 1)
		require.Equal(t, expected, routes[0].Config().Epoch)
	}
	saveAtExit(1)
	ageFile()
	saveAtExit(2)
	saveAtExit(3)
	requireEpoch(3)
	for range 2 {
		// Only the first file has reached the disk.
		require.NoError(t, os.Truncate(cache.path, 0))
		requireEpoch(1)
		ageFile()
		saveAtExit(4)
	}
	require.NoError(t, os.Remove(cache.path))
	require.Empty(t, cache.load())
}
