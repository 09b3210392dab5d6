package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestDevicesThatContendInABurstDoNotTie(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	devices := []*testPeer{c.addReader(proof), c.addReader(proof)}
	setLoopbackDelay(slices.Concat(members, devices)...)
	tieCount := 0
	for range 2000 {
		outcomes := []*putOutcome{
			c.startPut(devices[0], c.owner, record.Record{Name: "counter", Value: []byte{0}}, WriteOptions{}),
			c.startPut(devices[1], c.owner, record.Record{Name: "counter", Value: []byte{1}}, WriteOptions{}),
		}
		if c.awaitPuts(outcomes...); outcomes[0].attempts[0].Sequence == outcomes[1].attempts[0].Sequence {
			tieCount++
		}
	}
	// About one seed in 16 has a tie, which is the known issue of TestPutSucceedsIfAnotherDeviceHasDrawnItsSequence.
	require.Zero(t, tieCount)
}

func TestBurstOnANameThatIsSlightlyAheadStaysNearTheClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	setLoopbackDelay(append(members, writer)...)
	c.storeRecord(c.signValue("pointer", convertToSequence(c.WallTime().Add(1500*time.Millisecond))), members)
	for range 500 {
		require.Less(t, c.put(writer, record.Record{Name: "pointer"}).Sequence, convertToSequence(c.WallTime().Add(2*time.Second)))
	}
}

func TestCorrectClockDecidesTheSequenceIfTheMembersClocksDisagree(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	writer := c.addReader(c.startGroup("*", 1, members))
	for index, p := range members {
		p.SetClockOffset(time.Duration(index) * time.Hour)
	}
	killPeers(members[5:])
	sequence := c.put(writer, record.Record{Name: "pointer"}).Sequence
	require.Less(t, sequence, convertToSequence(c.WallTime().Add(4*time.Hour)), "the fastest running clock")
	knownbug.ExpectFailure(t, "is not less than", func(t require.TestingT) {
		require.Less(t, sequence, convertToSequence(c.WallTime().Add(time.Second)))
	})
}
