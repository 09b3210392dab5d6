package pollen

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// countStarvedKeys returns the available keys of a batch that never start, if lookups of the others never end.
func countStarvedKeys(keyCount int, isUnavailable func(keyspace.Key) bool) (starvedCount int) {
	keys := make([]keyspace.Key, keyCount)
	for index := range keys {
		if keys[index] = (Address{Name: fmt.Sprint(index)}).deriveKey(); !isUnavailable(keys[index]) {
			starvedCount++
		}
	}
	q := newBatchQueue(keys)
	var running []keyspace.Key
	startLookup := func() {
		if index, found := q.startNext(); found && !isUnavailable(keys[index]) {
			running = append(running, keys[index])
		}
	}
	for range maxBatchConcurrency {
		startLookup()
	}
	for ; len(running) > 0; running = running[1:] {
		starvedCount--
		q.markFinished(running[0])
		startLookup()
	}
	return starvedCount
}

func TestUnavailableRangesStarveNoKeyOfABatch(t *testing.T) {
	for depth := 1; depth <= 5; depth++ {
		require.Zero(t, countStarvedKeys(10_000, func(key keyspace.Key) bool { return key[0]>>(8-depth) == 0 }), "one of 2^%d ranges", depth)
		require.Zero(t, countStarvedKeys(10_000, func(key keyspace.Key) bool { return key[0]>>(8-depth)%2 == 0 }), "half of 2^%d ranges", depth)
	}
}

func TestWideOutageOfALargeRingStarvesNoKeyOfABatch(t *testing.T) {
	starvedCount := countStarvedKeys(1000, func(key keyspace.Key) bool { return key[1]>>4%2 == 0 })
	knownbug.ExpectFailure(t, "never start", func(t require.TestingT) { require.Zero(t, starvedCount, "available keys never start") })
}
