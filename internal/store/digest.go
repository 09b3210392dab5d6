package store

import (
	"crypto/sha256"
	"encoding/binary"

	"pollen.example/pollen/internal/keyspace"
)

// Tags that separate the two kinds of Merkle node.
const (
	leafTag = iota
	branchTag
)

// Digest is a Merkle hash of the keys and versions in a prefix. That of an empty prefix is zero.
type Digest [sha256.Size]byte

// Digest returns the Merkle hash of prefix. It depends only on the keys and versions in prefix,
// so pruning does not change it. After a write, only the path to the changed leaf is hashed.
func (s *Store) Digest(prefix keyspace.Prefix) Digest {
	return s.index.selectRange(prefix).computeDigest()
}

// AppendIdentity appends the fixed-size encoding of the key and the version of e.
func (e *Entry) AppendIdentity(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, e.Key[:]...), e.Version.Sequence)
	return append(buffer, e.Version.Hash[:]...)
}

func (n *node) computeDigest() Digest {
	switch {
	case n.recordCount == 0 || n.digest != Digest{}:
	case n.children == nil || n.recordCount <= MaxLeafSize:
		n.digest = n.hashEntries()
	default:
		n.digest = n.hashChildren()
	}
	return n.digest
}

func (n *node) hashEntries() Digest {
	buffer := append(make([]byte, 0, 4096), leafTag)
	n.walk(func(entry *Entry) bool {
		buffer = entry.AppendIdentity(buffer)
		return true
	})
	return sha256.Sum256(buffer)
}

func (n *node) hashChildren() Digest {
	buffer := append(make([]byte, 0, 1+Fanout*sha256.Size), branchTag)
	for index := range n.children {
		digest := n.children[index].computeDigest()
		buffer = append(buffer, digest[:]...)
	}
	return sha256.Sum256(buffer)
}
