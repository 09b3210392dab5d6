package lru_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/lru"
)

func TestRemoveIdleStopsAtTheFirstActiveEntryOrAtMinCount(t *testing.T) {
	for minCount, expectedKeys := range map[int][]int{0: {2, 3}, 3: {1, 2, 3}} {
		cache := lru.New[int, bool](8)
		for key, isIdle := range []bool{true, true, false, true} {
			cache.Add(key, isIdle)
		}
		lru.RemoveIdle(cache, minCount, func(isIdle bool) bool { return isIdle })
		require.Equal(t, expectedKeys, cache.Keys())
	}
}

func newWeighted() *lru.Weighted[string, int] {
	return lru.NewWeighted[string](8, 10, func(weight int) int { return weight })
}

func TestWeightedEvictsTheLeastRecentlyUsedKey(t *testing.T) {
	cache := newWeighted()
	cache.Add("used", 4)
	cache.Add("unused", 4)
	cache.Get("used")
	cache.Add("new", 4)
	_, found := cache.Get("unused")
	require.False(t, found)
	require.Equal(t, 2, cache.Len())
}

func TestWeightedReleasesTheWeightOfReplacedAndRemovedValues(t *testing.T) {
	cache := newWeighted()
	cache.Add("replaced", 9)
	cache.Add("replaced", 1)
	cache.Add("removed", 9)
	cache.Remove("removed")
	cache.Add("new", 9)
	require.Equal(t, 2, cache.Len())
}

func TestWeightedKeepsOneValueAboveMaxWeight(t *testing.T) {
	cache := newWeighted()
	cache.Add("small", 1)
	cache.Add("large", 11)
	_, found := cache.Get("large")
	require.True(t, found)
	require.Equal(t, 1, cache.Len())
}
