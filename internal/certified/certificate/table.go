package certificate

import (
	"crypto/sha256"
	"fmt"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// Signer is a member and its BLS key.
type Signer struct {
	ID  identity.ID
	Key bls.PublicKey
}

// Code implements wire.Value.
func (s *Signer) Code(c *wire.Codec) {
	s.ID.Code(c)
	s.Key.Code(c)
}

// KeyTable holds what a Header commits to. Collectors and servers build multisignatures from it. It
// is immutable once shared.
type KeyTable struct {
	// Chain is nil in the empty table.
	Chain *Chain
	// Signers is indexed by slot. Only the slots of the Header count.
	Signers [ring.MaxGroupSize]Signer
}

// GetHeader returns the Header of t, which is zero for the empty table.
func (t *KeyTable) GetHeader() *Header {
	if t.Chain == nil {
		return new(Header)
	}
	return t.Chain.GetHeader()
}

// Verify checks the chain of t, and that the signers are those of its Header.
func (t *KeyTable) Verify(network *ring.Network) error {
	header := t.GetHeader()
	if t.buildTree()[1] != header.KeyRoot || hashMembers(header.Slots, t.getID) != header.MembersHash {
		return fmt.Errorf("%w: the signers do not match the header of %s", ring.ErrUnproven, header.Ref)
	}
	return t.Chain.Verify(network)
}

// ListMembers returns the slots of t whose signers are members of config.
func (t *KeyTable) ListMembers(config *ring.Config) (members ring.Slots) {
	for slot := range t.GetHeader().Slots.All() {
		if config.FindSlot(t.getID(slot)) >= 0 {
			members = members.With(slot)
		}
	}
	return members
}

// FindSlot returns the slot of id in t, or -1.
func (t *KeyTable) FindSlot(id identity.ID) int {
	for slot := range t.GetHeader().Slots.All() {
		if t.getID(slot) == id {
			return slot
		}
	}
	return -1
}

// BuildMultisignature returns the Multisignature for sum, the sum of the shares of signers.
func (t *KeyTable) BuildMultisignature(signers ring.Slots, sum bls.Signature) Multisignature {
	return Multisignature{t.proveKeys(t.GetHeader().Slots &^ signers), sum}
}

func (t *KeyTable) proveKeys(slots ring.Slots) KeyProof {
	proof, tree := KeyProof{Slots: slots, Keys: t.listKeys(slots)}, t.buildTree()
	for _, index := range listSiblingIndexes(slots, 1, ring.MaxGroupSize) {
		proof.Siblings = append(proof.Siblings, tree[index])
	}
	return proof
}

func (t *KeyTable) buildTree() *keyTree {
	tree, slots := new(keyTree), t.GetHeader().Slots
	tree.fill(slots, t.listKeys(slots))
	return tree
}

func (t *KeyTable) listKeys(slots ring.Slots) (keys []bls.PublicKey) {
	for slot := range (slots & t.GetHeader().Slots).All() {
		keys = append(keys, t.Signers[slot].Key)
	}
	return keys
}

func (t *KeyTable) getID(slot int) identity.ID { return t.Signers[slot].ID }

// hashMembers returns Header.MembersHash, which is zero without slots. It calls getID in slot order.
func hashMembers(slots ring.Slots, getID func(slot int) identity.ID) (hash ring.Hash) {
	for slot := range slots.All() {
		id := getID(slot)
		hash = sha256.Sum256(append(hash[:], id[:]...))
	}
	return hash
}
