// Package lookup is the client's side of Pollen: quorum reads and writes.
//
// A routing.Router finds the proven configuration of a key. A collection.Call collects votes from its members, and
// an operation (a read or a write batch) decides from those votes. All methods and callbacks run
// on the thread of the env.Env, and no callback runs from inside the method that received it.
//
// A call that arrives during a read of its key shares the next read, not the running one, so that
// every vote is cast after the call began. docs/lookups.md explains the design.
package lookup

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/aggregation"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/lookup/readwindow"
	"pollen.example/pollen/internal/lookup/writequeue"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/watch"
)

// Errors of reads and writes.
var (
	// ErrUnavailable says that no quorum answered in time.
	ErrUnavailable = routing.ErrUnavailable
	// ErrReopened accompanies ErrUnavailable if a quorum answered, but the key has no version in
	// the current era of its range.
	ErrReopened = errors.New("range was reopened")
	// ErrSuperseded says that the key has a different record with the same or a higher sequence.
	ErrSuperseded = errors.New("superseded")
	// ErrQuota says that the range is full.
	ErrQuota = errors.New("quota exceeded")
	// ErrOutcomeUnknown accompanies the error of a write that may be or become the latest version.
	ErrOutcomeUnknown = errors.New("the write may still take effect")
)

// DefaultTimeout applies to an operation whose options name none.
const DefaultTimeout = 10 * time.Second

// Client reads and writes records.
type Client struct {
	env         env.Env
	transport   rpc.Transport
	network     *ring.Network
	router      *routing.Router
	ranker      *fanout.Ranker
	aggregation *aggregation.Client

	cache     *versionCache
	windows   *readwindow.Set
	collector *collection.Collector
	writes    *writequeue.Queue
	work      workQueue
	// writeLatency is the smoothed duration of a write call.
	writeLatency time.Duration
	// latestReads holds the newest unfinished read of each key, except traced ones.
	latestReads map[keyspace.Key]*read
	// puts holds the unfinished Put operations of each key, oldest first.
	puts map[keyspace.Key][]*put
	// reservations holds the highest sequence of each key that was reserved or passed to Write, until it is stored.
	reservations *lru.Cache[keyInEra, reservedSequence]
	sent         sentSequences
	ownSequences *lru.Cache[keyspace.Key, ownSequence]
	// residueSalt is zero until deriveResidue draws it.
	residueSalt      uint64
	latestTimeSample timeSample
	// The queries for an expiry last until they have a usable median, and those for a sequence do not.
	expiryTimeQueries, sequenceTimeQueries timeQueryPool
	watches                                *watch.Set
}

// NewClient returns a Client.
func NewClient(e env.Env, t rpc.Transport, network *ring.Network, router *routing.Router) *Client {
	c := &Client{
		env: e, transport: t, network: network, router: router, cache: newVersionCache(), ranker: router.Ranker(),
		aggregation: aggregation.NewClient(e, t, network, router),
		windows:     readwindow.NewSet(e, t, router), writes: writequeue.New(e, t, router.Find),
		reservations: lru.New[keyInEra, reservedSequence](maxReservations), sent: sentSequences{highest: map[keyInEra]uint64{}, attempted: map[keyInEra]record.Version{}},
		ownSequences: lru.New[keyspace.Key, ownSequence](maxOwnSequences), puts: map[keyspace.Key][]*put{}, latestReads: map[keyspace.Key]*read{},
	}
	c.expiryTimeQueries = timeQueryPool{client: c, query: c.sampleNetworkTime}
	c.sequenceTimeQueries = timeQueryPool{client: c, query: func(key keyspace.Key, deadline time.Duration, onDone func(timeSample, error)) env.Cancel {
		// A local clock that fits even a disputed median needs no further votes.
		isSufficient := func(median quorum.MedianTime) bool {
			return median.IsUsable() || e.WallTime().Sub(median.Time).Abs() <= maxClockError
		}
		return c.queryNetworkTime(key, deadline, 0, isSufficient, onDone)
	}}
	c.collector = collection.New(e, t, router, c.windows)
	c.watches = watch.NewSet(e, t, network.ID, router, watchReader{c})
	return c
}

// Aggregation returns the part of c that reads hot keys. A peer also serves them with it.
func (c *Client) Aggregation() *aggregation.Client { return c.aggregation }

// resolveTimeout returns the timeout that the given option selects.
func resolveTimeout(option time.Duration) time.Duration {
	if option <= 0 {
		return DefaultTimeout
	}
	return option
}

// computeDeadline returns the time at which an operation with the given option ends.
func (c *Client) computeDeadline(timeout time.Duration) time.Duration {
	return c.env.Now() + resolveTimeout(timeout)
}

// getRemainingTime returns the timeout option of a step that must end at deadline.
func (c *Client) getRemainingTime(deadline time.Duration) time.Duration {
	return max(deadline-c.env.Now(), time.Nanosecond)
}
