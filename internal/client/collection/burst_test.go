package collection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestLargeBurstSendsFewQueriesPerRead(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		reader := c.AddReader(proof)
		burst := c.StartBurst(reader, members)
		c.RunFor(lookup.DefaultTimeout)
		burst.RequireRecords(c)
		require.LessOrEqual(c.T, reader.Endpoint.Stats().Sent["read"].Datagrams, uint64(2*static.LargeBurstSize))
	})
}

func TestLargeBurstIsFreshWithFaultLimitColluders(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		colluders, honest := static.PickColluders(members)
		static.Corrupt(colluders, static.ClaimRecord(nil))
		burst := c.StartBurst(c.AddReader(proof), honest)
		c.RunFor(lookup.DefaultTimeout + time.Second)
		burst.RequireRecords(c)
	})
}

func TestLargeBurstSurvivesCancelledReads(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		burst := c.StartBurst(c.AddReader(proof), members)
		c.RunFor(time.Millisecond)
		// The last read waits for its turn, and the first is running.
		burst.Cancels[static.LargeBurstSize-1]()
		burst.Cancels[0]()
		c.RunFor(lookup.DefaultTimeout + time.Second)
		require.Len(c.T, burst.Results, static.LargeBurstSize-2)
		for index, result := range burst.Results {
			require.Equal(c.T, lookup.GetResult{Record: burst.Records[index]}, result)
		}
	})
}

func TestUnavailableBurstCostsAtMostTwoBursts(t *testing.T) {
	slowtest.Skip(t)
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		measure := func(expectedErr error) uint64 {
			before, burst := static.CountDatagrams(c), c.StartBurst(c.AddReader(proof), members)
			c.RunFor(lookup.DefaultTimeout + 5*time.Second)
			require.Len(c.T, burst.Results, static.LargeBurstSize)
			for _, result := range burst.Results {
				require.ErrorIs(c.T, result.Err, expectedErr)
			}
			return static.CountDatagrams(c) - before
		}
		normal := measure(nil)
		static.KillPeers(slices.Concat(members[:12], members[44:]))
		failing := measure(lookup.ErrUnavailable)
		c.T.Log("datagrams:", normal, failing)
		require.LessOrEqual(c.T, failing, 2*normal)
	})
}
