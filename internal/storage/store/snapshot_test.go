package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
)

func sortEntries(entries map[keyspace.Key]Entry) []Entry {
	return slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return bytes.Compare(a.Key[:], b.Key[:]) })
}

func TestSnapshotsAreImmutable(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	s, current := new(Store), map[keyspace.Key]Entry{}
	snapshots, contents := []Index{{}}, []map[keyspace.Key]Entry{{}}
	for round := range 16 {
		for range 40 {
			entry := drawEntry(random)
			s.index.insert(&entry, 0)
			current[entry.Key] = entry
		}
		if round%6 == 5 {
			kept := keyspace.Prefix{Length: 2}
			s.index.deleteOutside([]keyspace.Prefix{kept}, wholeRing)
			maps.DeleteFunc(current, func(key keyspace.Key, _ Entry) bool { return !kept.Contains(key) })
		}
		baseIndex := random.IntN(len(snapshots))
		derived, expected := snapshots[baseIndex], maps.Clone(contents[baseIndex])
		for _, entry := range sortEntries(expected) {
			if random.IntN(16) < round {
				derived = derived.Without(entry.Key)
				delete(expected, entry.Key)
			}
		}
		added := drawEntry(random)
		expected[added.Key] = added
		snapshots, contents = append(snapshots, s.Snapshot(), derived.With(added)), append(contents, maps.Clone(current), expected)
	}
	for index, snapshot := range snapshots {
		checkPrefix(t, snapshot, wholeRing, sortEntries(contents[index]))
		base := snapshots[random.IntN(len(snapshots))]
		changes := slices.Collect(snapshot.Diff(base, wholeRing))
		require.Equal(t, snapshot.Digest(wholeRing), base.With(changes...).Digest(wholeRing))
		for _, change := range changes {
			previous, _ := base.Lookup(change.Key)
			require.NotEqual(t, previous.Version, change.Version)
		}
	}
}

func TestNewIndexEqualsAnIndexOfInsertions(t *testing.T) {
	for _, recordCount := range []int{0, bucketSize, bucketSize + 1, 500} {
		f := newFixture(t, 1)
		putRecords(t, f.Store, recordCount, 1, 10)
		entries := slices.Collect(f.Entries(keyspace.Prefix{}))
		actual := NewIndex(append(entries, Entry{Key: keyspace.Key{0xff, 0xff, 0xff}}))
		require.Equal(t, f.Snapshot().Digest(keyspace.Prefix{}), actual.Digest(keyspace.Prefix{}))
		require.Empty(t, slices.Collect(actual.Diff(f.Snapshot(), keyspace.Prefix{})))
	}
}
