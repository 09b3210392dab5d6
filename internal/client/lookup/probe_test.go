package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestWriteStoresNoPromiseWhileItsRangeRefusesReads(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		writer := c.AddReader(proof)
		require.NoError(c.T, c.Write(writer, c.SignValue("before", 1)))
		require.Zero(c.T, static.CountSent([]*static.Peer{writer}, "read"), "a write to a healthy range needs no read")

		refusesReads := true
		for _, member := range members {
			member.Intercept = func(request *rpc.Request) bool {
				_, isRead := request.Message.(*message.Read)
				return isRead && refusesReads
			}
		}
		signed := c.SignValue("during", 1)
		require.ErrorIs(c.T, c.Get(writer, signed.Key()).Err, lookup.ErrUnavailable)
		sentCount := static.CountSent([]*static.Peer{writer}, "write")
		err := c.Write(writer, signed)
		require.ErrorIs(c.T, err, lookup.ErrUnavailable)
		require.NotErrorIs(c.T, err, lookup.ErrOutcomeUnknown)
		require.Equal(c.T, sentCount, static.CountSent([]*static.Peer{writer}, "write"))

		c.After(3*time.Second, func() { refusesReads = false })
		require.NoError(c.T, c.Write(writer, signed))
	})
}

// startFailingRange returns a group of 16 whose first 8 members are suspended, and a client that has seen a read fail there.
func startFailingRange(t *testing.T) (c *static.Cluster, members []*static.Peer, reader *static.Peer) {
	c = static.New(t)
	members = c.AddMembers(16)
	reader = c.AddReader(c.StartGroup("*", 1, members))
	for _, member := range members[:8] {
		member.Suspend()
	}
	require.ErrorIs(t, c.Get(reader, c.SignValue("absent", 1).Key()).Err, lookup.ErrUnavailable)
	return c, members, reader
}

func resumeMinimalQuorum(members []*static.Peer) {
	for _, member := range members[5:8] {
		member.Resume()
	}
}

func TestReadOfAFailingRangeRequestsOneValueAfterItsQuorum(t *testing.T) {
	c, members, reader := startFailingRange(t)
	saved := c.SignValue("saved", 1)
	c.StoreRecord(saved, members)
	require.ErrorIs(t, c.Get(reader, saved.Key()).Err, lookup.ErrUnavailable)
	require.Zero(t, static.CountSent(members, "record_vote_reply"))
	resumeMinimalQuorum(members)
	c.RequireRecord(reader, saved)
	require.EqualValues(t, 1, static.CountSent(members, "record_vote_reply"))
}

func TestReadOfAFailingRangeFetchesTheRecordThatItsBareQuorumNeeds(t *testing.T) {
	for newerCount := 1; newerCount <= 10; newerCount++ {
		c, members, reader := startFailingRange(t)
		newer := c.SignValue("saved", 2)
		c.StoreRecord(c.SignValue("saved", 1), members)
		c.StoreRecord(newer, members[5:5+newerCount])
		resumeMinimalQuorum(members)
		c.RequireRecord(reader, newer)
	}
}

func TestBlobOfAFailingRangeNeedsNoQuorum(t *testing.T) {
	c, members, reader := startFailingRange(t)
	blob := c.Sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("immutable")})
	c.StoreRecord(blob, members)
	result := static.Await(c, func(onDone func(lookup.GetResult)) {
		reader.Client.Get(blob.Key(), lookup.GetOptions{NeedsNoQuorum: true}, onDone)
	})
	require.NoError(t, result.Err)
	require.Equal(t, blob.Value, result.Record.Value)
}
