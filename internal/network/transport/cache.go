package transport

import (
	"math"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
)

const (
	// cacheLifetime is the shortest time for which an entry of a cache with free space stays.
	// It stays for at most twice as long.
	cacheLifetime = 5 * time.Second
	// cacheEntryOverhead is the memory charged for an entry besides its value.
	cacheEntryOverhead = 256
)

// cache holds short-lived values within a byte limit. It has a timer only while it has entries.
type cache[K comparable, V any] struct {
	env            env.Env
	entries        *lru.Cache[K, cacheEntry[V]]
	size, maxSize  int
	onEvict        func(V)
	sweepScheduled bool
}

type cacheEntry[V any] struct {
	value    V
	size     int
	storedAt time.Duration
}

// newCache returns an empty cache. onEvict, if set, receives the values that expire or overflow.
func newCache[K comparable, V any](e env.Env, maxSize int, onEvict func(V)) *cache[K, V] {
	return &cache[K, V]{env: e, entries: lru.New[K, cacheEntry[V]](math.MaxInt), maxSize: maxSize, onEvict: onEvict}
}

func (c *cache[K, V]) get(key K) (V, bool) {
	entry, found := c.entries.Peek(key)
	return entry.value, found
}

// put stores value, or renews it with a new size.
func (c *cache[K, V]) put(key K, value V, size int) {
	previous, _ := c.entries.Peek(key)
	entry := cacheEntry[V]{value, size + cacheEntryOverhead, c.env.Now()}
	c.entries.Add(key, entry)
	c.size += entry.size - previous.size
	for c.size > c.maxSize {
		c.evictOldest()
	}
	c.scheduleSweep()
}

// remove deletes key and returns its value, or the zero value.
func (c *cache[K, V]) remove(key K) V {
	entry, _ := c.entries.Peek(key)
	c.entries.Remove(key)
	c.size -= entry.size
	return entry.value
}

func (c *cache[K, V]) evictOldest() {
	_, entry, _ := c.entries.RemoveOldest()
	c.size -= entry.size
	if c.onEvict != nil {
		c.onEvict(entry.value)
	}
}

func (c *cache[K, V]) scheduleSweep() {
	if !c.sweepScheduled && c.size > 0 {
		c.sweepScheduled = true
		c.env.After(cacheLifetime, c.evictExpired)
	}
}

func (c *cache[K, V]) evictExpired() {
	for {
		_, oldest, found := c.entries.GetOldest()
		if !found || c.env.Now()-oldest.storedAt < cacheLifetime {
			break
		}
		c.evictOldest()
	}
	c.sweepScheduled = false
	c.scheduleSweep()
}
