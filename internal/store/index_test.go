package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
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
func computeReferenceDigest(sorted []Entry, prefix keyspace.Prefix) Digest {
	if len(sorted) == 0 {
		return Digest{}
	}
	if IsLeaf(prefix, uint64(len(sorted))) {
		buffer := []byte{leafTag}
		for _, entry := range sorted {
			buffer = entry.AppendIdentity(buffer)
		}
		return sha256.Sum256(buffer)
	}
	buffer := []byte{branchTag}
	for _, child := range SplitPrefix(prefix) {
		digest := computeReferenceDigest(filterEntries(sorted, child), child)
		buffer = append(buffer, digest[:]...)
	}
	return sha256.Sum256(buffer)
}

func TestIndexMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := new(Store)
	var entries []Entry
	for round := range 18 {
		for range 300 {
			// The shift concentrates keys, so that the trie reaches every depth.
			entry := Entry{Size: random.Uint32N(5000)}
			binary.BigEndian.PutUint64(entry.Key[:], random.Uint64()>>(random.UintN(4)*random.UintN(30)))
			entry.Key[31], entry.Version.Sequence = byte(random.Uint32()), random.Uint64()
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
				checkPrefix(t, s, prefix, filterEntries(entries, prefix))
			}
		}
	}
}

func checkPrefix(t *testing.T, s *Store, prefix keyspace.Prefix, expected []Entry) {
	require.True(t, slices.Equal(expected, slices.Collect(s.Entries(prefix))), "entries of %s", prefix)
	require.Equal(t, computeReferenceDigest(expected, prefix), s.Digest(prefix), "digest of %s", prefix)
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
