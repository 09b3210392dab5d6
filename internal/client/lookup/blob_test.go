package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestReturnedBlobIsNeverAbsentLater(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	reader := c.AddReader(c.StartGroup("*", 1, members))
	blob := c.Sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("at one member")})
	c.StoreRecord(blob, members[:1])
	members[1].Pause()
	c.RequireRecord(reader, blob)
	members[1].Resume()
	members[0].Kill()
	for index := range lookup.MaxCachedBlobs {
		other := c.Sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: fmt.Append(nil, index)})
		c.StoreRecord(other, members[1:])
		c.RequireRecord(reader, other)
	}
	require.ErrorIs(t, c.Get(reader, blob.Key()).Err, lookup.ErrUnavailable)
	c.StoreRecord(blob, members[1:])
	c.RequireRecord(reader, blob)
}

func TestAbsentBlobStaysExpiredAfterAnEarlierNetworkTime(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	reader := c.AddReader(proof)
	expiresAt := reader.WallTime().Add(-c.Parameters.Timing.ListInterval/4 - time.Second)
	hasExpired := func(p *static.Peer) bool {
		return static.Await(c, func(onDone func(bool)) {
			p.Client.CheckAbsentBlob(record.DeriveKey(c.Owner.ID(), "blob"), expiresAt, 0, func(hasExpired bool, err error) {
				require.NoError(t, err)
				onDone(hasExpired)
			})
		})
	}
	require.True(t, hasExpired(reader))
	for _, member := range members {
		member.SetClockOffset(-5 * time.Second)
	}
	require.False(t, hasExpired(c.AddReader(proof)))
	require.True(t, hasExpired(reader))
}

func TestAttestationOfAnIgnoredBlobEndsNoRead(t *testing.T) {
	c := static.New(t)
	require.False(t, c.AddReader().Client.AttestToIgnoringRead(c.Sign(record.Record{Kind: record.KindBlob, Sequence: 1})))
}
