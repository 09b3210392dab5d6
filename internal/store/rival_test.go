package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
)

func makeTie(index int, sequence uint64) (loser, winner *record.Record) {
	rivals := []*record.Record{makeRecord(index, sequence, 1), makeRecord(index, sequence, 2)}
	slices.SortFunc(rivals, func(a, b *record.Record) int { return a.Version().Compare(b.Version()) })
	return rivals[0], rivals[1]
}

func (f *fixture) isContested(r *record.Record) bool {
	entry, _ := f.Lookup(r.Key())
	return entry.IsContested
}

func TestRivalSurvivesACompactionUntilItsWinnerIsReplaced(t *testing.T) {
	f := newFixture(t, 1)
	for sequence := uint64(1); sequence <= 2; sequence++ {
		loser, winner := makeTie(0, sequence)
		f.putDurably(loser)
		require.False(t, f.isContested(loser))
		f.putDurably(winner)
		f.network.RunFor(2 * MaxErasureDelay)
		f.restart()
		require.True(t, f.isContested(winner))
		require.Equal(t, loser.Version(), f.GetRival(winner.Key()).Version())
		require.Empty(t, f.GetRival(winner.Key()).Value)
		require.Len(t, f.ListContestedKeys(wholeRing), 1)
	}
	f.putDurably(makeRecord(0, 3, 0))
	require.Empty(t, f.ListContestedKeys(wholeRing))
	require.Empty(t, f.StateNames(""))
}

func TestOnlyALoserWithTheStoredSequenceIsARival(t *testing.T) {
	f := newFixture(t, 1)
	loser, winner := makeTie(0, 2)
	f.AddRival(loser)
	f.putDurably(loser)
	for _, other := range []*record.Record{loser, winner, makeRecord(0, 1, 0), makeRecord(0, 3, 0), makeRecord(1, 2, 0)} {
		f.AddRival(other)
	}
	require.False(t, f.isContested(loser))
	require.Empty(t, f.StateNames(""))
}

func TestNumberOfRivalsIsLimited(t *testing.T) {
	f := newFixture(t, 1)
	for index := range maxRivalCount + 10 {
		loser, winner := makeTie(index, 1)
		f.putDurably(loser)
		f.putDurably(winner)
		require.True(t, f.isContested(winner))
	}
	require.Len(t, f.StateNames(""), maxRivalCount)
}
