package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

func TestSimultaneousGetsShareOneRead(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		saved, reader := c.signValue("presence", 1), c.addReader(proof)
		c.storeRecord(saved, members)
		var results []GetResult
		for range 100 {
			reader.client.Get(saved.Key(), GetOptions{}, func(result GetResult) { results = append(results, result) })
		}
		c.RunFor(2 * DefaultTimeout)
		require.Equal(c.t, slices.Repeat([]GetResult{{Record: saved}}, 100), results)
		require.LessOrEqual(c.t, reader.endpoint.Stats().Sent["read"].Datagrams, uint64(len(members)))
		require.Empty(c.t, reader.client.latestReads)
	})
}

func TestGetNeverSharesVotesThatPrecedeIt(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		reader := c.addReader(proof)
		// Each version is stored while the votes for earlier ones are in flight.
		doneCount := 0
		for index := range 200 {
			saved := c.signValue("presence", uint64(index+1))
			c.storeRecord(saved, members)
			reader.client.Get(saved.Key(), GetOptions{}, func(result GetResult) {
				require.NoError(c.t, result.Err)
				require.GreaterOrEqual(c.t, result.Record.Sequence, saved.Sequence)
				doneCount++
			})
			c.RunFor(10 * time.Millisecond)
		}
		c.RunFor(DefaultTimeout)
		require.Equal(c.t, 200, doneCount)
	})
}

func TestSharedReadKeepsTimeoutAndCancellationOfEachGet(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		saved, reader := c.signValue("presence", 1), c.addReader(proof)
		c.storeRecord(saved, members)
		var short GetResult
		reader.client.Get(saved.Key(), GetOptions{Timeout: time.Millisecond}, func(result GetResult) { short = result })
		reader.client.Get(saved.Key(), GetOptions{}, func(GetResult) { require.Fail(c.t, "callback after cancellation") })()
		c.requireRecord(reader, saved)
		require.ErrorIs(c.t, short.Err, ErrUnavailable)
		require.Zero(c.t, reader.client.collector.CountReads())
	})
}

func TestStalledReadDoesNotFailTheNextOne(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		saved, reader := c.signValue("presence", 1), c.addReader(proof)
		c.storeRecord(saved, members)
		c.lossShare = 1
		reader.client.Get(saved.Key(), GetOptions{}, func(GetResult) {})
		c.RunFor(2 * time.Second)
		c.lossShare = 0
		result := await(c, func(onDone func(GetResult)) {
			reader.client.Get(saved.Key(), GetOptions{Timeout: 2 * time.Second}, onDone)
		})
		require.Equal(c.t, GetResult{Record: saved}, result)
	})
}
