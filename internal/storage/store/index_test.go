package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func filterEntries(entries []Entry, prefixes ...keyspace.Prefix) (selected []Entry) {
	for _, entry := range entries {
		if slices.ContainsFunc(prefixes, func(prefix keyspace.Prefix) bool { return prefix.Contains(entry.Key) }) {
			selected = append(selected, entry)
		}
	}
	return selected
}

// computeReferenceDigest follows the definition of a Digest, without a tree or a cache.
func computeReferenceDigest(entries []Entry, depth int) Digest {
	switch len(entries) {
	case 0:
		return Digest{}
	case 1:
		return sha256.Sum256(entries[0].AppendIdentity([]byte{leafTag}))
	}
	var halves [2][]Entry
	for _, entry := range entries {
		bit := entry.Key[depth/8] << (depth % 8) >> 7
		halves[bit] = append(halves[bit], entry)
	}
	lower, upper := computeReferenceDigest(halves[0], depth+1), computeReferenceDigest(halves[1], depth+1)
	return sha256.Sum256(slices.Concat([]byte{branchTag}, lower[:], upper[:]))
}

// drawEntry concentrates keys, so that the trie reaches every depth.
func drawEntry(random *rand.Rand) Entry {
	entry := Entry{Size: random.Uint32N(5000)}
	binary.BigEndian.PutUint64(entry.Key[:], random.Uint64()>>(random.UintN(4)*random.UintN(30)))
	entry.Key[31], entry.Version.Sequence = byte(random.Uint32()), random.Uint64()
	return entry
}

func TestIndexMatchesReference(t *testing.T) {
	slowtest.Skip(t)
	random := rand.New(rand.NewPCG(1, 2))
	s := new(Store)
	var entries []Entry
	for round := range 18 {
		for range 300 {
			entry := drawEntry(random)
			s.index.insert(&entry, 0)
			entries = append(slices.DeleteFunc(entries, func(other Entry) bool { return other.Key == entry.Key }), entry)
		}
		drawPrefix := func(maxLength uint) keyspace.Prefix {
			return entries[random.IntN(len(entries))].Key.Prefix(uint8(random.UintN(maxLength + 1)))
		}
		if round%8 == 7 {
			keep := []keyspace.Prefix{drawPrefix(8), drawPrefix(16), drawPrefix(64)}
			s.index.deleteOutside(keep, wholeRing)
			entries = filterEntries(entries, keep...)
		}
		slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		for range 20 {
			for _, prefix := range []keyspace.Prefix{drawPrefix(12), drawPrefix(63).Extend(1, 1), drawPrefix(64)} {
				checkPrefix(t, Index{s.index}, prefix, filterEntries(entries, prefix))
			}
		}
	}
}

func checkPrefix(t *testing.T, s Index, prefix keyspace.Prefix, expected []Entry) {
	require.True(t, slices.Equal(expected, slices.Collect(s.Entries(prefix))), "entries of %s", prefix)
	require.Equal(t, computeReferenceDigest(expected, int(prefix.Length)), s.Digest(prefix), "digest of %s", prefix)
	var expectedByteCount uint64
	for _, entry := range expected {
		expectedByteCount += uint64(entry.Size)
	}
	recordCount, byteCount := s.Usage(prefix)
	require.Equal(t, []uint64{uint64(len(expected)), expectedByteCount}, []uint64{recordCount, byteCount})
}

func BenchmarkDigestAfterWrite(b *testing.B) {
	f := newFixture(b, 1)
	putRecords(b, f.Store, 10_000, 1, 10)
	entries := slices.Collect(f.Entries(wholeRing))
	for index := 0; b.Loop(); index++ {
		f.index.insert(&entries[index%len(entries)], 0)
		f.Digest(wholeRing)
	}
}

// BenchmarkDiffAfterWrites is the signing rule of a member: a snapshot against one with 8 more writes.
func BenchmarkDiffAfterWrites(b *testing.B) {
	f := newFixture(b, 1)
	putRecords(b, f.Store, 10_000, 1, 10)
	base := f.Snapshot()
	putRecords(b, f.Store, 8, 2, 10)
	for b.Loop() {
		changeCount := 0
		for range f.Snapshot().Diff(base, wholeRing) {
			changeCount++
		}
		require.Equal(b, 8, changeCount)
	}
}
