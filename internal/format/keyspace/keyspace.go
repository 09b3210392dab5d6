// Package keyspace defines record keys and the binary prefixes that partition them.
package keyspace

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"strings"

	"pollen.example/pollen/internal/format/wire"
)

// MaxPrefixLength is the length, in bits, of the longest Prefix.
const MaxPrefixLength = 64

// Key is a position on the ring.
type Key [32]byte

// Prefix is the range of keys that start with the highest Length bits of Bits. The remaining
// bits are zero. The zero Prefix covers the whole ring.
type Prefix struct {
	Bits   uint64
	Length uint8
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Code implements wire.Value.
func (k *Key) Code(c *wire.Codec) { c.Fixed(k[:]) }

// Prefix returns the first length bits of k.
func (k Key) Prefix(length uint8) Prefix {
	return Prefix{binary.BigEndian.Uint64(k[:]), MaxPrefixLength}.Truncate(length)
}

// Truncate returns the first length bits of p, or p if it is shorter.
func (p Prefix) Truncate(length uint8) Prefix {
	length = min(length, p.Length)
	return Prefix{p.Bits &^ (^uint64(0) >> length), length}
}

// Extend appends the lowest bitCount bits of suffix to p.
func (p Prefix) Extend(suffix uint64, bitCount uint8) Prefix {
	return Prefix{p.Bits | suffix<<(MaxPrefixLength-bitCount)>>p.Length, p.Length + bitCount}
}

// Parent returns p without its last bit. p must not be the whole ring.
func (p Prefix) Parent() Prefix { return p.Truncate(p.Length - 1) }

// Sibling returns the other half of the parent of p. p must not be the whole ring.
func (p Prefix) Sibling() Prefix { return Prefix{p.Bits ^ p.lastBit(), p.Length} }

// IsUpperHalf reports whether the last bit of p is 1.
func (p Prefix) IsUpperHalf() bool { return p.Bits&p.lastBit() != 0 }

func (p Prefix) lastBit() uint64 { return 1 << (MaxPrefixLength - p.Length) }

// FirstKey returns the lowest key in p.
func (p Prefix) FirstKey() (key Key) {
	binary.BigEndian.PutUint64(key[:], p.Bits)
	return key
}

// NextKey returns the first key after p, wrapping around the ring.
func (p Prefix) NextKey() Key { return Prefix{Bits: p.Bits + p.lastBit()}.FirstKey() }

// Contains reports whether key is in p.
func (p Prefix) Contains(key Key) bool { return key.Prefix(p.Length) == p }

// Covers reports whether every key of other is in p.
func (p Prefix) Covers(other Prefix) bool { return other.Truncate(p.Length) == p }

// Overlaps reports whether p and other share a key.
func (p Prefix) Overlaps(other Prefix) bool { return p.Covers(other) || other.Covers(p) }

// CommonLength returns the number of leading bits that p and other share.
func (p Prefix) CommonLength(other Prefix) uint8 {
	return min(uint8(bits.LeadingZeros64(p.Bits^other.Bits)), p.Length, other.Length)
}

// String returns the bits of p followed by "*", such as "0110*".
func (p Prefix) String() string { return fmt.Sprintf("%064b", p.Bits)[:p.Length] + "*" }

// ParsePrefix parses the text form of a Prefix. The trailing "*" is optional.
func ParsePrefix(text string) (Prefix, error) {
	digits := strings.TrimSuffix(text, "*")
	if text == "" || len(digits) > MaxPrefixLength || strings.Trim(digits, "01") != "" {
		return Prefix{}, fmt.Errorf("prefix %.80q is not up to 64 binary digits, or * for the whole ring", text)
	}
	var prefix Prefix
	for _, digit := range digits {
		prefix = prefix.Extend(uint64(digit-'0'), 1)
	}
	return prefix, nil
}

// MarshalText implements encoding.TextMarshaler.
func (p Prefix) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Prefix) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePrefix(string(text))
	return err
}

// Code implements wire.Value.
func (p *Prefix) Code(c *wire.Codec) {
	length, value := p.Length, p.Bits>>(MaxPrefixLength-p.Length)
	wire.Uint(c, &length)
	wire.Uint(c, &value)
	c.Require(length <= MaxPrefixLength && value>>length == 0, "invalid prefix")
	if c.IsDecoding() {
		*p = Prefix{}.Extend(value, length)
	}
}
