package store

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

const keyBitCount = 8 * len(keyspace.Key{})

// Proof is a Merkle path that proves which version of a key a Digest holds, or that it holds none.
type Proof struct {
	// Siblings are the Digests beside the key's path, from the prefix down to the first subtree
	// with at most one record.
	Siblings []Digest
	// Version is that of the subtree's record, or zero if the subtree is empty.
	Version record.Version
	// OtherKey is the key of the subtree's record if it differs from the proven key.
	OtherKey *keyspace.Key
}

// Code implements wire.Value.
func (p *Proof) Code(c *wire.Codec) {
	wire.Slice(c, &p.Siblings, keyBitCount)
	p.Version.Code(c)
	wire.Optional(c, &p.OtherKey)
}

// Prove returns the Proof of key under the Digest of prefix, which must contain key.
func (s Index) Prove(prefix keyspace.Prefix, key keyspace.Key) (proof Proof) {
	n, depth := s.root.selectRange(prefix), int(prefix.Length)
	for ; n.children != nil; depth++ {
		bit := extractBit(&key, depth)
		proof.Siblings = append(proof.Siblings, n.children[1-bit].computeDigest(depth+1))
		n = &n.children[bit]
	}
	entries := n.entries
	for ; len(entries) > 1; depth++ {
		halves, bit := partitionEntries(entries, depth), extractBit(&key, depth)
		proof.Siblings = append(proof.Siblings, hashEntries(halves[1-bit], depth+1))
		entries = halves[bit]
	}
	if len(entries) == 1 {
		proof.Version = entries[0].Version
		if entries[0].Key != key {
			proof.OtherKey = new(entries[0].Key)
		}
	}
	return proof
}

// Verify returns the version of key under root, the Digest of prefix. It is zero for an absent key.
func (p *Proof) Verify(root Digest, prefix keyspace.Prefix, key keyspace.Key) (version record.Version, isValid bool) {
	if !prefix.Contains(key) || int(prefix.Length)+len(p.Siblings) > keyBitCount {
		return record.Version{}, false
	}
	var digest Digest
	if p.Version.Sequence != 0 {
		leaf := Entry{Key: key, Version: p.Version}
		if p.OtherKey != nil {
			leaf.Key = *p.OtherKey
		}
		digest = hashLeaf(&leaf)
		if leaf.Key == key {
			version = p.Version
		}
	}
	for index, sibling := range slices.Backward(p.Siblings) {
		halves := [2]Digest{sibling, sibling}
		halves[extractBit(&key, int(prefix.Length)+index)] = digest
		digest = hashBranch(halves)
	}
	if digest != root {
		return record.Version{}, false
	}
	return version, true
}
