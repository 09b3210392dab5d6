// Package lru creates the bounded caches of the protocol state machines.
package lru

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache evicts its least recently used entry when it is full. It is not safe for concurrent use.
type Cache[K comparable, V any] = simplelru.LRU[K, V]

// New returns an empty Cache. It panics unless capacity is positive.
func New[K comparable, V any](capacity int) *Cache[K, V] { return NewWithEviction[K, V](capacity, nil) }

// NewWithEviction is New for a cache that passes each entry that it removes to onEvict.
func NewWithEviction[K comparable, V any](capacity int, onEvict func(K, V)) *Cache[K, V] {
	cache, err := simplelru.NewLRU(capacity, onEvict)
	if err != nil {
		panic(err)
	}
	return cache
}

// RemoveIdle removes the least recently used entries of cache while isIdle accepts them and over minCount remain.
// A cache that calls it with each addition follows the rate of additions, instead of growing to its capacity.
func RemoveIdle[K comparable, V any](cache *Cache[K, V], minCount int, isIdle func(V) bool) {
	for cache.Len() > minCount {
		_, oldest, _ := cache.GetOldest()
		if !isIdle(oldest) {
			return
		}
		cache.RemoveOldest()
	}
}
