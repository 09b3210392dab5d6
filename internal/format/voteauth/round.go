package voteauth

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// Proof authenticates the votes of several members for one read.
type Proof struct {
	// Voters are the slots for which the forwarder claims a tag.
	Voters ring.Slots
	// tags are in slot order.
	tags []tag
}

// Code implements wire.Value.
func (p *Proof) Code(c *wire.Codec) {
	wire.Uint(c, &p.Voters)
	wire.Slice(c, &p.tags, ring.MaxGroupSize)
	c.Require(len(p.tags) == p.Voters.Count(), "voter and tag counts differ")
}

// Round is the side of a forwarder. It holds the authenticators of one round.
type Round struct {
	tags                     [ring.MaxGroupSize][]tag
	added, malformed, usable ring.Slots
}

// NewRound returns an empty Round.
func NewRound([32]byte) *Round { return new(Round) }

// Add stores the authenticator of the member in slot, for 1 to MaxItems items with that member's digests. Only the first
// call for a slot has an effect.
func (r *Round) Add(slot int, _ identity.ID, items []Item, a Authenticator) {
	if r.added.Has(slot) {
		return
	}
	r.added = r.added.With(slot)
	if len(a.tags) == len(items) {
		r.tags[slot], r.usable = a.tags, r.usable.With(slot)
	} else {
		r.malformed = r.malformed.With(slot)
	}
}

// Check returns the slots with the wrong number of tags that were added since its last call. It cannot verify a tag.
func (r *Round) Check() (invalid ring.Slots) {
	invalid, r.malformed = r.malformed, 0
	return invalid
}

// Prove returns the proof for the read with itemIndex, from those of slots that have a tag.
func (r *Round) Prove(itemIndex int, slots ring.Slots) Proof {
	proof := Proof{Voters: slots & r.usable}
	proof.tags = make([]tag, 0, proof.Voters.Count())
	for slot := range proof.Voters.All() {
		proof.tags = append(proof.tags, r.tags[slot][itemIndex])
	}
	return proof
}
