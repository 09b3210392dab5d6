package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// startFlood adds one flooder, and lets the queues fill.
func startFlood(c *static.Cluster, proof *ring.Proof, interval time.Duration, query message.Message) {
	c.AddFlooder(proof, interval, query)
	c.RunFor(3 * time.Second)
}

func TestFloodOfValueRequestsDoesNotDisplaceReads(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		c := static.New(t)
		members, saved := c.AddMembers(4), c.SignValue("presence", 1)
		large := c.Sign(record.Record{Name: "large", Sequence: 1, Value: make([]byte, record.MaxValueSize)})
		proof := c.StartGroup("*", 1, members)
		c.StoreRecord(saved, members)
		c.StoreRecord(large, members)
		var query message.Message = &message.Read{Key: large.Key(), NeedsValue: true}
		if isShared {
			query = &message.SharedRead{ReadSubject: message.ReadSubject{Keys: []keyspace.Key{large.Key()}}, Known: make([]record.Version, 1), NeedsValues: true}
		}
		startFlood(c, proof, 26*time.Millisecond, query)
		for range 5 {
			c.RequireRecord(c.AddReader(proof), saved)
		}
	}
}

func TestFloodOfWritesToForwardDoesNotDisplaceWrites(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	static.PutBehindNAT(members[4:]...)
	proof := c.StartGroup("*", 1, members)
	startFlood(c, proof, 100*time.Millisecond, &message.Write{
		QueryHeader: message.QueryHeader{Ref: proof.Config().Ref, Forward: message.AllOtherSlots},
		Records:     []*record.Record{c.Sign(record.Record{Name: "flood", Sequence: 1, Value: make([]byte, 1000)})},
	})
	for index := range 5 {
		require.NoError(t, c.Write(c.AddReader(proof), c.SignValue(fmt.Sprint("key", index), 1)))
	}
}

// Each address sends each monitor one write a second, which claims to have begun.
func TestFloodOfWritesFromManyAddressesDoesNotStopWrites(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(64)
	static.PutBehindNAT(members[16:]...)
	proof := c.StartGroup("*", 1, members)
	for range 25 {
		c.AddFlooder(proof, time.Second, &message.Write{
			QueryHeader: message.QueryHeader{Ref: proof.Config().Ref, Forward: message.AllOtherSlots},
			Records:     []*record.Record{c.Sign(record.Record{Name: "flood", Sequence: 1, Value: make([]byte, 1000)})},
		})
	}
	c.RunFor(25 * time.Second)
	for index := range 6 {
		startedAt := c.Now()
		require.NoError(t, c.Write(c.AddReader(proof), c.SignValue(fmt.Sprint("key", index), 1)))
		require.Less(t, c.Now()-startedAt, 5*time.Second)
	}
}
