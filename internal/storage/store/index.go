package store

import (
	"bytes"
	"slices"
	"sort"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

const (
	// MaxLeafSize is the largest number of records in a prefix that IsLeaf accepts.
	MaxLeafSize = 64
	nibbleBits  = 4
	// bucketSize is the largest number of entries in a node of the index.
	bucketSize = 32
	// bucketGrowth is the number of entries by which a full bucket grows. Doubling would waste a
	// third of the index.
	bucketGrowth = 4
)

// IsLeaf reports whether a prefix with recordCount records is processed whole instead of split.
func IsLeaf(prefix keyspace.Prefix, recordCount uint64) bool {
	return recordCount <= MaxLeafSize || prefix.Length == keyspace.MaxPrefixLength
}

// SplitPrefix returns the extensions of prefix, in key order, to
// the next multiple of four bits. A prefix of the maximum length has none.
func SplitPrefix(prefix keyspace.Prefix) []keyspace.Prefix {
	if prefix.Length == keyspace.MaxPrefixLength {
		return nil
	}
	bitCount := nibbleBits - prefix.Length%nibbleBits
	children := make([]keyspace.Prefix, 1<<bitCount)
	for index := range children {
		children[index] = prefix.Extend(uint64(index), bitCount)
	}
	return children
}

// node is a node of the index, a copy-on-write binary trie. A node with at most bucketSize records
// is a bucket of entries, and any other has children.
type node struct {
	// entries are sorted by key.
	entries                []Entry
	children               *[2]node
	recordCount, byteCount uint64
	// liveCount and liveByteCount leave out the headers.
	liveCount, liveByteCount uint64
	// promiseCount includes the fences. repeatedCount counts those whose name has an entry with a lower role.
	promiseCount, repeatedCount uint64
	// digest is zero until it is computed.
	digest Digest
	// isShared means that a snapshot may refer to entries or children.
	isShared bool
}

// extractBit returns the bit of key that follows its first depth bits.
func extractBit(key *keyspace.Key, depth int) int { return int(key[depth/8] >> (7 - depth%8) & 1) }

// search returns the index of the first entry at or after key, and whether it has that key.
func (n *node) search(key *keyspace.Key) (int, bool) {
	return sort.Find(len(n.entries), func(index int) int { return bytes.Compare(key[:], n.entries[index].Key[:]) })
}

func (n *node) find(key keyspace.Key) *Entry {
	for depth := 0; n.children != nil; depth++ {
		n = &n.children[extractBit(&key, depth)]
	}
	if index, found := n.search(&key); found {
		return &n.entries[index]
	}
	return nil
}

// unshare gives n its own copy of its entries or children, so that it may change them.
func (n *node) unshare() {
	switch {
	case !n.isShared:
	case n.children == nil:
		n.entries = slices.Clone(n.entries)
	default:
		n.children = new(*n.children)
		n.children[0].isShared, n.children[1].isShared = true, true
	}
	n.isShared = false
}

// insert adds or replaces entry below n, which is at depth.
func (n *node) insert(entry *Entry, depth int) {
	n.unshare()
	if n.children != nil {
		n.children[extractBit(&entry.Key, depth)].insert(entry, depth+1)
	} else if index, found := n.search(&entry.Key); found {
		n.entries[index] = *entry
	} else {
		if len(n.entries) == cap(n.entries) {
			n.entries = append(make([]Entry, 0, len(n.entries)+bucketGrowth), n.entries...)
		}
		n.entries = slices.Insert(n.entries, index, *entry)
		if len(n.entries) > bucketSize {
			*n = buildNode(n.entries, depth)
		}
	}
	n.refreshTotals()
}

// buildNode returns the node at depth that holds copies of entries, whose keys ascend.
func buildNode(entries []Entry, depth int) (n node) {
	if len(entries) <= bucketSize {
		n.entries = slices.Clone(entries)
	} else {
		n.children = new([2]node)
		for bit, half := range partitionEntries(entries, depth) {
			n.children[bit] = buildNode(half, depth+1)
		}
	}
	n.refreshTotals()
	return n
}

// remove deletes the existing entry of key below n, which is at depth.
func (n *node) remove(key *keyspace.Key, depth int) {
	n.unshare()
	switch {
	case n.children == nil:
		index, _ := n.search(key)
		n.entries = slices.Delete(n.entries, index, index+1)
	case n.recordCount == bucketSize+1:
		n.flatten(func(entry *Entry) bool { return entry.Key != *key })
	default:
		n.children[extractBit(key, depth)].remove(key, depth+1)
	}
	n.refreshTotals()
}

// flatten turns n into a bucket of the entries that isKept accepts.
func (n *node) flatten(isKept func(*Entry) bool) {
	var entries []Entry
	n.walk(func(entry *Entry) bool {
		if isKept(entry) {
			entries = append(entries, *entry)
		}
		return true
	})
	*n = node{entries: entries}
	n.refreshTotals()
}

// refreshTotals recomputes the counts of n and invalidates its digest.
func (n *node) refreshTotals() {
	n.recordCount, n.byteCount, n.digest = uint64(len(n.entries)), 0, Digest{}
	n.liveCount, n.liveByteCount, n.promiseCount, n.repeatedCount = 0, 0, 0, 0
	for index := range n.entries {
		size := uint64(n.entries[index].Size)
		n.byteCount += size
		if !n.entries[index].isHeader {
			n.liveCount, n.liveByteCount = n.liveCount+1, n.liveByteCount+size
		} else if n.entries[index].Role != record.RoleRecord {
			n.promiseCount++
			if n.hasLowerRole(&n.entries[index]) {
				n.repeatedCount++
			}
		}
	}
	if n.children != nil {
		n.recordCount = n.children[0].recordCount + n.children[1].recordCount
		n.byteCount = n.children[0].byteCount + n.children[1].byteCount
		n.promiseCount = n.children[0].promiseCount + n.children[1].promiseCount
		n.repeatedCount = n.children[0].repeatedCount + n.children[1].repeatedCount
		n.liveCount = n.children[0].liveCount + n.children[1].liveCount
		n.liveByteCount = n.children[0].liveByteCount + n.children[1].liveByteCount
	}
}

// selectRange returns a read-only node with exactly the records of prefix below the root n.
func (n *node) selectRange(prefix keyspace.Prefix) *node {
	firstKey, depth := prefix.FirstKey(), 0
	for ; n.children != nil && depth < int(prefix.Length); depth++ {
		n = &n.children[extractBit(&firstKey, depth)]
	}
	if depth == int(prefix.Length) {
		return n
	}
	first, _ := n.search(&firstKey)
	rest := n.entries[first:]
	selected := &node{entries: rest[:sort.Search(len(rest), func(index int) bool { return !prefix.Contains(rest[index].Key) })]}
	selected.refreshTotals()
	return selected
}

// walk visits the entries below n in key order, and reports whether visit always returned true.
func (n *node) walk(visit func(*Entry) bool) bool {
	for index := range n.entries {
		if !visit(&n.entries[index]) {
			return false
		}
	}
	return n.children == nil || n.children[0].walk(visit) && n.children[1].walk(visit)
}

// deleteOutside removes the entries that are in none of keep from n, the node of prefix.
func (n *node) deleteOutside(keep []keyspace.Prefix, prefix keyspace.Prefix) {
	if slices.ContainsFunc(keep, func(kept keyspace.Prefix) bool { return kept.Covers(prefix) }) {
		return
	}
	if n.children != nil && slices.ContainsFunc(keep, prefix.Covers) {
		n.unshare()
		for index := range n.children {
			n.children[index].deleteOutside(keep, prefix.Extend(uint64(index), 1))
		}
		n.refreshTotals()
		if n.recordCount > bucketSize {
			return
		}
	}
	n.flatten(func(entry *Entry) bool {
		return slices.ContainsFunc(keep, func(kept keyspace.Prefix) bool { return kept.Contains(entry.Key) })
	})
}
