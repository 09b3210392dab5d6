package store

import (
	"iter"

	"pollen.example/pollen/internal/keyspace"
)

// Index is an immutable set of index entries. It shares memory with the Store and with other
// Indexes, and belongs to the Store's thread. It holds no record values. The zero Index is empty.
type Index struct{ root node }

// Snapshot returns the current index, in constant time.
func (s *Store) Snapshot() Index {
	s.index.isShared = true
	return Index{s.index}
}

// SetWriteObserver makes Put run observer just before it stores a version. It must not change the Store.
func (s *Store) SetWriteObserver(observer func()) { s.beforePut = observer }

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

// Diff iterates over the entries that base.With needs to have the versions of s in prefix. A key
// that only base has appears with the zero Version. It skips subtrees with equal Digests.
func (s Index) Diff(base Index, prefix keyspace.Prefix) iter.Seq[Entry] {
	return func(yield func(Entry) bool) { s.walkDiff(base, prefix, yield) }
}

func (s Index) walkDiff(base Index, prefix keyspace.Prefix, yield func(Entry) bool) bool {
	if s.Digest(prefix) == base.Digest(prefix) {
		return true
	}
	if recordCount, _ := s.Usage(prefix); recordCount > bucketSize && prefix.Length < keyspace.MaxPrefixLength {
		return s.walkDiff(base, prefix.Extend(0, 1), yield) && s.walkDiff(base, prefix.Extend(1, 1), yield)
	}
	for entry := range s.Entries(prefix) {
		if previous, _ := base.Lookup(entry.Key); previous.Version != entry.Version && !yield(entry) {
			return false
		}
	}
	for entry := range base.Entries(prefix) {
		if _, found := s.Lookup(entry.Key); !found && !yield(Entry{Key: entry.Key}) {
			return false
		}
	}
	return true
}
