// Package lookup is the client's side of Pollen: quorum reads and writes.
//
// A routing.Router finds the proven configuration of a key. A collection.Call collects votes from its members, and
// an operation (a read, or a round of a write) decides from those votes. All methods and callbacks run
// on the thread of the env.Env, and no callback runs from inside the method that received it.
//
// A call that arrives during a read of its key shares the next read, not the running one, so that
// every vote is cast after the call began. docs/lookups.md explains the design.
//
// # Writes
//
// A member reports its record R, its highest fence F, and top, the highest of those and its promise. For a signed
// record with version v, each condition below needs a quorum of one configuration. spec/register.pml is the model.
//
//	Call                                Sends its record if                  Succeeds if
//	a put, at first                     top = v, and v's sequence is unique  F <= v
//	a put that knows top, or a record   F <= v, and R is no revocation       F <= v
//	signed with the next sequence
//	a record with its own sequence      as a put at first                    R = top = v
//	a conditional write                 F is its own, and the condition      F is its own or lower, at most one epoch
//	                                    holds on a record of at least R      later; with its own sequence, also top = v
//	a blob or a revocation              at once                              always
package lookup

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/client/readwindow"
	"pollen.example/pollen/internal/client/watch"
	"pollen.example/pollen/internal/client/writequeue"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

// Errors of reads and writes.
var (
	// ErrUnavailable says that no quorum answered in time.
	ErrUnavailable = routing.ErrUnavailable
	// ErrReopened accompanies ErrUnavailable if a quorum answered, but the key has no version in
	// the current era of its range.
	ErrReopened = errors.New("range was reopened")
	// ErrSuperseded says that the key has a different record, or the promise of one, with the same or a higher sequence.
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
	// puts holds the queue of each key that has an unfinished Put.
	puts map[keyspace.Key]*putQueue
	// ownSequences holds the latest sequence that the client has chosen for each key.
	ownSequences *lru.Cache[keyspace.Key, uint64]
	// issuedSequences holds the latest results of GetNextSequence.
	issuedSequences *lru.Cache[sequenceID, issuedSequence]
	losses          *lru.Cache[keyspace.Key, losses]
	// storedControls holds the result of StoreControl for the version of each control record.
	storedControls *lru.Cache[record.Version, bool]
	// promiseSalt tells the fences of this client from those of another with an equal record. It is drawn at its first use.
	promiseSalt      uint64
	latestTimeSample timeSample
	timeQueries      timeQueryPool
	// expiredUntil is the latest expiry that CheckAbsentBlob has reported as passed.
	expiredUntil time.Time
	watches      *watch.Set
}

// NewClient returns a Client.
func NewClient(e env.Env, t rpc.Transport, network *ring.Network, router *routing.Router) *Client {
	c := &Client{
		env: e, transport: t, network: network, router: router, cache: newVersionCache(), ranker: router.Ranker(),
		aggregation: aggregation.NewClient(e, t, network, router),
		windows:     readwindow.NewSet(e, t, router), writes: writequeue.New(e, t, router.Find),
		ownSequences: lru.New[keyspace.Key, uint64](maxOwnSequences), losses: lru.New[keyspace.Key, losses](maxContendedKeys), puts: map[keyspace.Key]*putQueue{},
		latestReads: map[keyspace.Key]*read{}, storedControls: lru.New[record.Version, bool](maxStoredControls),
	}
	c.issuedSequences = lru.New[sequenceID, issuedSequence](maxIssuedSequences)
	c.timeQueries.client = c
	c.collector = collection.New(e, t, network.ID, router, c.windows)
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
