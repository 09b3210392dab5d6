package store

import (
	"fmt"

	"pollen.example/pollen/internal/wire"
)

func addFormatVersion(expected uint8, value wire.Value) wire.Value {
	return wire.Func(func(c *wire.Codec) {
		c.Version(expected, "state was written by a newer release")
		value.Code(c)
	})
}

// EncodeState sets the state entry name to formatVersion followed by the encoding of value.
func (s *Store) EncodeState(name string, formatVersion uint8, value wire.Value) {
	s.SetState(name, wire.Encode(addFormatVersion(formatVersion, value)))
}

// DecodeState reads an entry that EncodeState wrote. It leaves value unchanged if there is none.
func (s *Store) DecodeState(name string, formatVersion uint8, value wire.Value) error {
	data := s.State(name)
	if data == nil {
		return nil
	}
	if err := wire.Decode(data, addFormatVersion(formatVersion, value)); err != nil {
		return fmt.Errorf("read state %q: %w", name, err)
	}
	return nil
}
