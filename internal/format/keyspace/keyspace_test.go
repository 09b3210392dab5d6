package keyspace_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

func parsePrefix(t *testing.T, text string) keyspace.Prefix {
	t.Helper()
	prefix, err := keyspace.ParsePrefix(text)
	require.NoError(t, err)
	return prefix
}

func TestPrefixRelations(t *testing.T) {
	prefix := parsePrefix(t, "011")
	require.Equal(t, "010*", prefix.Sibling().String())
	require.Equal(t, "01*", prefix.Parent().String())
	require.True(t, prefix.IsUpperHalf())
	require.True(t, prefix.Contains(keyspace.Key{0b0111_1111}))
	require.False(t, prefix.Contains(keyspace.Key{0b1000_0000}))
	require.True(t, prefix.Parent().Covers(prefix))
	require.False(t, parsePrefix(t, "010").Covers(parsePrefix(t, "01")))
	require.False(t, prefix.Overlaps(prefix.Sibling()))
	require.EqualValues(t, 2, prefix.CommonLength(prefix.Sibling()))
}

func TestNextKeyWrapsAroundTheRing(t *testing.T) {
	require.Equal(t, keyspace.Key{0b1000_0000}, parsePrefix(t, "011").NextKey())
	require.Equal(t, keyspace.Key{}, parsePrefix(t, "11").NextKey())
	require.Equal(t, keyspace.Key{}, parsePrefix(t, "*").NextKey())
}

func TestPrefixSurvivesTextAndWire(t *testing.T) {
	for _, text := range []string{"*", "0*", "1*", "0010*", strings.Repeat("10", 32) + "*"} {
		prefix := parsePrefix(t, text)
		var decoded keyspace.Prefix
		require.NoError(t, wire.Decode(wire.Encode(&prefix), &decoded))
		require.Equal(t, text, decoded.String())
	}
}

func TestInvalidPrefixIsRejected(t *testing.T) {
	for _, text := range []string{"", "012", "0*1", strings.Repeat("1", 65)} {
		_, err := keyspace.ParsePrefix(text)
		require.Error(t, err, text)
	}
	require.Error(t, wire.Decode([]byte{2, 4}, new(keyspace.Prefix)), "more bits than the length")
	require.Error(t, wire.Decode([]byte{65, 0}, new(keyspace.Prefix)))
}
