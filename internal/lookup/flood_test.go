package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// addFlooder makes a new client send query to each monitor of proof in every interval.
func (c *cluster) addFlooder(proof *ring.Proof, interval time.Duration, query message.Query) {
	flooder := c.addReader()
	flooder.endpoint.SetUploadLimit(10_000_000)
	env.Repeat(flooder, interval, func() {
		for slot := range proof.Config().Monitors().All() {
			flooder.endpoint.Call(proof.Config().Contact(slot), query, rpc.CallOptions{Timeout: 2 * time.Second, Once: true}, func(message.Message, error) {})
		}
	})
}

// startFlood adds one flooder, and lets the queues fill.
func (c *cluster) startFlood(proof *ring.Proof, interval time.Duration, query message.Query) {
	c.addFlooder(proof, interval, query)
	c.RunFor(3 * time.Second)
}

func TestFloodOfValueRequestsDoesNotDisplaceReads(t *testing.T) {
	for _, isForwarded := range []bool{false, true} {
		c := newCluster(t)
		members, saved := c.addMembers(4), c.signValue("presence", 1)
		large := c.sign(record.Record{Name: "large", Sequence: 1, Value: make([]byte, record.MaxValueSize)})
		proof := c.startGroup("*", 1, members)
		c.storeRecord(saved, members)
		c.storeRecord(large, members)
		query := &message.Read{Key: large.Key(), NeedsValue: true}
		if isForwarded {
			query.Client = members[0].endpoint.Self()
		}
		c.startFlood(proof, 26*time.Millisecond, query)
		for range 5 {
			c.requireRecord(c.addReader(proof), saved)
		}
	}
}

func TestFloodOfWritesToForwardDoesNotDisplaceWrites(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	putBehindNAT(members[4:]...)
	proof := c.startGroup("*", 1, members)
	c.startFlood(proof, 100*time.Millisecond, &message.Write{
		QueryHeader: message.QueryHeader{Ref: proof.Config().Ref, Forward: message.AllOtherSlots},
		Records:     []*record.Record{c.sign(record.Record{Name: "flood", Sequence: 1, Value: make([]byte, 1000)})},
	})
	for index := range 5 {
		require.NoError(t, c.write(c.addReader(proof), c.signValue(fmt.Sprint("key", index), 1)))
	}
}
