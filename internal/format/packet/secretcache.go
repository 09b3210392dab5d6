package packet

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"pollen.example/pollen/internal/format/identity"
)

// secretCache holds the shared secrets of ordered pairs of identities. It is nil by default.
var secretCache atomic.Pointer[lru.Cache[[2]identity.ID, []byte]]

// EnableSecretCache makes all KeyDerivers share up to entryCount key agreements. That saves up to half of the time of
// a simulation, which runs both sides of each pair, and nothing in a process with one peer. See journal/fast-tests.md.
func EnableSecretCache(entryCount int) {
	cache, _ := lru.New[[2]identity.ID, []byte](entryCount)
	secretCache.Store(cache)
}

// loadSharedSecret returns the secret of d and peer, whose identities are pair in ascending order.
func (d *KeyDeriver) loadSharedSecret(peer identity.ID, pair [2]identity.ID) ([]byte, error) {
	cache := secretCache.Load()
	if cache == nil {
		return d.computeSharedSecret(peer)
	}
	if shared, found := cache.Get(pair); found {
		return shared, nil
	}
	shared, err := d.computeSharedSecret(peer)
	if err == nil {
		cache.Add(pair, shared)
	}
	return shared, err
}
