package keyspace_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
)

func parsePrefixes(t *testing.T, text string) (prefixes []keyspace.Prefix) {
	for field := range strings.FieldsSeq(text) {
		prefix, err := keyspace.ParsePrefix(field)
		require.NoError(t, err)
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}

func TestUnionJoinsSiblingsAndDropsCoveredPrefixes(t *testing.T) {
	for input, expected := range map[string]string{
		"": "[]", "1 0": "[*]", "* * 01": "[*]", "011 00 010 0101 11": "[0* 11*]", "01 10": "[01* 10*]",
	} {
		require.Equal(t, expected, fmt.Sprint(keyspace.Union(parsePrefixes(t, input))), input)
	}
}

func TestPartitionCutsAtInnerBordersOnly(t *testing.T) {
	for boundaries, expected := range map[string]string{
		"": "[0*]", "* 0 1 10": "[0*]", "010": "[00* 010* 011*]", "00 001 01": "[000* 001* 01*]",
	} {
		parts := keyspace.Partition(parsePrefixes(t, "0")[0], parsePrefixes(t, boundaries))
		require.Equal(t, expected, fmt.Sprint(parts), boundaries)
	}
}
