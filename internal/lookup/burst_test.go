package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const largeBurstSize = 96

// readBurst is a set of simultaneous reads of one client.
type readBurst struct {
	records []*record.Record
	cancels []env.Cancel
	results map[int]GetResult
}

// startBurst stores largeBurstSize records at members, and reads them all at once.
func (c *cluster) startBurst(reader *testPeer, members []*testPeer) *readBurst {
	burst := &readBurst{results: map[int]GetResult{}}
	for index := range largeBurstSize {
		saved := c.signValue(fmt.Sprint("friend", index), 1)
		c.storeRecord(saved, members)
		burst.records = append(burst.records, saved)
		burst.cancels = append(burst.cancels, reader.client.Get(saved.Key(), GetOptions{}, func(result GetResult) {
			require.NotContains(c.t, burst.results, index, "second callback")
			burst.results[index] = result
		}))
	}
	return burst
}

func (b *readBurst) requireRecords(c *cluster) {
	for index, saved := range b.records {
		require.Equal(c.t, GetResult{Record: saved}, b.results[index])
	}
}

func TestLargeBurstSendsFewQueriesPerRead(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		reader := c.addReader(proof)
		burst := c.startBurst(reader, members)
		c.RunFor(DefaultTimeout)
		burst.requireRecords(c)
		require.LessOrEqual(c.t, reader.endpoint.Stats().Sent["read"].Datagrams, uint64(2*largeBurstSize))
	})
}

func TestLargeBurstIsFreshWithFaultLimitColluders(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		colluders, honest := pickColluders(members)
		corrupt(colluders, claimRecord(nil))
		burst := c.startBurst(c.addReader(proof), honest)
		c.RunFor(DefaultTimeout + time.Second)
		burst.requireRecords(c)
	})
}

func TestLargeBurstSurvivesCancelledReads(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		burst := c.startBurst(c.addReader(proof), members)
		c.RunFor(time.Millisecond)
		// The last read waits for its turn, and the first is running.
		burst.cancels[largeBurstSize-1]()
		burst.cancels[0]()
		c.RunFor(DefaultTimeout + time.Second)
		require.Len(c.t, burst.results, largeBurstSize-2)
		for index, result := range burst.results {
			require.Equal(c.t, GetResult{Record: burst.records[index]}, result)
		}
	})
}

func TestUnavailableBurstCostsAtMostTwoBursts(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		measure := func(expectedErr error) uint64 {
			before, burst := countDatagrams(c), c.startBurst(c.addReader(proof), members)
			c.RunFor(DefaultTimeout + 5*time.Second)
			require.Len(c.t, burst.results, largeBurstSize)
			for _, result := range burst.results {
				require.ErrorIs(c.t, result.Err, expectedErr)
			}
			return countDatagrams(c) - before
		}
		normal := measure(nil)
		killPeers(slices.Concat(members[:12], members[44:]))
		failing := measure(ErrUnavailable)
		c.t.Log("datagrams:", normal, failing)
		require.LessOrEqual(c.t, failing, 2*normal)
	})
}
