package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestRangeOf64PeersIsSplitBeforeItHolds4000KeysForEach(t *testing.T) {
	_, s := startLargeRing(t, 0)
	for slot := range ring.MaxGroupSize {
		s.groups[0].recordUsage(slot, usage{recordCount: 4000 * ring.MaxGroupSize, byteCount: 60 << 20})
	}
	pressure := s.computePressure(s.groups[0])
	knownbug.ExpectFailure(t, "new keys need work", func(t require.TestingT) {
		require.Equal(t, ring.ResizeSplit, pressure, "new keys need work")
	}, func() {
		// The range is split once the peers suffice for two groups.
		s.registryCounts.Population = 2 * ring.MaxGroupSize
		require.Equal(t, ring.ResizeSplit, s.computePressure(s.groups[0]))
	})
}
