// Package timebound measures time as the age of an origin, an instant that the supervisor has named.
// A process knows a lower and an upper bound of that age, which rely only on the rate of its
// monotonic clock. Package certified gives the rules.
package timebound

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

const (
	// MaxOrigins is the number of origins that a process keeps.
	MaxOrigins = 4
	// Unbounded is the upper bound of an age for which none is known. It is about 35 years.
	Unbounded = time.Millisecond << 40
)

type (
	// OriginID names an origin. The ages of different origins are not comparable.
	OriginID [8]byte
	// Nonce shows that a reply was made after the requester drew it.
	Nonce [12]byte
)

// Code implements wire.Value.
func (id *OriginID) Code(c *wire.Codec) { c.Fixed(id[:]) }

// Code implements wire.Value.
func (n *Nonce) Code(c *wire.Codec) { c.Fixed(n[:]) }

// CodeAge codes a duration from 0 to Unbounded, rounded down to milliseconds.
func CodeAge(c *wire.Codec, age *time.Duration) {
	milliseconds := uint64(min(*age, Unbounded).Milliseconds())
	wire.Uint(c, &milliseconds)
	c.Require(milliseconds <= uint64(Unbounded.Milliseconds()), "age out of range")
	if c.IsDecoding() {
		*age = time.Duration(milliseconds) * time.Millisecond
	}
}

// Bounds enclose the age of an origin at one instant.
type Bounds struct {
	Origin           OriginID
	Earliest, Latest time.Duration
}

// Code implements wire.Value. It rounds outwards.
func (b *Bounds) Code(c *wire.Codec) {
	b.Origin.Code(c)
	CodeAge(c, &b.Earliest)
	latest := b.Latest + time.Millisecond - 1
	if CodeAge(c, &latest); c.IsDecoding() {
		b.Latest = latest
	}
}

// Advance returns the bounds after at least minElapsed and at most maxElapsed, as measured on a
// monotonic clock. Negative durations give the bounds of an earlier instant.
func (b Bounds) Advance(minElapsed, maxElapsed time.Duration) Bounds {
	b.Earliest += ring.SubtractDrift(minElapsed)
	if b.Latest < Unbounded {
		b.Latest += ring.AddDrift(maxElapsed)
	}
	return b
}

// ComputeDrift returns the width that the age of the origin has added to everybody's bounds.
func (b Bounds) ComputeDrift() time.Duration {
	return ring.AddDrift(b.Earliest) - ring.SubtractDrift(b.Earliest)
}

// IsTooOld reports whether drift takes over half of a certificate's lifetime, which happens in a long
// outage of the supervisor. Groups then stop certifying, and readers ask quorums.
func (b Bounds) IsTooOld(lifetime time.Duration) bool { return b.ComputeDrift() > lifetime/2 }

// Reading holds the bounds of several origins at one instant.
type Reading []Bounds

// Code implements wire.Value.
func (r *Reading) Code(c *wire.Codec) { wire.Slice(c, (*[]Bounds)(r), MaxOrigins) }

// Find returns the bounds of origin. Without any, Latest is Unbounded.
func (r Reading) Find(origin OriginID) (bounds Bounds, found bool) {
	for _, bounds := range r {
		if bounds.Origin == origin {
			return bounds, true
		}
	}
	return Bounds{Origin: origin, Latest: Unbounded}, false
}

// Advance returns a copy of r after Bounds.Advance.
func (r Reading) Advance(minElapsed, maxElapsed time.Duration) Reading {
	advanced := make(Reading, len(r))
	for index, bounds := range r {
		advanced[index] = bounds.Advance(minElapsed, maxElapsed)
	}
	return advanced
}

// Combine returns the narrowest bounds that rank of the readings imply. They are correct if fewer
// than rank readings are wrong.
func Combine(readings []Reading, rank int) (combined Reading) {
	isSeen := map[OriginID]bool{}
	for _, first := range slices.Concat(readings...) {
		if isSeen[first.Origin] {
			continue
		}
		isSeen[first.Origin] = true
		var earliest, latest []time.Duration
		for _, reading := range readings {
			if bounds, found := reading.Find(first.Origin); found {
				earliest, latest = append(earliest, bounds.Earliest), append(latest, bounds.Latest)
			}
		}
		if len(earliest) >= rank {
			slices.Sort(earliest)
			slices.Sort(latest)
			combined = append(combined, Bounds{first.Origin, earliest[len(earliest)-rank], latest[rank-1]})
		}
	}
	return combined
}
