package statesync

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/storage/store"
)

// A sketch is a rateless invertible Bloom lookup table of an index (arXiv 2402.02668). Any leading part
// of two sketches that has about 1.4 symbols for each differing entry reveals those entries. Owners can
// make entries collide, so nothing that safety needs relies on a sketch.
type sketch []message.Symbol

const (
	// An item stands for an entry: the key bits that follow the prefix, and then bits of the version hash.
	itemKeyBits     = 40
	itemVersionBits = 64 - itemKeyBits
	// firstSymbolCount fills one datagram.
	firstSymbolCount = message.MaxSymbolCount / 16
	// maxCachedSketches is about the number of ranges that a busy peer holds.
	maxCachedSketches = 8
)

// addItem adds item to the symbol at each index i with probability 1 / (1 + i/2), or removes it if it
// is there. It returns the checksum of item.
func (s sketch) addItem(item uint64) (checksum uint32) {
	random := rand.NewPCG(item, item)
	checksum = uint32(random.Uint64())
	for index := 0.0; index < float64(len(s)); {
		s[int(index)].Items ^= item
		s[int(index)].Checksums ^= checksum
		index += math.Ceil((index + 1.5) * (1<<16/math.Sqrt(float64(random.Uint64()>>32)+0.5) - 1))
	}
	return checksum
}

// cachedSketch is the sketch of the index that was last compared in a prefix.
type cachedSketch struct {
	index  store.Index
	sketch sketch
}

// computeSketch returns the sketch of index, which is valid until the next call.
func (s *Summarizer) computeSketch(index store.Index, prefix keyspace.Prefix) sketch {
	cached, exists := s.sketches.Get(prefix)
	if !exists {
		cached.sketch = make(sketch, message.MaxSymbolCount)
	}
	for changed := range index.Diff(cached.index, prefix) {
		previous, _ := cached.index.Lookup(changed.Key)
		keyBits := binary.BigEndian.Uint64(changed.Key[:]) << prefix.Length >> itemVersionBits
		for _, entry := range [...]store.Entry{previous, changed} {
			if entry.Version.Sequence != 0 {
				cached.sketch.addItem(keyBits<<itemVersionBits | binary.BigEndian.Uint64(entry.Version.Hash[:])>>itemKeyBits)
			}
		}
	}
	s.sketches.Add(prefix, cachedSketch{index, cached.sketch})
	return cached.sketch
}

// decodeDifference returns the small parts of prefix that hold the differing entries, and whether
// remote has enough symbols to find them all. A part occurs twice if both indexes have a version in it.
func decodeDifference(remote, local sketch, prefix keyspace.Prefix) (parts []keyspace.Prefix, isComplete bool) {
	difference := slices.Clone(remote)
	for index := range difference {
		difference[index].Items ^= local[index].Items
		difference[index].Checksums ^= local[index].Checksums
	}
	var keyParts []uint64
	// The limit ends the cycles that invented symbols can cause.
	for previousCount := -1; previousCount < len(keyParts) && len(keyParts) < len(difference); {
		previousCount = len(keyParts)
		for index := range slices.Backward(difference) {
			if symbol := difference[index]; symbol.Checksums == sketch(nil).addItem(symbol.Items) {
				difference.addItem(symbol.Items)
				keyParts = append(keyParts, symbol.Items>>itemVersionBits)
			}
		}
	}
	slices.Sort(keyParts)
	for _, keyBits := range keyParts {
		parts = append(parts, prefix.Extend(keyBits, itemKeyBits))
	}
	return parts, difference[0] == message.Symbol{}
}
