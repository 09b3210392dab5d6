package voteauth

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
)

// Round is the side of a forwarder. It holds the authenticators of one round.
type Round struct {
	networkID      [32]byte
	replies        [ring.MaxGroupSize]*reply
	pending, valid ring.Slots
	// variants are the distinct lists of items. Usually all members have the same.
	variants []*variant
	// aggregate is that of the latest proof, whose voters are aggregated.
	aggregate  identity.Aggregate
	aggregated ring.Slots
}

type variant struct {
	items   []Item
	tree    tree
	message []byte
	voters  ring.Slots
}

type reply struct {
	statement identity.Statement
	signature identity.Signature
}

// NewRound returns an empty Round.
func NewRound(networkID [32]byte) *Round { return &Round{networkID: networkID} }

// Add stores the authenticator of the member in slot, for 1 to MaxItems items with that member's digests. Only the first
// call for a slot has an effect.
func (r *Round) Add(slot int, member identity.ID, items []Item, a Authenticator) {
	if r.replies[slot] != nil {
		return
	}
	v := r.openVariant(items)
	v.voters, r.pending = v.voters.With(slot), r.pending.With(slot)
	r.replies[slot] = &reply{identity.Statement{Signer: member, Message: v.message}, a.Signature}
}

func (r *Round) openVariant(items []Item) *variant {
	for _, v := range r.variants {
		if slices.Equal(v.items, items) {
			return v
		}
	}
	v := &variant{items: slices.Clone(items), tree: buildTree(items)}
	v.message = buildMessage(r.networkID, v.tree.getRoot())
	r.variants = append(r.variants, v)
	return v
}

// Check verifies the authenticators that were added since its last call, and returns the slots with an invalid one.
// One call for many authenticators costs half as much as one for each.
func (r *Round) Check() (invalid ring.Slots) {
	if !verifySignatures(r.collectSignatures(r.pending, nil, nil)) {
		for slot := range r.pending.All() {
			if !verifySignatures(r.collectSignatures(ring.Slots(0).With(slot), nil, nil)) {
				invalid = invalid.With(slot)
			}
		}
	}
	r.valid, r.pending = r.valid|r.pending&^invalid, 0
	return invalid
}

// Prove returns the proof for the read with itemIndex, from those of slots that Check has accepted.
func (r *Round) Prove(itemIndex int, slots ring.Slots) Proof {
	proof := Proof{Voters: slots & r.valid}
	var statements []identity.Statement
	var signatures []identity.Signature
	for _, v := range r.variants {
		voters := v.voters & proof.Voters
		if voters != 0 {
			proof.branches = append(proof.branches, branch{voters, v.tree.getPath(itemIndex)})
			statements, signatures = r.collectSignatures(voters, statements, signatures)
		}
	}
	if r.aggregated != proof.Voters {
		r.aggregated, r.aggregate = proof.Voters, aggregateSignatures(statements, signatures)
	}
	proof.aggregate = r.aggregate
	return proof
}

// collectSignatures appends the replies of slots to statements and signatures.
func (r *Round) collectSignatures(slots ring.Slots, statements []identity.Statement, signatures []identity.Signature) ([]identity.Statement, []identity.Signature) {
	statements, signatures = slices.Grow(statements, slots.Count()), slices.Grow(signatures, slots.Count())
	for slot := range slots.All() {
		statements, signatures = append(statements, r.replies[slot].statement), append(signatures, r.replies[slot].signature)
	}
	return statements, signatures
}
