package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestDevicesThatContendInABurstDoNotTie(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}
	setLoopbackDelay(slices.Concat(members, devices)...)
	tieCount := 0
	for range 2000 {
		outcomes := []*putOutcome{
			startPut(c, devices[0], c.Owner, record.Record{Name: "counter", Value: []byte{0}}, lookup.WriteOptions{}),
			startPut(c, devices[1], c.Owner, record.Record{Name: "counter", Value: []byte{1}}, lookup.WriteOptions{}),
		}
		if awaitPuts(c, outcomes...); outcomes[0].attempts[0].Sequence == outcomes[1].attempts[0].Sequence {
			tieCount++
		}
	}
	// About one seed in 16 has a tie, which is the known issue of TestPutSucceedsIfAnotherDeviceHasDrawnItsSequence.
	require.Zero(t, tieCount)
}

func TestBurstOnANameThatIsSlightlyAheadStaysNearTheClock(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	setLoopbackDelay(append(members, writer)...)
	c.StoreRecord(c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(1500*time.Millisecond))), members)
	for range 500 {
		require.Less(t, c.Put(writer, record.Record{Name: "pointer"}).Sequence, lookup.ConvertToSequence(c.WallTime().Add(2*time.Second)))
	}
}

func TestCorrectClockDecidesTheSequenceIfTheMembersClocksDisagree(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	for index, p := range members {
		p.SetClockOffset(time.Duration(index) * time.Hour)
	}
	static.KillPeers(members[5:])
	sequence := c.Put(writer, record.Record{Name: "pointer"}).Sequence
	require.Less(t, sequence, lookup.ConvertToSequence(c.WallTime().Add(4*time.Hour)), "the fastest running clock")
	knownbug.ExpectFailure(t, "is not less than", func(t require.TestingT) {
		require.Less(t, sequence, lookup.ConvertToSequence(c.WallTime().Add(time.Second)))
	})
}
