package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
)

// Both groups are due to split. The first one keeps announcing itself, and ignores its order.
func TestIgnoredOrderDelaysOtherSplitsByOneListInterval(t *testing.T) {
	clock, s := startLargeRing(t, 1)
	registryCounts := s.registryCounts
	s.network.Timing.ResizeDelay = 0
	runChecksFor := func(duration time.Duration) {
		for deadline := clock.Now() + duration; clock.Now() < deadline && s.groups[1].order == ring.ResizeNone; clock.RunFor(time.Minute) {
			// No peer runs, so the test keeps the census and the announcements current.
			s.registryCounts = registryCounts
			for _, g := range s.groups {
				g.announcedAt = clock.Now()
				for slot := range ring.MaxGroupSize {
					g.recordUsage(slot, usage{recordCount: 70_000, byteCount: 20 << 20})
				}
			}
			s.checkResizes()
		}
	}
	runChecksFor(s.network.Timing.ListInterval)
	require.Equal(t, ring.ResizeNone, s.groups[1].order, "one split at a time")
	runChecksFor(3 * time.Minute)
	require.Equal(t, ring.ResizeSplit, s.groups[0].order)
	require.Equal(t, ring.ResizeSplit, s.groups[1].pressure)
	require.Equal(t, ring.ResizeSplit, s.groups[1].order, "order of the second group")
}
