package aggregation

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

const nonceTreeDomain = "pollen nonce tree v1\x00"

// hashPair returns the parent of two nodes. It sorts them, so a path needs no directions: it has
// to show only that the root was computed after the leaf existed.
func hashPair(left, right ring.Hash) ring.Hash {
	if bytes.Compare(left[:], right[:]) > 0 {
		left, right = right, left
	}
	return sha256.Sum256(slices.Concat([]byte(nonceTreeDomain), left[:], right[:]))
}

// buildNonceTree returns the Merkle root of at least one nonce, and the path of each.
func buildNonceTree(nonces []ring.Hash) (root ring.Hash, paths [][]ring.Hash) {
	if len(nonces) == 1 {
		return nonces[0], [][]ring.Hash{nil}
	}
	middle := len(nonces) / 2
	left, leftPaths := buildNonceTree(nonces[:middle])
	right, rightPaths := buildNonceTree(nonces[middle:])
	for _, path := range leftPaths {
		paths = append(paths, append(path, right))
	}
	for _, path := range rightPaths {
		paths = append(paths, append(path, left))
	}
	return hashPair(left, right), paths
}

// ComputeRoot returns the root to which path leads from nonce.
func ComputeRoot(nonce ring.Hash, path []ring.Hash) ring.Hash {
	for _, sibling := range path {
		nonce = hashPair(nonce, sibling)
	}
	return nonce
}
