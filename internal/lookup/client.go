// Package lookup is the client's side of Pollen: routing, quorum reads and writes, and watches.
// docs/lookup.md gives the rules.
//
// A Router finds the proven configuration of a key. A call collects votes from its members, and
// an operation (a read or a write batch) decides from those votes. All methods and callbacks run
// on the thread of the env.Env, and no callback runs from inside the method that received it.
package lookup

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// Errors of reads and writes.
var (
	// ErrUnavailable says that no quorum answered in time.
	ErrUnavailable = errors.New("unavailable")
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

const (
	// maxRunningReads limits the reads in flight. Others wait.
	maxRunningReads = 256
	// maxWaitingCalls limits the reads that wait.
	maxWaitingCalls = 1 << 16
)

// Client reads and writes records.
type Client struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	router    *Router

	cache       *versionCache
	reads       semaphore
	writes      writeQueue
	retryBudget retryBudget
	burstSize   int
	// stalledReadCount is the number of reads that have had to back off, and so send little.
	stalledReadCount int
	// overloadedAt is when a read last found most members silent or many forwarders busy, or zero.
	overloadedAt time.Duration
	// writeLatency is the smoothed duration of a write call.
	writeLatency time.Duration
	// latestReads holds the newest unfinished read of each key, except traced ones.
	latestReads map[keyspace.Key]*read
	hotKeys     *lru.Cache[keyspace.Key, *hotKey]
	// tierSearches limits the searches of suggestAggregators.
	tierSearches ratelimit.Bucket
	// puts holds the unfinished Put operations of each key, oldest first.
	puts map[keyspace.Key][]*put
	// issuedSequences holds the highest sequence of each key that was reserved or sent, until it is stored.
	issuedSequences *lru.Cache[keyspace.Key, uint64]
	clockOffset     clockOffset
	watches         map[keyspace.Key]*watch
	watchCount      int
}

// NewClient returns a Client.
func NewClient(e env.Env, t rpc.Transport, network *ring.Network, router *Router) *Client {
	return &Client{
		env: e, transport: t, network: network, router: router, cache: newVersionCache(), hotKeys: lru.New[keyspace.Key, *hotKey](maxHotKeys),
		reads:           semaphore{env: e, capacity: maxRunningReads},
		writes:          writeQueue{env: e, transport: t, findRoute: router.Find, flowEnds: map[flow]int64{}},
		issuedSequences: lru.New[keyspace.Key, uint64](maxIssuedSequences), watches: map[keyspace.Key]*watch{},
		puts: map[keyspace.Key][]*put{}, latestReads: map[keyspace.Key]*read{},
	}
}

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

// awaitRoute passes the route of key to onFound, and repeats failed searches until cancelled.
func (c *Client) awaitRoute(key keyspace.Key, options searchOptions, onFound func(*route)) env.Cancel {
	var cancel env.Cancel
	var runSearch func(attempt int)
	runSearch = func(attempt int) {
		cancel = c.router.startSearch(key, options, func(found *route, err error) {
			if err == nil {
				onFound(found)
				return
			}
			options.walkWidth = 0
			cancel = c.env.After(computeBackoff(c.env, attempt+1), func() { runSearch(attempt + 1) })
		})
	}
	options.walkWidth = c.chooseWalkWidth()
	runSearch(0)
	return func() { cancel() }
}
