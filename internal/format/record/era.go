package record

import "pollen.example/pollen/internal/format/wire"

// The top bits of a sequence are its era. A reset that may lose writes gives its range a new one, so that every later write
// outranks all that was signed before. A reset that discards the records also makes the earlier eras invalid.
// spec/rollback.pml is the model.
const (
	// EraShift is the position of the era in a sequence number.
	EraShift = 52
	// MaxEra is the last era.
	MaxEra = 1<<(64-EraShift) - 1
)

// Eras are those of a range. New writes have Current, and records are valid from Min on.
type Eras struct{ Min, Current uint16 }

// NewEras returns era and the keptEraCount before it.
func NewEras(era, keptEraCount uint16) Eras { return Eras{Min: era - keptEraCount, Current: era} }

// CodeEra codes the arguments of NewEras as one number, which is era if keptEraCount is 0.
func CodeEra(c *wire.Codec, era, keptEraCount *uint16) {
	packed := uint32(*keptEraCount)<<16 | uint32(*era)
	wire.Uint(c, &packed)
	if c.IsDecoding() {
		*era, *keptEraCount = uint16(packed), uint16(packed>>16)
		c.Require(*keptEraCount <= *era, "kept era count exceeds the era")
	}
}

// Era returns the first era in which a range accepts v.
func (v Version) Era() uint16 {
	if v.IsRevocation() {
		return 0
	}
	return uint16(v.Sequence >> EraShift)
}

// Era returns the first era in which a range accepts r.
func (r *Record) Era() uint16 { return Version{Sequence: r.Sequence}.Era() }

// IsValidIn reports whether a range with eras may store and serve r, which is nil for an absent key. A discard may have
// lost a newer version of any record that is not final.
func (r *Record) IsValidIn(eras Eras) bool {
	if r == nil {
		return eras.Min == 0
	}
	return r.IsFinal() || eras.Min <= r.Era() && r.Era() <= eras.Current
}
