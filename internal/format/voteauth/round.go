package voteauth

import (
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

// Round is the side of a forwarder. It holds the authenticators of one round. The zero value is empty.
type Round struct {
	tags   [ring.MaxGroupSize][]tag
	voters ring.Slots
}

// Add stores the authenticator of the member in slot, and reports whether it covers itemCount items. It cannot verify a tag.
func (r *Round) Add(slot, itemCount int, a Authenticator) bool {
	if len(a.tags) != itemCount {
		return false
	}
	r.tags[slot], r.voters = a.tags, r.voters.With(slot)
	return true
}

// Prove returns the proof for the read with itemIndex.
func (r *Round) Prove(itemIndex int) Proof {
	proof := Proof{Voters: r.voters}
	proof.tags = make([]tag, 0, proof.Voters.Count())
	for slot := range proof.Voters.All() {
		proof.tags = append(proof.tags, r.tags[slot][itemIndex])
	}
	return proof
}

// HasTag reports whether p holds, for slot, the tag of a, which covers one item. A member can thus verify its own vote.
func (p *Proof) HasTag(slot int, a Authenticator) bool {
	return p.Voters.Has(slot) && len(a.tags) == 1 && p.tags[(p.Voters&(1<<slot-1)).Count()] == a.tags[0]
}
