package ring

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// Slots is a set of slot indexes of one configuration.
type Slots uint64

// Has reports whether slot is in s.
func (s Slots) Has(slot int) bool { return slot >= 0 && s>>slot&1 == 1 }

// With returns s with slot added.
func (s Slots) With(slot int) Slots { return s | 1<<slot }

// Without returns s with slot removed.
func (s Slots) Without(slot int) Slots { return s &^ (1 << slot) }

// Count returns the number of slots in s.
func (s Slots) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over s in ascending order.
func (s Slots) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := s; remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros64(uint64(remaining))) {
				return
			}
		}
	}
}

// Pick returns a random element of s, which is not empty.
func (s Slots) Pick(random *rand.Rand) int { return slices.Collect(s.All())[random.IntN(s.Count())] }
