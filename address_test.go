package pollen_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/keyspace"
)

func requireStableText[T fmt.Stringer](t *testing.T, parse func(string) (T, error), text string) {
	if first, err := parse(text); err == nil {
		second, err := parse(first.String())
		require.NoError(t, err)
		require.Equal(t, first, second)
	}
}

// FuzzParseText covers the identifiers in URLs and command lines.
func FuzzParseText(f *testing.F) {
	for _, seed := range []string{strings.Repeat("aB", 32), strings.Repeat("ab", 32) + "/a/b", "0110*", "*"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		requireStableText(t, pollen.ParseAddress, text)
		requireStableText(t, pollen.ParseHash, text)
		requireStableText(t, pollen.ParseOwner, text)
		requireStableText(t, keyspace.ParsePrefix, text)
	})
}
