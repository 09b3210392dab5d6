package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func codeNumber(number *uint64) Value { return Func(func(c *Codec) { Uint(c, number) }) }

func TestExtensionsKeepUnknownFields(t *testing.T) {
	first, second := uint64(300), uint64(7)
	original := Extensions{}.With(9, codeNumber(&first)).With(2, codeNumber(&first)).With(2, codeNumber(&second))
	var decoded Extensions
	require.NoError(t, Decode(Encode(&original), &decoded))
	require.Equal(t, Extensions{{2, []byte{7}}, {9, []byte{0xac, 2}}}, decoded)

	var actual uint64
	require.True(t, decoded.Get(9, codeNumber(&actual)))
	require.Equal(t, first, actual)
	require.False(t, decoded.With(9, nil).Get(9, codeNumber(&actual)))
	require.Equal(t, original, decoded, "With must not modify its receiver")
}

func TestExtensionsRejectUnorderedTags(t *testing.T) {
	for _, invalid := range []Extensions{{{Tag: 2}, {Tag: 1}}, {{Tag: 1}, {Tag: 1}}} {
		require.ErrorIs(t, Decode(Encode(&invalid), new(Extensions)), ErrMalformed)
	}
}
