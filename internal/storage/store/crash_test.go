package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func applyRandomChange(t *testing.T, s *Store, random *rand.Rand, sequence uint64) {
	switch choice := random.IntN(100); {
	case choice < 70:
		r := makeRecord(random.IntN(100), sequence, random.IntN(4000))
		r.ExpiresAt = random.Uint64N(2) * sequence
		_, err := s.Put(r)
		require.NoError(t, err)
	case choice < 97:
		s.SetState(fmt.Sprint(random.IntN(4)), make([]byte, random.IntN(3)*random.IntN(20_000)))
	case choice < 99:
		s.PruneExpired(sequence)
	default:
		s.DeleteOutside([]keyspace.Prefix{{Length: 1}, {Bits: 1 << 63, Length: 2}})
	}
}

func TestCrashRevertsToAMomentAfterTheLastSync(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(4) {
		f := newFixture(t, seed)
		random, sequence := f.network.Random(), uint64(0)
		for range 60 {
			history := [][32]byte{hashContents(t, f.Store)}
			syncedIndex := 0
			for range random.IntN(40) {
				sequence++
				applyRandomChange(t, f.Store, random, sequence)
				history = append(history, hashContents(t, f.Store))
				if index := len(history) - 1; random.IntN(3) == 0 {
					f.Sync(func() { syncedIndex = index })
				}
				f.network.RunFor(time.Duration(random.Int64N(int64(f.memory.SyncDelay))))
			}
			f.restart()
			require.False(t, f.IsDamaged(), "seed %d", seed)
			require.Contains(t, history[syncedIndex:], hashContents(t, f.Store), "seed %d", seed)
		}
		require.Positive(t, f.logStart, "no compaction has finished")
	}
}

func TestDamageIsDetectedOnceAndValidRecordsAreKept(t *testing.T) {
	const recordCount = 100
	for name, test := range map[string]struct {
		damage       func(*MemoryDisk)
		minKeptCount int
	}{
		"inverted byte":    {(*MemoryDisk).Corrupt, recordCount - 1},
		"last byte lost":   {func(d *MemoryDisk) { d.Truncate(d.Size() - 1) }, recordCount},
		"half of log lost": {func(d *MemoryDisk) { d.Truncate(d.Size() / 2) }, recordCount/2 - 1},
		"whole log lost":   {func(d *MemoryDisk) { d.Truncate(0) }, 0},
		"header lost":      {func(d *MemoryDisk) { d.durable.header = nil }, recordCount},
		"header corrupt":   {func(d *MemoryDisk) { d.durable.header[headerSize-6]++ }, recordCount},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				f := newFixture(t, seed)
				f.SetState("old key", []byte("old"))
				putRecords(t, f.Store, recordCount, 1, 10)
				f.waitForSync()
				test.damage(f.memory)
				for range 2 {
					f.restart()
					require.True(t, f.IsDamaged())
					require.False(t, f.IsNew())
					require.Empty(t, f.StateNames(""))
					require.GreaterOrEqual(t, len(slices.Collect(f.Entries(wholeRing))), test.minKeptCount)
				}
				f.SetState("new key", []byte("new"))
				f.waitForSync()
				expected := hashContents(t, f.Store)
				f.restart()
				require.False(t, f.IsDamaged())
				require.Equal(t, expected, hashContents(t, f.Store))
			}
		})
	}
}

func TestChecksumFailureAtRunTimeIsPermanent(t *testing.T) {
	f := newFixture(t, 1)
	putRecords(t, f.Store, 1, 1, 4000)
	f.waitForSync()
	snapshot := f.memory.Snapshot()
	f.memory.Corrupt()
	_, err := f.Get(makeRecord(0, 1, 0).Key())
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = f.Put(makeRecord(1, 1, 10))
	require.ErrorIs(t, err, ErrCorrupt)
	f.Sync(func() { t.Error("Sync completed on a corrupt store") })
	f.network.RunFor(time.Minute)
	require.ErrorIs(t, f.Err(), ErrCorrupt)
	f.restart()
	require.True(t, f.IsDamaged())

	f.memory.Restore(snapshot)
	f.restart()
	require.False(t, f.IsDamaged())
}

func FuzzOpen(f *testing.F) {
	seed := newFixture(f, 1)
	writeGoldenContents(f, seed.Store)
	seed.waitForSync()
	f.Add(seed.memory.durable.header, seed.memory.durable.extents[0].data)
	f.Add([]byte(headerMagic), []byte{})
	f.Fuzz(func(t *testing.T, header, log []byte) {
		target := newFixture(t, 1)
		target.memory.durable.header = header
		target.memory.write(0, log)
		var err error
		if target.Store, err = Open(target.memory); err != nil {
			require.ErrorIs(t, err, ErrUnknownVersion)
			return
		}
		hashContents(t, target.Store)
	})
}
