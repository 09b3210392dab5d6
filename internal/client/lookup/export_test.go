package lookup

import (
	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/client/writequeue"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/fanout"
)

// The fixture imports this package, so its tests are external. This file gives them the internals that they inspect.

const (
	ClockShift            = clockShift
	CachedRecordOverhead  = cachedRecordOverhead
	MaxCachedBlobs        = maxCachedBlobs
	MaxConfirmedBytes     = maxConfirmedBytes
	MaxRunningTimeQueries = maxRunningTimeQueries
	WorkSliceDelay        = workSliceDelay
	WorkSliceSize         = workSliceSize
	LateVoteTimeout       = lateVoteTimeout
	MaxClockSequence      = maxClockSequence
)

var GetVersion = getVersion

func (c *Client) Remember(r *record.Record, isConfirmed bool) {
	c.cache.remember(observation{GetResult: GetResult{Record: r}, isConfirmed: isConfirmed})
}

func (c *Client) ClearCache()                                   { c.cache = newVersionCache() }
func (c *Client) CountConfirmed() int                           { return c.cache.confirmed.Len() }
func (c *Client) CountLatestReads() int                         { return len(c.latestReads) }
func (c *Client) CountReads() int                               { return c.collector.CountReads() }
func (c *Client) CountWrites() int                              { return c.writes.Count() }
func (c *Client) GetRanker() *fanout.Ranker                     { return c.ranker }
func (c *Client) GetHotRead(key keyspace.Key) *aggregation.Read { return c.latestReads[key].hot }
func (c *Client) SetWriteQueue(queue *writequeue.Queue)         { c.writes = queue }

func (c *Client) CountOperations() int {
	return c.CountReads() + c.CountWrites() + len(c.puts) + c.watches.Count()
}

func (c *Client) HasTimeQueries() bool {
	return len(c.timeQueries.waiters)+len(c.timeQueries.running) > 0
}

// AttestToIgnoringRead gives blob to a running read that ignores it, as an aggregator would.
func (c *Client) AttestToIgnoringRead(blob *record.Record) (hasEnded bool) {
	r := c.newRead(blob.Key(), DefaultTimeout, nil)
	r.held.Ignored = blob.Version()
	r.AddAttestation(blob, nil)
	return r.call.IsDone()
}
