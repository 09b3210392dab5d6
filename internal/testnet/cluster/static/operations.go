package static

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// TestTimeout is the virtual time within which every operation must call back.
const TestTimeout = 5 * time.Minute

// Sign signs draft with the owner's key.
func (c *Cluster) Sign(draft record.Record) *record.Record {
	signed, err := record.Sign(draft, c.Parameters.ID, c.Owner)
	require.NoError(c.T, err)
	return signed
}

// SignValue returns a signed record whose value names its sequence.
func (c *Cluster) SignValue(name string, sequence uint64) *record.Record {
	return c.Sign(record.Record{Name: name, Sequence: sequence, Value: fmt.Appendf(nil, "%s at %d", name, sequence)})
}

// StoreRecord puts r on the disks of members, without a write.
func (c *Cluster) StoreRecord(r *record.Record, members []*Peer) {
	for _, p := range members {
		_, err := p.Store.Put(r)
		require.NoError(c.T, err)
	}
}

// Await runs virtual time until the operation that start begins calls back.
func Await[T any](c *Cluster, start func(onDone func(T))) (result T) {
	c.T.Helper()
	isDone := false
	start(func(value T) {
		require.False(c.T, isDone, "second callback")
		result, isDone = value, true
	})
	require.False(c.T, isDone, "callback from inside the call")
	require.True(c.T, c.RunUntil(TestTimeout, func() bool { return isDone }), "no callback")
	return result
}

// Get runs a lookup of p to its end.
func (c *Cluster) Get(p *Peer, key keyspace.Key) lookup.GetResult {
	return Await(c, func(onDone func(lookup.GetResult)) { p.Client.Get(key, lookup.GetOptions{}, onDone) })
}

// Write runs a write of p to its end.
func (c *Cluster) Write(p *Peer, records ...*record.Record) error {
	return Await(c, func(onDone func(error)) { p.Client.Write(records, lookup.WriteOptions{Timeout: time.Minute}, onDone) })
}

// Put runs a put of p, and requires that it succeeds.
func (c *Cluster) Put(p *Peer, draft record.Record) (saved *record.Record) {
	require.NoError(c.T, Await(c, func(onDone func(error)) {
		p.Client.Put(c.Owner, draft, lookup.WriteOptions{}, func(r *record.Record, err error) {
			saved = r
			onDone(err)
		})
	}))
	return saved
}

// RequireRecord requires that p reads expected.
func (c *Cluster) RequireRecord(p *Peer, expected *record.Record) {
	c.T.Helper()
	result := c.Get(p, expected.Key())
	require.Equal(c.T, lookup.GetResult{Record: expected, Era: result.Era}, result)
}

// MeasureLatency returns the virtual duration of one read.
func (c *Cluster) MeasureLatency(reader *Peer, expected *record.Record) time.Duration {
	startedAt := c.Now()
	c.RequireRecord(reader, expected)
	return c.Now() - startedAt
}

// MeasureRead returns the datagrams of all peers for one read.
func (c *Cluster) MeasureRead(reader *Peer, expected *record.Record) int {
	before := CountDatagrams(c)
	c.RequireRecord(reader, expected)
	c.RunFor(lookup.DefaultTimeout)
	return int(CountDatagrams(c) - before)
}

// StartWatch returns the results that a watch of the name "presence" delivers.
func (c *Cluster) StartWatch(p *Peer) *[]lookup.GetResult {
	results := new([]lookup.GetResult)
	p.Client.Watch(record.DeriveKey(c.Owner.ID(), "presence"), func(result lookup.GetResult) { *results = append(*results, result) })
	c.RunFor(3 * time.Second)
	return results
}

// LargeBurstSize is the number of reads in a ReadBurst.
const LargeBurstSize = 96

// ReadBurst is a set of simultaneous reads of one client.
type ReadBurst struct {
	Records []*record.Record
	Cancels []env.Cancel
	Results map[int]lookup.GetResult
}

// StartBurst stores LargeBurstSize records at members, and reads them all at once.
func (c *Cluster) StartBurst(reader *Peer, members []*Peer) *ReadBurst {
	burst := &ReadBurst{Results: map[int]lookup.GetResult{}}
	for index := range LargeBurstSize {
		saved := c.SignValue(fmt.Sprint("friend", index), 1)
		c.StoreRecord(saved, members)
		burst.Records = append(burst.Records, saved)
		burst.Cancels = append(burst.Cancels, reader.Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NotContains(c.T, burst.Results, index, "second callback")
			burst.Results[index] = result
		}))
	}
	return burst
}

// RequireRecords requires that each read has returned its record.
func (b *ReadBurst) RequireRecords(c *Cluster) {
	for index, saved := range b.Records {
		require.Equal(c.T, lookup.GetResult{Record: saved}, b.Results[index])
	}
}
