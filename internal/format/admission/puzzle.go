package admission

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"pollen.example/pollen/internal/format/wire"
)

// Bounds of Puzzle.Work.
const (
	MinWork = 1 << 4
	MaxWork = 1 << 20
)

// Puzzle is a proof-of-work task for one peer at one address. The issuer keeps no state for it.
// It is sent only to that address, so a solution also verifies the address.
type Puzzle struct {
	// IssuedAt is the issuer's monotonic time in nanoseconds.
	IssuedAt uint64
	// Work is the expected number of SHA-256 evaluations that a solution takes.
	Work uint32
	// Tag authenticates the other fields, the peer and its address.
	Tag [16]byte
}

// Code implements wire.Value.
func (p *Puzzle) Code(c *wire.Codec) {
	wire.Uint(c, &p.IssuedAt)
	wire.Uint(c, &p.Work)
	c.Require(p.Work >= MinWork && p.Work <= MaxWork, "puzzle work out of range")
	c.Fixed(p.Tag[:])
}

// IsSolvedBy reports whether nonce solves p.
func (p *Puzzle) IsSolvedBy(nonce uint64) bool {
	var input [len(p.Tag) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], p.Tag[:]):], nonce)
	digest := sha256.Sum256(input[:])
	return binary.BigEndian.Uint64(digest[:]) <= math.MaxUint64/uint64(p.Work)
}

// Search tries nonceCount nonces from firstNonce and returns the first solution among them.
func (p *Puzzle) Search(firstNonce, nonceCount uint64) (nonce uint64, found bool) {
	for offset := range nonceCount {
		if p.IsSolvedBy(firstNonce + offset) {
			return firstNonce + offset, true
		}
	}
	return 0, false
}
