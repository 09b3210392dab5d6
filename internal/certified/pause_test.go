package certified_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

// countStaleReads pauses all clocks of a host with several readers and pausedCount of 64 members, just after a
// quorum has stored a new version. The host resumes without its uplink when that version is saved.
func countStaleReads(t *testing.T, pausedCount int) (staleCount int) {
	const readerCount = 16
	f := newSizedFixture(t, ring.MaxGroupSize)
	f.storeRecord("a", 1, f.members...)
	f.RunFor(lifetime)
	var readers []*process
	for range readerCount {
		f.client = f.startProcess()
		f.requireSequence("a", 1, 0)
		readers = append(readers, f.client)
	}
	f.storeRecord("a", 2, f.members[f.config.FaultLimit():]...)
	hosted := slices.Concat(f.members[:pausedCount], readers)
	for _, p := range hosted {
		p.SuspendAllClocks()
	}
	f.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		isFromHost := slices.ContainsFunc(hosted, func(p *process) bool { return p.Host == sender })
		if isFromHost == slices.ContainsFunc(hosted, func(p *process) bool { return p.Address() == packet.To }) {
			f.Deliver(virtual.DefaultDelay, packet)
		}
	})
	f.RunFor(2 * lifetime)
	for _, p := range hosted {
		p.Resume()
	}
	pendingCount := readerCount
	for _, p := range readers {
		p.startRead("a", func(sequence uint64, err error) {
			if pendingCount--; err == nil && sequence < 2 {
				staleCount++
			}
		})
	}
	require.True(t, f.RunUntil(2*lifetime, func() bool { return pendingCount == 0 }))
	return staleCount
}

func TestPausedWitnessesWithinTheFaultLimitCannotConfirm(t *testing.T) {
	require.Zero(t, countStaleReads(t, 21), "stale reads")
}

func TestPausedWitnessesBeyondTheFaultLimitCannotConfirm(t *testing.T) {
	staleCount := countStaleReads(t, 22)
	knownbug.ExpectFailure(t, "stale reads", func(t require.TestingT) { require.Zero(t, staleCount, "stale reads") })
}
