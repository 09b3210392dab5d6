package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBallotsAndRivalsOfEarlierReleasesLeaveTheStore(t *testing.T) {
	f, expected := newFixture(t, 1), newFixture(t, 1)
	for _, s := range []*fixture{f, expected} {
		putRecords(t, s.Store, 10, 1, 100)
		s.SetState("key", []byte{1})
		s.waitForSync()
	}
	for index := range 100 {
		ballot := makeRecord(index, 1, 8)
		ballot.Name, ballot.ExpiresAt = ".pollen/ballot/0/"+ballot.Name, 1
		_, err := f.Put(ballot)
		require.NoError(t, err)
		f.SetState("rival/"+ballot.Key().String(), make([]byte, 100))
	}
	f.PruneExpired(1)
	f.waitForSync()
	f.restart()
	require.False(t, f.IsDamaged())
	require.Equal(t, hashContents(t, expected.Store), hashContents(t, f.Store))
	f.network.RunFor(startupErasureDelay + time.Minute)
	require.InDelta(t, expected.pendingOffset-expected.logStart, f.pendingOffset-f.logStart, 100)
}
