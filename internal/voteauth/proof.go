package voteauth

import (
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// Proof authenticates the votes of several members for one read. It takes 32 bytes for each voter, and a Merkle path for
// each set of voters that agree on all reads of the round.
type Proof struct {
	// Voters are the slots for which the forwarder claims a signature.
	Voters   ring.Slots
	branches []branch
	// aggregate has the signatures in the order of branches, and of the slots within each.
	aggregate identity.Aggregate
}

// branch is the path from the leaf of the read to the root that voters have signed.
type branch struct {
	voters ring.Slots
	path   []ring.Hash
}

// Code implements wire.Value.
func (p *Proof) Code(c *wire.Codec) {
	wire.SliceFunc(c, &p.branches, ring.MaxGroupSize, func(c *wire.Codec, b *branch) {
		wire.Uint(c, &b.voters)
		wire.Slice(c, &b.path, maxPathLength)
	})
	wire.SliceFunc(c, &p.aggregate.Points, ring.MaxGroupSize, func(c *wire.Codec, point *[32]byte) { c.Fixed(point[:]) })
	c.Fixed(p.aggregate.Sum[:])
	if c.IsDecoding() {
		p.Voters = p.getSigners()
		c.Require(len(p.aggregate.Points) == p.Voters.Count(), "voter and signature counts differ")
	}
}

func (p *Proof) getSigners() (signers ring.Slots) {
	for _, b := range p.branches {
		signers |= b.voters
	}
	return signers
}
