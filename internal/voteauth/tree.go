package voteauth

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"pollen.example/pollen/internal/ring"
)

const (
	rootDomain             = "pollen round root v1\x00"
	leafPrefix, nodePrefix = 0, 1
	maxPathLength          = 6
)

// tree holds the levels of a Merkle tree, from the leaves to the root. A node without a sibling moves up unchanged.
type tree [][]ring.Hash

func buildTree(items []Item) tree {
	level := make([]ring.Hash, len(items))
	for index, item := range items {
		level[index] = hashLeaf(item)
	}
	levels := tree{level}
	for len(level) > 1 {
		parents := make([]ring.Hash, 0, (len(level)+1)/2)
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 1 {
				parents = append(parents, pair[0])
			} else {
				parents = append(parents, hashPair(pair[0], pair[1]))
			}
		}
		levels, level = append(levels, parents), parents
	}
	return levels
}

func (t tree) getRoot() ring.Hash { return t[len(t)-1][0] }

func (t tree) getPath(itemIndex int) (path []ring.Hash) {
	for height, level := range t {
		sibling := itemIndex>>height ^ 1
		if sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

func computeRoot(item Item, path []ring.Hash) ring.Hash {
	node := hashLeaf(item)
	for _, sibling := range path {
		node = hashPair(node, sibling)
	}
	return node
}

func hashLeaf(item Item) ring.Hash { return hashParts(leafPrefix, item.Challenge[:], item.Digest[:]) }

// hashPair sorts its arguments, so a path needs no directions.
func hashPair(left, right ring.Hash) ring.Hash {
	if bytes.Compare(left[:], right[:]) > 0 {
		left, right = right, left
	}
	return hashParts(nodePrefix, left[:], right[:])
}

func hashParts(prefix byte, first, second []byte) ring.Hash {
	input := append(make([]byte, 0, 1+2*sha256.Size), prefix)
	return sha256.Sum256(append(append(input, first...), second...))
}

func buildMessage(networkID [32]byte, root ring.Hash) []byte {
	return slices.Concat([]byte(rootDomain), networkID[:], root[:])
}
