package certificate

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// Multisignature is a signature by the keys of a Header, except the absent ones.
type Multisignature struct {
	Absent KeyProof
	Sum    bls.Signature
}

// Code implements wire.Value.
func (m *Multisignature) Code(c *wire.Codec) {
	m.Absent.Code(c)
	m.Sum.Code(c)
}

// Verify checks that at least threshold keys of header have signed message.
func (m *Multisignature) Verify(header *Header, message []byte, threshold int) error {
	if signerCount := (header.Slots &^ m.Absent.Slots).Count(); signerCount < threshold {
		return fmt.Errorf("%w: %d members of %s have signed, expected %d", ring.ErrUnproven, signerCount, header.Ref, threshold)
	}
	if !m.Absent.matchesHeader(header) || !bls.Verify(header.KeySum, m.Absent.Keys, message, m.Sum) {
		return fmt.Errorf("%w: invalid multisignature by members of %s", ring.ErrUnproven, header.Ref)
	}
	return nil
}

// KeyProof is a Merkle multiproof of some slots under Header.KeyRoot.
type KeyProof struct {
	Slots ring.Slots
	// Keys belong to those of Slots that the Header has, in slot order.
	Keys []bls.PublicKey
	// Siblings are the hashes of the largest subtrees without any of Slots, in slot order.
	Siblings []ring.Hash
}

// Code implements wire.Value.
func (p *KeyProof) Code(c *wire.Codec) {
	wire.Uint(c, &p.Slots)
	wire.Slice(c, &p.Keys, ring.MaxGroupSize)
	wire.Slice(c, &p.Siblings, ring.MaxGroupSize/2)
}

// OmitKeys returns p without the keys of known. The receiver must call RestoreKeys.
func (p KeyProof) OmitKeys(known ring.Slots) KeyProof {
	if len(p.Keys) != p.Slots.Count() {
		return p
	}
	keys := p.Keys
	p.Keys = nil
	for position, slot := range slices.Collect(p.Slots.All()) {
		if !known.Has(slot) {
			p.Keys = append(p.Keys, keys[position])
		}
	}
	return p
}

// RestoreKeys undoes OmitKeys(known.Slots). The keys are verified with p, so known needs no trust.
func (p *KeyProof) RestoreKeys(known KeyProof) {
	if len(known.Keys) != known.Slots.Count() || len(p.Keys) != (p.Slots&^known.Slots).Count() {
		return
	}
	for position, slot := range slices.Collect(p.Slots.All()) {
		if known.Slots.Has(slot) {
			p.Keys = slices.Insert(p.Keys, position, known.Keys[(known.Slots&(1<<slot-1)).Count()])
		}
	}
}

func (p *KeyProof) matchesHeader(header *Header) bool {
	root, isValid := p.computeRoot(header.Slots&p.Slots, p.Keys)
	return isValid && root == header.KeyRoot
}

// computeRoot returns the root of the tree in which occupied, a subset of p.Slots, hold keys and the
// rest of p.Slots are empty.
func (p *KeyProof) computeRoot(occupied ring.Slots, keys []bls.PublicKey) (root ring.Hash, isValid bool) {
	indexes := listSiblingIndexes(p.Slots, 1, ring.MaxGroupSize)
	if len(keys) != occupied.Count() || len(p.Siblings) != len(indexes) {
		return root, false
	}
	var tree keyTree
	for position, index := range indexes {
		tree[index] = p.Siblings[position]
	}
	tree.fill(occupied, keys)
	return tree[1], true
}

// keyTree is a complete binary tree over all slots, in heap order from index 1. A subtree without
// keys has the zero hash.
type keyTree [2 * ring.MaxGroupSize]ring.Hash

// fill sets the leaves of slots to keys, and hashes every node that has a non-zero child.
func (t *keyTree) fill(slots ring.Slots, keys []bls.PublicKey) {
	for position, slot := range slices.Collect(slots.All()) {
		t[ring.MaxGroupSize+slot] = sha256.Sum256(keys[position][:])
	}
	for index := ring.MaxGroupSize - 1; index > 0; index-- {
		if lower, upper := t[2*index], t[2*index+1]; lower != (ring.Hash{}) || upper != (ring.Hash{}) {
			t[index] = sha256.Sum256(append(lower[:], upper[:]...))
		}
	}
}

// listSiblingIndexes returns the largest subtrees without any of slots below the node at index, which
// spans width slots.
func listSiblingIndexes(slots ring.Slots, index, width int) []int {
	switch firstSlot := index*width - ring.MaxGroupSize; {
	case slots>>firstSlot<<(ring.MaxGroupSize-width) == 0:
		return []int{index}
	case width == 1:
		return nil
	}
	return append(listSiblingIndexes(slots, 2*index, width/2), listSiblingIndexes(slots, 2*index+1, width/2)...)
}
