package store

import (
	"bytes"
	"iter"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
)

// Index is an immutable set of index entries. It shares memory with the Store and with other
// Indexes, and belongs to the Store's thread. It holds no record values. The zero Index is empty.
type Index struct{ root node }

// NewIndex is a faster Index{}.With for entries whose keys ascend. It may modify entries.
func NewIndex(entries []Entry) Index {
	root := buildNode(slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Version.Sequence == 0 }), 0)
	root.isShared = true
	return Index{root}
}

// Snapshot returns the current index, in constant time.
func (s *Store) Snapshot() Index {
	s.index.isShared = true
	return Index{s.index}
}

// Lookup returns the entry of key.
func (s Index) Lookup(key keyspace.Key) (Entry, bool) {
	if entry := s.root.find(key); entry != nil {
		return *entry, true
	}
	return Entry{}, false
}

// Entries iterates over prefix in key order.
func (s Index) Entries(prefix keyspace.Prefix) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		s.root.selectRange(prefix).walk(func(entry *Entry) bool { return yield(*entry) })
	}
}

// Usage returns the number of records in prefix and the total size of their encodings.
func (s Index) Usage(prefix keyspace.Prefix) (recordCount, byteCount uint64) {
	selected := s.root.selectRange(prefix)
	return selected.recordCount, selected.byteCount
}

// Digest returns the Merkle hash of prefix.
func (s Index) Digest(prefix keyspace.Prefix) Digest {
	return s.root.selectRange(prefix).computeDigest(int(prefix.Length))
}

// With returns an Index in which each of entries replaces the entry of its key, whatever their
// versions. An entry with the zero Version removes its key.
func (s Index) With(entries ...Entry) Index {
	for index := range entries {
		if entry := &entries[index]; entry.Version.Sequence != 0 {
			s.root.insert(entry, 0)
		} else if s.root.find(entry.Key) != nil {
			s.root.remove(&entry.Key, 0)
		}
	}
	s.root.isShared = true
	return s
}

// Without returns an Index that has no entry of key.
func (s Index) Without(key keyspace.Key) Index { return s.With(Entry{Key: key}) }

// Diff iterates, in key order, over the entries that base.With needs to have the versions of s in
// prefix. A key that only base has appears with the zero Version. It skips subtrees with equal Digests.
func (s Index) Diff(base Index, prefix keyspace.Prefix) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		s.root.selectRange(prefix).walkDiff(base.root.selectRange(prefix), int(prefix.Length), yield)
	}
}

func (n *node) walkDiff(base *node, depth int, yield func(Entry) bool) bool {
	switch {
	case n.isKnownEqual(base):
		return true
	case n.children == nil && base.children == nil:
		return walkEntryDiff(n.entries, base.entries, yield)
	case n.recordCount == base.recordCount && n.computeDigest(depth) == base.computeDigest(depth):
		return true
	}
	halves, baseHalves := n.getHalves(depth), base.getHalves(depth)
	return halves[0].walkDiff(&baseHalves[0], depth+1, yield) && halves[1].walkDiff(&baseHalves[1], depth+1, yield)
}

// isKnownEqual reports whether n and other share their memory or a computed Digest. It reads no entry.
func (n *node) isKnownEqual(other *node) bool {
	switch {
	case n.recordCount != other.recordCount:
		return false
	case n.recordCount == 0 || n.digest == other.digest && n.digest != Digest{}:
		return true
	}
	return n.children == other.children && (n.children != nil || &n.entries[0] == &other.entries[0])
}

// getHalves returns the children of n, which is at depth, or read-only halves of its bucket.
func (n *node) getHalves(depth int) *[2]node {
	if n.children != nil {
		return n.children
	}
	halves := new([2]node)
	for bit, entries := range partitionEntries(n.entries, depth) {
		halves[bit] = node{entries: entries, recordCount: uint64(len(entries))}
	}
	return halves
}

func walkEntryDiff(entries, base []Entry, yield func(Entry) bool) bool {
	for len(entries) > 0 || len(base) > 0 {
		var entry, previous Entry
		switch {
		case len(base) == 0 || len(entries) > 0 && bytes.Compare(entries[0].Key[:], base[0].Key[:]) < 0:
			entry, entries = entries[0], entries[1:]
		case len(entries) == 0 || entries[0].Key != base[0].Key:
			entry, previous, base = Entry{Key: base[0].Key}, base[0], base[1:]
		default:
			entry, previous, entries, base = entries[0], base[0], entries[1:], base[1:]
		}
		if entry.Version != previous.Version && !yield(entry) {
			return false
		}
	}
	return true
}
