package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestSimultaneousGetsShareOneRead(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		saved, reader := c.SignValue("presence", 1), c.AddReader(proof)
		c.StoreRecord(saved, members)
		var results []lookup.GetResult
		for range 100 {
			reader.Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) { results = append(results, result) })
		}
		c.RunFor(2 * lookup.DefaultTimeout)
		require.Equal(c.T, slices.Repeat([]lookup.GetResult{{Record: saved}}, 100), results)
		require.LessOrEqual(c.T, reader.Endpoint.Stats().Sent["read"].Datagrams, uint64(len(members)))
		require.Zero(c.T, reader.Client.CountLatestReads())
	})
}

func TestGetNeverSharesVotesThatPrecedeIt(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		reader := c.AddReader(proof)
		// Each version is stored while the votes for earlier ones are in flight.
		doneCount := 0
		for index := range 200 {
			saved := c.SignValue("presence", uint64(index+1))
			c.StoreRecord(saved, members)
			reader.Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
				require.NoError(c.T, result.Err)
				require.GreaterOrEqual(c.T, result.Record.Sequence, saved.Sequence)
				doneCount++
			})
			c.RunFor(10 * time.Millisecond)
		}
		c.RunFor(lookup.DefaultTimeout)
		require.Equal(c.T, 200, doneCount)
	})
}

func TestSharedReadKeepsTimeoutAndCancellationOfEachGet(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		saved, reader := c.SignValue("presence", 1), c.AddReader(proof)
		c.StoreRecord(saved, members)
		var short lookup.GetResult
		reader.Client.Get(saved.Key(), lookup.GetOptions{Timeout: time.Millisecond}, func(result lookup.GetResult) { short = result })
		reader.Client.Get(saved.Key(), lookup.GetOptions{}, func(lookup.GetResult) { require.Fail(c.T, "callback after cancellation") })()
		c.RequireRecord(reader, saved)
		require.ErrorIs(c.T, short.Err, lookup.ErrUnavailable)
		require.Zero(c.T, reader.Client.CountReads())
	})
}

func TestStalledReadDoesNotFailTheNextOne(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		saved, reader := c.SignValue("presence", 1), c.AddReader(proof)
		c.StoreRecord(saved, members)
		c.LossShare = 1
		reader.Client.Get(saved.Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
		c.RunFor(2 * time.Second)
		c.LossShare = 0
		result := static.Await(c, func(onDone func(lookup.GetResult)) {
			reader.Client.Get(saved.Key(), lookup.GetOptions{Timeout: 2 * time.Second}, onDone)
		})
		require.Equal(c.T, lookup.GetResult{Record: saved}, result)
	})
}

func TestHintDelayIncludesTimeBeforeFirstHint(t *testing.T) {
	h, saved := static.NewHotRing(t, func(c *static.Cluster) *record.Record { return c.SignValue("presence", 1) })
	static.KillPeers(h.Members)
	client := h.AddReader(h.Proofs...).Client
	client.Get(saved.Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
	h.RunFor(time.Second)
	hot := client.GetHotRead(saved.Key())
	hot.AddHint(h.Proofs[0].Config().Contact(0), &message.KeyHot{}, false)
	require.True(t, hot.HasQueried())
}
