package lookup_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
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

// The late votes complete the quorum of a read that has scheduled its next round, and the read checks an expiry.
func TestGetDoesNotShareAReadThatHasStartedAnotherRound(t *testing.T) {
	slowtest.Skip(t)
	const checkDelay = 700 * time.Millisecond
	for stall := 1200 * time.Millisecond; stall < 2000*time.Millisecond; stall += 25 * time.Millisecond {
		c := static.New(t)
		members := c.AddMembers(64)
		reader := c.AddReader(c.StartGroup("*", 1, members))
		reader.Delay = 150 * time.Millisecond
		storeVersion := func(sequence uint64, holders []*static.Peer) *record.Record {
			stored := c.Sign(record.Record{Name: "presence", Sequence: sequence, ExpiresAt: math.MaxUint32})
			c.StoreRecord(stored, holders)
			return stored
		}
		first := storeVersion(1, members)
		for range 5 {
			c.RequireRecord(reader, first)
		}
		// After a recent failed round, the read would start with a few probes.
		c.RunFor(6 * time.Second)
		stallEnd := c.Now() + stall
		for slot, member := range members {
			member.Intercept = func(request *rpc.Request) bool {
				resumeAt := stallEnd
				if read, isRead := request.Message.(*message.Read); isRead && read.Deadline != 0 {
					resumeAt += checkDelay
				} else if slot >= 22 {
					return false
				}
				if c.Now() < resumeAt {
					c.After(resumeAt-c.Now(), func() { member.Mux.Dispatch(request) })
				}
				return c.Now() < resumeAt
			}
		}
		reader.Client.Get(first.Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
		c.RunFor(400 * time.Millisecond)
		reader.Client.Remember(storeVersion(2, members), false)
		c.RunFor(stallEnd + checkDelay - c.Now())
		latest := storeVersion(3, members)
		assert.Equal(t, lookup.GetResult{Record: latest}, c.Get(reader, first.Key()), "stall of %v", stall)
	}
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
