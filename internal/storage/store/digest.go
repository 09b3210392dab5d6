package store

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// Tags that separate the two kinds of Merkle node.
const (
	leafTag = iota
	branchTag
)

// hashInputSize is the largest input of one hash in the Merkle tree.
const hashInputSize = 1 + 2*sha256.Size

// Digest is a Merkle hash of the keys and versions in a prefix: zero for no record, the hash of
// the key and version for one record, and otherwise the hash of the Digests of both halves.
type Digest [sha256.Size]byte

// Code implements wire.Value.
func (d *Digest) Code(c *wire.Codec) { c.Fixed(d[:]) }

// Digest returns the Merkle hash of prefix. It depends only on the keys and versions in prefix,
// so pruning does not change it. After a write, only the path to the changed bucket is hashed.
func (s *Store) Digest(prefix keyspace.Prefix) Digest { return Index{s.index}.Digest(prefix) }

// AppendIdentity appends the fixed-size encoding of the key and the version of e.
func (e *Entry) AppendIdentity(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, e.Key[:]...), e.Version.Sequence)
	return append(buffer, e.Version.Hash[:]...)
}

func hashLeaf(entry *Entry) Digest {
	return sha256.Sum256(entry.AppendIdentity(append(make([]byte, 0, hashInputSize), leafTag)))
}

func hashBranch(halves [2]Digest) Digest {
	buffer := append(make([]byte, 0, hashInputSize), branchTag)
	return sha256.Sum256(append(append(buffer, halves[0][:]...), halves[1][:]...))
}

// partitionEntries divides sorted entries, which share their first depth bits, by the next bit.
func partitionEntries(entries []Entry, depth int) [2][]Entry {
	middle := sort.Search(len(entries), func(index int) bool { return extractBit(&entries[index].Key, depth) == 1 })
	return [2][]Entry{entries[:middle], entries[middle:]}
}

// hashEntries returns the Digest of sorted entries, which share their first depth bits.
func hashEntries(entries []Entry, depth int) Digest {
	switch len(entries) {
	case 0:
		return Digest{}
	case 1:
		return hashLeaf(&entries[0])
	}
	halves := partitionEntries(entries, depth)
	return hashBranch([2]Digest{hashEntries(halves[0], depth+1), hashEntries(halves[1], depth+1)})
}

// computeDigest returns the Digest of n, which is at depth.
func (n *node) computeDigest(depth int) Digest {
	switch {
	case n.digest != Digest{}:
	case n.children == nil:
		n.digest = hashEntries(n.entries, depth)
	default:
		n.digest = hashBranch([2]Digest{n.children[0].computeDigest(depth + 1), n.children[1].computeDigest(depth + 1)})
	}
	return n.digest
}
