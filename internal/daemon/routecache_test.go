package daemon

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/wire"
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
