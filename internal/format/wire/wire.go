// Package wire is the binary codec of every network and disk format. A type describes its
// layout once, in a Code method that both encodes and decodes.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Value is a type with a binary layout. Code must not modify the value while encoding.
type Value interface {
	Code(c *Codec)
}

// Pointer constrains P to *T where *T is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// Codec appends fields to a buffer or consumes them from one. After the first decoding error,
// all further fields keep their zero values.
type Codec struct {
	buffer   []byte
	decoding bool
	depth    int
	err      error
}

// maxDepth limits the nesting of Ref values, and so the recursion that input can cause.
const maxDepth = 32

// Encode returns the encoding of value.
func Encode(value Value) []byte { return Append([]byte{}, value) }

// Append appends the encoding of value to buffer, which grows at most once.
func Append(buffer []byte, value Value) []byte {
	c := encoders.Get().(*Codec)
	value.Code(c)
	buffer, *c = append(buffer, c.buffer...), Codec{buffer: c.buffer[:0]}
	encoders.Put(c)
	return buffer
}

// The pools save an allocation for each value: a Codec escapes through the interface call. An encoder
// keeps its buffer, whose growth would allocate several times the size of a large value.
var (
	encoders = sync.Pool{New: func() any { return new(Codec) }}
	decoders = sync.Pool{New: func() any { return new(Codec) }}
)

// runDecoder fills value from data, and returns the final state of the Codec.
func runDecoder(data []byte, value Value) (state Codec) {
	c := decoders.Get().(*Codec)
	*c = Codec{buffer: data, decoding: true}
	value.Code(c)
	state, *c = *c, Codec{}
	decoders.Put(c)
	return state
}

// Decode fills the zero value from data, which must hold exactly one encoding. The value does
// not alias data.
func Decode(data []byte, value Value) error {
	c := runDecoder(data, value)
	c.Require(len(c.buffer) == 0, "trailing bytes")
	return c.err
}

// Func adapts a function to Value.
type Func func(c *Codec)

// Code calls f.
func (f Func) Code(c *Codec) { f(c) }

// IsDecoding reports whether c decodes and has seen no error.
func (c *Codec) IsDecoding() bool { return c.decoding && c.err == nil }

// Require fails decoding with reason unless condition holds.
func (c *Codec) Require(condition bool, reason string) {
	if !condition && c.IsDecoding() {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, reason)
		c.buffer = nil
	}
}

// Version codes a format version. Decoding fails with reason unless it is expected.
func (c *Codec) Version(expected uint8, reason string) {
	version := expected
	Uint(c, &version)
	c.Require(version == expected, reason)
}

// Fixed codes exactly len(field) bytes.
func (c *Codec) Fixed(field []byte) {
	if !c.decoding {
		c.buffer = append(c.buffer, field...)
		return
	}
	c.Require(len(c.buffer) >= len(field), "truncated field")
	c.buffer = c.buffer[copy(field, c.buffer):]
}

// Unsigned is the set of integer types that Uint codes.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint codes an unsigned integer as a LEB128 varint.
func Uint[T Unsigned](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.buffer)
	c.Require(size > 0 && uint64(T(value)) == value, "invalid varint")
	if c.err == nil {
		*field, c.buffer = T(value), c.buffer[size:]
	}
}

// Flags codes up to 64 booleans as one varint, the first in the lowest bit.
func (c *Codec) Flags(fields ...*bool) {
	var bits uint64
	for index, field := range fields {
		if *field {
			bits |= 1 << index
		}
	}
	Uint(c, &bits)
	c.Require(bits>>len(fields) == 0, "unknown flag")
	if c.IsDecoding() {
		for index, field := range fields {
			*field = bits>>index&1 == 1
		}
	}
}

// codeLength codes the length of a sequence whose elements take at least one byte each.
func (c *Codec) codeLength(length, limit int) int {
	value := uint64(length)
	Uint(c, &value)
	c.Require(value <= uint64(limit) && value <= uint64(len(c.buffer)), "length over limit")
	if c.err != nil {
		return 0
	}
	return int(value)
}

// Bytes codes a length-prefixed byte string of at most limit bytes.
func (c *Codec) Bytes(field *[]byte, limit int) {
	length := c.codeLength(len(*field), limit)
	if c.decoding && length > 0 {
		*field = make([]byte, length)
	}
	c.Fixed(*field)
}

// String codes a length-prefixed string of at most limit bytes.
func (c *Codec) String(field *string, limit int) {
	data := []byte(*field)
	c.Bytes(&data, limit)
	if c.decoding {
		*field = string(data)
	}
}

// maxAddressSize is the size of an IPv6 address and a port.
const maxAddressSize = 18

// Address codes an IPv4 or IPv6 socket address, or the zero address.
func (c *Codec) Address(field *netip.AddrPort) {
	var flags uint8
	c.FlaggedAddress(field, &flags)
	c.Require(flags == 0, "unexpected address flag")
}

// FlaggedAddress codes an address and flags, which are zero for the zero address. Other flags are
// an extra byte after the port, so the encoding without any is that of Address.
func (c *Codec) FlaggedAddress(field *netip.AddrPort, flags *uint8) {
	data := make([]byte, 0, maxAddressSize+1)
	if field.IsValid() {
		data = binary.BigEndian.AppendUint16(append(data, field.Addr().Unmap().AsSlice()...), field.Port())
		if *flags != 0 {
			data = append(data, *flags)
		}
	}
	data = data[:c.codeLength(len(data), maxAddressSize+1)]
	c.Fixed(data)
	if c.IsDecoding() && len(data) > 0 {
		if len(data)%2 == 1 {
			*flags = data[len(data)-1]
			c.Require(*flags != 0, "invalid address flags")
			data = data[:len(data)-1]
		}
		portOffset := max(len(data)-2, 0)
		address, valid := netip.AddrFromSlice(data[:portOffset])
		c.Require(valid, "invalid address")
		if valid {
			*field = netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(data[portOffset:]))
		}
	}
}

// SliceFunc codes a length-prefixed sequence of at most limit elements with codeElement.
func SliceFunc[T any](c *Codec, field *[]T, limit int, codeElement func(*Codec, *T)) {
	length := c.codeLength(len(*field), limit)
	if c.decoding && length > 0 {
		*field = make([]T, length)
	}
	for index := range *field {
		codeElement(c, &(*field)[index])
	}
}

// Slice codes a length-prefixed sequence of at most limit values.
func Slice[T any, P Pointer[T]](c *Codec, field *[]T, limit int) {
	SliceFunc(c, field, limit, func(c *Codec, element *T) { P(element).Code(c) })
}

// Ref codes the value behind a pointer that is never nil.
func Ref[T any, P Pointer[T]](c *Codec, field **T) {
	if c.decoding {
		*field = new(T)
	}
	c.depth++
	c.Require(c.depth <= maxDepth, "nesting too deep")
	if c.err == nil {
		P(*field).Code(c)
	}
	c.depth--
}

// Optional codes the value behind a pointer that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, field **T) {
	present := *field != nil
	c.Flags(&present)
	if present {
		Ref[T, P](c, field)
	}
}
