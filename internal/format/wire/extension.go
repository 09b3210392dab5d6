package wire

import (
	"cmp"
	"slices"
)

// Limits of Extensions.
const (
	MaxExtensionCount = 16
	MaxExtensionSize  = 16 << 10
)

// Extension is one optional field, in its encoded form.
type Extension struct {
	Tag  uint16
	Data []byte
}

// Code implements Value.
func (e *Extension) Code(c *Codec) {
	Uint(c, &e.Tag)
	c.Bytes(&e.Data, MaxExtensionSize)
}

// Extensions are the optional fields of a hashed or signed value, in ascending order of their tags.
// A build keeps the fields whose tags it does not know, so it computes the same hash as a newer build.
type Extensions []Extension

// Code implements Value.
func (x *Extensions) Code(c *Codec) {
	Slice(c, (*[]Extension)(x), MaxExtensionCount)
	for index := 1; index < len(*x); index++ {
		c.Require((*x)[index-1].Tag < (*x)[index].Tag, "extension tags are not ascending")
	}
}

func (x Extensions) findIndex(tag uint16) (int, bool) {
	return slices.BinarySearchFunc(x, tag, func(e Extension, tag uint16) int { return cmp.Compare(e.Tag, tag) })
}

// Get decodes the field with tag into value, and reports whether it is present and well-formed.
func (x Extensions) Get(tag uint16, value Value) bool {
	index, found := x.findIndex(tag)
	return found && DecodePrefix(x[index].Data, value) == nil
}

// With returns a copy of x in which the field with tag is value, or is absent if value is nil.
func (x Extensions) With(tag uint16, value Value) Extensions {
	index, found := x.findIndex(tag)
	rest := x[index:]
	if found {
		rest = rest[1:]
	}
	if value == nil {
		return slices.Concat(x[:index], rest)
	}
	return slices.Concat(x[:index], Extensions{{tag, Encode(value)}}, rest)
}

// HasMore reports whether c encodes, or has bytes left. It guards a field that was appended to a
// message, which an older build does not send.
func (c *Codec) HasMore() bool { return !c.decoding || len(c.buffer) > 0 }

// DecodePrefix is like Decode, but ignores the bytes after the encoding: the fields that a newer
// build has appended.
func DecodePrefix(data []byte, value Value) error {
	return runDecoder(data, value).err
}
