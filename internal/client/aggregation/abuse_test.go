package aggregation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// No key is hot, and no member has named the peer as an aggregator.
func TestKnownBugAnyClientMakesAPeerAggregateColdKeys(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	client, aggregator := h.AddReader(), h.Aggregators[0]
	const requestCount = 80
	for index := range requestCount {
		key := saved.Key()
		key[len(key)-1] = byte(index)
		client.Endpoint.Call(h.Proofs[1].Config().Contact(0), &message.AttestRequest{Key: key}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		h.RunFor(150 * time.Millisecond)
	}
	h.RunFor(lookup.DefaultTimeout)
	sentCount := static.CountSent([]*static.Peer{aggregator}, "sign_request")
	knownbug.ExpectMiss(t, "sign requests", sentCount, 3*requestCount, 40*requestCount)
}

func TestOneAddressLeavesAnAggregatorToOtherReaders(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for _, isKeyRepeated := range []bool{false, true} {
		h, saved := static.NewHotRing(t, signPresence)
		root, flooder, coldKey := h.Proofs[1].Config().Contact(0), h.AddReader(), saved.Key()
		coldKey[len(coldKey)-2]++
		env.Repeat(flooder, 10*time.Millisecond, func() {
			if !isKeyRepeated {
				coldKey[len(coldKey)-1]++
			}
			flooder.Endpoint.Call(root, &message.AttestRequest{Key: coldKey}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		})
		const readerCount = 20
		acceptedCount := 0
		for range readerCount {
			h.RunFor(time.Second)
			h.AddReader().Endpoint.Call(root, &message.AttestRequest{Key: saved.Key()}, rpc.CallOptions{}, func(reply message.Message, _ error) {
				if _, isAccepted := reply.(*message.AttestAck); isAccepted {
					acceptedCount++
				}
			})
		}
		h.RunFor(time.Second)
		require.Equal(t, readerCount, acceptedCount, "accepted requests; the flood repeats its key: %t", isKeyRepeated)
	}
}

// startFlood makes 300 addresses each ask every member for the record large once in each interval.
func startFlood(t *testing.T, interval time.Duration) (c *static.Cluster, proof *ring.Proof, saved, large *record.Record) {
	const addressCount = 300
	c = static.New(t)
	members, saved := c.AddMembers(4), signPresence(c)
	large = c.Sign(record.Record{Name: "large", Sequence: 1, Value: make([]byte, record.MaxValueSize)})
	proof = c.StartGroup("*", 1, members)
	c.StoreRecord(saved, members)
	c.StoreRecord(large, members)
	for range addressCount {
		c.AddFlooder(proof, interval, &message.Read{Key: large.Key(), NeedsValue: true})
		c.RunFor(interval / addressCount)
	}
	c.RunFor(5 * time.Second)
	return c, proof, saved, large
}

// Each address sends one request a second to each member, and so stays within the budget of one source.
func TestFloodFromManyAddressesDoesNotDisplaceReads(t *testing.T) {
	const readCount = 10
	c, proof, saved, large := startFlood(t, time.Second)
	for _, expected := range []*record.Record{saved, large} {
		for range readCount {
			c.RequireRecord(c.AddReader(proof), expected)
		}
	}
}

// At this rate, each address stays within its budget although its refused requests count too.
func TestKnownBugSlowFloodFromManyAddressesDisplacesReads(t *testing.T) {
	slowtest.Skip(t)
	const readCount = 200
	c, proof, saved, _ := startFlood(t, 5*time.Second)
	failedCount := 0
	for range readCount {
		result := c.Get(c.AddReader(proof), saved.Key())
		if result.Err != nil {
			require.ErrorIs(t, result.Err, lookup.ErrUnavailable)
			failedCount++
		} else {
			require.Equal(t, saved, result.Record)
		}
	}
	knownbug.ExpectMiss(t, "failed reads", failedCount, 0, readCount/3)
}

// A group with a bare quorum needs the votes of its entries, whose uplinks are full of replies to single clients.
func TestEntryVotesBesideRepliesToManyClients(t *testing.T) {
	const requestCount = 40
	c, proof, saved, _ := startFlood(t, 5*time.Second)
	round := &message.Round{Ref: proof.Config().Ref, Reads: []message.RoundRead{{Keys: []message.RoundKey{{Key: saved.Key()}}}}}
	leader, voteCount := c.AddReader(), 0
	for range requestCount {
		options := rpc.CallOptions{Timeout: 300 * time.Millisecond, Once: true}
		rpc.Call(leader.Endpoint, proof.Config().Contact(0), round, options, func(_ *message.RoundReply, err error) {
			if err == nil {
				voteCount++
			}
		})
		c.RunFor(options.Timeout)
	}
	require.Equal(t, requestCount, voteCount)
}
