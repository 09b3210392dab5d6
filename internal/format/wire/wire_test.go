package wire_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/wire"
)

type sample struct {
	Count         uint16
	First, Second bool
	Name          string
	Address       netip.AddrPort
	Numbers       []uint8
	Next          *sample
}

func (s *sample) Code(c *wire.Codec) {
	wire.Uint(c, &s.Count)
	c.Flags(&s.First, &s.Second)
	c.String(&s.Name, 8)
	c.Address(&s.Address)
	wire.SliceFunc(c, &s.Numbers, 3, wire.Uint[uint8])
	wire.Optional(c, &s.Next)
}

var fullSample = &sample{
	Count: 300, Second: true, Name: "é", Address: netip.MustParseAddrPort("127.0.0.1:258"), Numbers: []uint8{1, 200},
	Next: &sample{Address: netip.MustParseAddrPort("[::1]:9")},
}

func TestDecodeInvertsEncode(t *testing.T) {
	var decoded sample
	require.NoError(t, wire.Decode(wire.Encode(fullSample), &decoded))
	require.Equal(t, fullSample, &decoded)
}

func TestDecodeRejectsEveryTruncation(t *testing.T) {
	data := wire.Encode(fullSample)
	for length := range data {
		require.ErrorIs(t, wire.Decode(data[:length], new(sample)), wire.ErrMalformed, "length %d", length)
	}
}

func TestDecodeEnforcesLimits(t *testing.T) {
	deep := &sample{}
	for range 40 {
		deep = &sample{Next: deep}
	}
	for reason, data := range map[string][]byte{
		"trailing bytes":    append(wire.Encode(fullSample), 0),
		"invalid varint":    {0xff, 0xff, 0x7f},
		"unknown flag":      {0, 4},
		"length over limit": wire.Encode(&sample{Name: "123456789"}),
		"invalid address":   {0, 0, 0, 1, 7, 0, 0},
		"nesting too deep":  wire.Encode(deep),
	} {
		require.ErrorContains(t, wire.Decode(data, new(sample)), reason)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(wire.Encode(fullSample))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sample
		if wire.Decode(data, &first) == nil {
			require.NoError(t, wire.Decode(wire.Encode(&first), &second))
			require.Equal(t, first, second)
		}
	})
}
