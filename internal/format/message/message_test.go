package message

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzDecode checks that decoding never panics and that whatever decodes has a stable encoding.
func FuzzDecode(f *testing.F) {
	for _, messageType := range typesByKind {
		if messageType == nil {
			continue
		}
		for _, filler := range []byte{0, 1} {
			for length := range 200 {
				data := append([]byte{byte(messageType.Kind)}, bytes.Repeat([]byte{filler}, length)...)
				if _, err := Decode(data); err == nil || length == 199 {
					f.Add(data)
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Decode(data)
		if err != nil {
			return
		}
		second, err := Decode(Encode(first))
		require.NoError(t, err)
		require.Equal(t, Encode(first), Encode(second))
	})
}
