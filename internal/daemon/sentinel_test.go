package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestBirthTimeOfANewSentinelSurvivesAnEarlyCrash(t *testing.T) {
	network := virtual.New(1)
	disk := store.NewMemoryDisk(network.AddHost("peer", virtual.MakeAddress(1)))
	s, err := store.Open(disk)
	require.NoError(t, err)
	file := newSentinel(t.TempDir(), [32]byte{1})
	file.create(s)
	network.RunFor(200 * time.Millisecond)
	if file.readBirthTime() == nil {
		t.Skip("the file system records no birth time")
	}
	disk.Crash()
	s, err = store.Open(disk)
	require.NoError(t, err)
	require.Equal(t, file.readBirthTime(), s.State(sentinelStateName))
}
