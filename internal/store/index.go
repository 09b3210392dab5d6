package store

import (
	"bytes"
	"slices"
	"sort"

	"pollen.example/pollen/internal/keyspace"
)

const (
	// MaxLeafSize is the largest number of records in a leaf of the Merkle tree.
	MaxLeafSize = 64
	// Fanout is the largest number of children of a prefix.
	Fanout     = 1 << nibbleBits
	nibbleBits = 4
	// leafGrowth is the number of entries by which a full leaf grows. Doubling would waste a
	// third of the index.
	leafGrowth = 4
)

// IsLeaf reports whether a prefix with recordCount records is a leaf of the Merkle tree.
func IsLeaf(prefix keyspace.Prefix, recordCount uint64) bool {
	return recordCount <= MaxLeafSize || prefix.Length == keyspace.MaxPrefixLength
}

// SplitPrefix returns the children of prefix in the Merkle tree, in key order: its extensions to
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

// node is a node of the index, a radix-16 trie that is also the Merkle tree. It has entries if
// IsLeaf holds for it and children otherwise, so its shape depends only on the set of keys.
type node struct {
	// entries are sorted by key.
	entries                []Entry
	children               []node
	recordCount, byteCount uint64
	// digest is zero until it is computed.
	digest Digest
}

// extractNibble returns the four bits of key that follow its first bitCount bits.
func extractNibble(key *keyspace.Key, bitCount uint8) int {
	return int(key[bitCount/8] >> (nibbleBits - bitCount%8) % Fanout)
}

// search returns the index of the first entry at or after key, and whether it has that key.
func (n *node) search(key *keyspace.Key) (int, bool) {
	return sort.Find(len(n.entries), func(index int) int { return bytes.Compare(key[:], n.entries[index].Key[:]) })
}

func (n *node) find(key keyspace.Key) *Entry {
	for length := uint8(0); n.children != nil; length += nibbleBits {
		n = &n.children[extractNibble(&key, length)]
	}
	if index, found := n.search(&key); found {
		return &n.entries[index]
	}
	return nil
}

// insert adds or replaces entry below n, whose prefix has the given length.
func (n *node) insert(entry *Entry, length uint8) {
	if n.children != nil {
		n.children[extractNibble(&entry.Key, length)].insert(entry, length+nibbleBits)
	} else if index, found := n.search(&entry.Key); found {
		n.entries[index] = *entry
	} else {
		if len(n.entries) == cap(n.entries) {
			n.entries = append(make([]Entry, 0, len(n.entries)+leafGrowth), n.entries...)
		}
		n.entries = slices.Insert(n.entries, index, *entry)
		if !IsLeaf(entry.Key.Prefix(length), uint64(len(n.entries))) {
			n.split(length)
		}
	}
	n.refreshTotals()
}

func (n *node) split(length uint8) {
	entries := n.entries
	n.entries, n.children = nil, make([]node, Fanout)
	for index := range entries {
		n.insert(&entries[index], length)
	}
}

// refreshTotals recomputes the counts of n and invalidates its digest.
func (n *node) refreshTotals() {
	n.recordCount, n.byteCount, n.digest = uint64(len(n.entries)), 0, Digest{}
	for index := range n.entries {
		n.byteCount += uint64(n.entries[index].Size)
	}
	for index := range n.children {
		n.recordCount += n.children[index].recordCount
		n.byteCount += n.children[index].byteCount
	}
}

// selectRange returns a node with exactly the records of prefix below the root n. It shares
// entries and children with the index, and may have children although it is a leaf.
func (n *node) selectRange(prefix keyspace.Prefix) *node {
	firstKey, length := prefix.FirstKey(), uint8(0)
	for ; n.children != nil && length+nibbleBits <= prefix.Length; length += nibbleBits {
		n = &n.children[extractNibble(&firstKey, length)]
	}
	if length == prefix.Length {
		return n
	}
	selected := new(node)
	if n.children != nil {
		selected.children = n.children[extractNibble(&firstKey, length):][:Fanout>>(prefix.Length-length)]
	} else {
		first, _ := n.search(&firstKey)
		rest := n.entries[first:]
		selected.entries = rest[:sort.Search(len(rest), func(index int) bool { return !prefix.Contains(rest[index].Key) })]
	}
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
	for index := range n.children {
		if !n.children[index].walk(visit) {
			return false
		}
	}
	return true
}

// deleteOutside removes the entries that are in none of keep from n, the node of prefix.
func (n *node) deleteOutside(keep []keyspace.Prefix, prefix keyspace.Prefix) {
	if slices.ContainsFunc(keep, func(kept keyspace.Prefix) bool { return kept.Covers(prefix) }) {
		return
	}
	for index := range n.children {
		n.children[index].deleteOutside(keep, prefix.Extend(uint64(index), nibbleBits))
	}
	n.refreshTotals()
	if !IsLeaf(prefix, n.recordCount) && n.children != nil {
		return
	}
	var entries []Entry
	n.walk(func(entry *Entry) bool {
		if slices.ContainsFunc(keep, func(kept keyspace.Prefix) bool { return kept.Contains(entry.Key) }) {
			entries = append(entries, *entry)
		}
		return true
	})
	n.entries, n.children = entries, nil
	n.refreshTotals()
}
