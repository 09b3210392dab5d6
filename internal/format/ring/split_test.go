package ring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
)

func TestOnlyTheSplitAtTheFirstKeySeparatesARangeFromEarlierConfigurations(t *testing.T) {
	const firstReset = 1 << resetNumberShift
	// The genesis has made the first split, and the last one follows a reset.
	splitEpochs := []uint64{10, 20, Ref{Generation: firstReset + 3, Epoch: 30}.GetSplitEpoch()}
	for _, test := range []struct {
		bits     uint64
		previous Ref
		expected bool
	}{
		{0b0000, Ref{Epoch: 1}, false},
		{0b1000, Ref{Epoch: 1}, false},
		{0b0100, Ref{Generation: 5, Epoch: 9}, true},
		{0b0100, Ref{Epoch: 10}, false},
		{0b0100, Ref{Generation: firstReset, Epoch: 1}, false},
		{0b0110, Ref{Epoch: 19}, true},
		{0b0111, Ref{Epoch: 99}, true},
		{0b0111, Ref{Generation: firstReset, Epoch: 29}, true},
		{0b0111, Ref{Generation: firstReset + 3, Epoch: 30}, false},
	} {
		arbiter := &Config{Ref: Ref{Prefix: keyspace.Prefix{}.Extend(test.bits, 4)}, SplitEpochs: splitEpochs}
		require.Equal(t, test.expected, arbiter.WasSplitAfter(test.previous), "%s after %s", arbiter.Prefix, test.previous)
	}
}
