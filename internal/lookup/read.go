package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const (
	// valueSourceCount is the number of members that are asked for the value at once if the
	// first one fails to produce it.
	valueSourceCount = 2
	readQuerySize    = 140
	readByteBudget   = 128 << 10
	// readBackoffStep lets the delay between rounds reach maxBackoff.
	readBackoffStep = 5
)

// readPolicy is the dispatch of a read that names the members itself.
var readPolicy = policy{querySize: readQuerySize, byteBudget: readByteBudget, fanout: readFanout, maxBackoffStep: readBackoffStep}

// GetOptions control one read.
type GetOptions struct {
	// Timeout is the time after which the read is unavailable. Zero selects DefaultTimeout.
	Timeout time.Duration
	// Trace, if set, receives each step. The read is then not shared with other Get calls.
	Trace func(TraceEvent)
	// Quorum asks the members themselves, so the read also finds writes that are stored but not yet saved.
	Quorum bool

	// ignored, unless it is zero, makes the read discard that version and newer ones. It is then not shared.
	ignored record.Version
}

// GetResult is the outcome of a read.
type GetResult struct {
	// Record is nil if the key was never written. It may be a tombstone, and it is pruned only
	// if Expired is set. It must not be modified.
	Record *record.Record
	// Expired reports that Record has expired. Either answer follows the clock of an honest member.
	Expired bool
	// Err wraps ErrUnavailable. The other fields are then zero.
	Err error
}

// observation is the result of a quorum read that the client has not returned yet.
type observation struct {
	GetResult
	// isConfirmed is quorum.Tally.IsConfirmed for the version of Record.
	isConfirmed bool
	era         uint16
}

// read is the operation of Get.
type read struct {
	call
	waiters []*waiter
	// previous, unless it is nil, is the read of the same key that delays this one until previousDueAt.
	previous      *call
	previousDueAt time.Duration
	// resume, unless it is nil, ends that delay.
	resume func()
	aggregation

	held quorum.Candidates
	// check is the latest query about an expiry time, or nil.
	check *clockQuery

	// valueQuota is the number of queries that have yet to ask for the value.
	valueQuota int
	// valueRequests holds the outstanding requests for the value, and expectedVersion is the
	// version of the next one.
	valueRequests   map[message.Query]valueRequest
	expectedVersion record.Version
	// valueSources holds the members that were asked for the value alone, with that round plus 1.
	valueSources map[identity.ID]int
}

// Get passes a version of key to onDone that is no older than the last saved write, nor than
// any version that this client has returned or saved.
func (c *Client) Get(key keyspace.Key, options GetOptions, onDone func(GetResult)) env.Cancel {
	if cached := c.cache.getRecord(key); cached != nil && cached.Kind == record.KindBlob {
		return c.env.After(0, func() { onDone(GetResult{Record: cached}) })
	}
	return c.readQuorum(key, options, func(seen observation) {
		c.cache.remember(seen)
		onDone(seen.GetResult)
	})
}

// readQuorum reads key from a quorum. It obeys the minimum version, but does not raise it.
func (c *Client) readQuorum(key keyspace.Key, options GetOptions, onDone func(observation)) env.Cancel {
	timeout := resolveTimeout(options.Timeout)
	if options.Trace != nil || options.ignored.Sequence != 0 {
		r := c.startRead(key, newTracer(c.env, options.Trace))
		r.held.Ignored = options.ignored
		return r.addWaiter(timeout, onDone)
	}
	return c.findSharedRead(key, timeout).addWaiter(timeout, onDone)
}

// startRead returns a read of key that runs until it ends or its last waiter is removed.
func (c *Client) startRead(key keyspace.Key, trace tracer) *read {
	r := &read{aggregation: aggregation{createdAt: c.env.Now()}, valueQuota: 1, valueRequests: map[message.Query]valueRequest{}}
	r.call = call{Client: c, operation: r, key: key, trace: trace, onSource: r.sendEarlyQuery}
	r.start(&c.reads, 1)
	return r
}

func (r *read) acceptRoute(target *route) {
	r.held.Add(r.cache.getRecord(r.key))
	if r.sentBytes == 0 {
		r.choosePath(target)
		r.startSlowly()
	}
}

func (r *read) buildQuery(header message.QueryHeader, dueAt time.Duration) message.Query {
	query := &message.Read{QueryHeader: header, Key: r.key, IsFallback: r.isFallback()}
	if r.valueQuota > 0 || header.VoteCount > 0 {
		r.valueQuota = 0
		query.NeedsValue, query.Known = true, r.held.Complete.Version
		r.valueRequests[query] = valueRequest{dueAt, r.expectedVersion}
	}
	return query
}

func (r *read) addRecord(from identity.ID, query message.Query, attachment *record.Record) {
	delete(r.valueRequests, query)
	if attachment == nil || attachment.Version().Compare(r.held.Complete.Version) <= 0 {
		return
	}
	if err := r.verifyRecord(r.key, attachment); err != nil {
		r.trace.emit(TraceRejected, from, "%v", err)
		return
	}
	r.trace.emit(TraceRecord, from, "sequence %d, %d bytes", attachment.Sequence, len(attachment.Value))
	if attachment.Era() <= r.target.config.Era {
		r.held.Add(attachment)
	}
}

// verifyRecord checks that r is an authentic record of key.
func (c *Client) verifyRecord(key keyspace.Key, r *record.Record) error {
	if r.Key() != key {
		return fmt.Errorf("%w: record belongs to key %.8s, expected %.8s", record.ErrInvalid, r.Key(), key)
	}
	return r.Verify(c.network.ID)
}

func (r *read) evaluate() time.Duration {
	if isBlob(r.held.Complete.Record) {
		r.finish(GetResult{Record: r.held.Complete.Record})
		return 0
	}
	for _, t := range r.tallies {
		if t.IsQuorum(t.Voted()) && r.decide(t) {
			return 0
		}
	}
	if r.isCheckingExpiry() {
		// The check advances the read when it ends.
		return max(r.fetchValue(), r.env.Now()+DefaultTimeout)
	}
	return r.fetchValue()
}

// decide applies the read rule to t, and reports whether that ended the call.
func (r *read) decide(t *tally) bool {
	// A concurrent operation of this client may have raised the minimum version.
	r.held.Add(r.cache.getRecord(r.key))
	minVersion := r.cache.getMinVersion(r.key)
	for _, held := range r.held.List() {
		outcome := t.DecideRead(quorum.Read{Key: r.key, Held: held, MinVersion: minVersion, KnownExpiry: r.findKnownExpiry(held)})
		if outcome == quorum.ReadNeedsExpiry && !r.isCheckingExpiry() {
			r.startExpiryCheck(t, held.Record)
		}
		if !outcome.IsFinal() {
			continue
		}
		r.trace.emit(TraceQuorum, identity.ID{}, "%d of %d members of %s hold sequence %d or older",
			t.ListAtMost(held.Version).Count(), t.config.Size(), t.config.Ref, held.Version.Sequence)
		r.succeed(t)
		r.reviewVoters(t, held.Version)
		result := GetResult{Record: held.Record, Expired: outcome == quorum.ReadExpired}
		if outcome == quorum.ReadReopened {
			result = GetResult{Err: fmt.Errorf("%w: %w, and key %.8s in %s has not been written since", ErrUnavailable, ErrReopened, r.key, t.config.Prefix)}
		}
		r.notifyWaiters(observation{result, t.IsConfirmed(held.Version), t.config.Era})
		return true
	}
	return false
}

// reviewVoters lowers the rank of members that voted for another version.
func (r *read) reviewVoters(t *tally, decided record.Version) {
	for slot := range t.Filter(func(vote *message.Vote) bool { return vote.Version != decided }).All() {
		countOutcome(&t.stats[slot].failureCount, false)
		t.stats[slot].hasForwarded = false
		r.trace.emit(TraceRejected, t.config.Members[slot].ID, "voted for sequence %d", t.GetVote(slot).Version.Sequence)
	}
}

// listUseful assumes that the record of the most common version will arrive. If it does not,
// the next round asks all other members.
func (r *read) listUseful(t *tally) ring.Slots {
	return t.ListAtMost(r.held.Complete.Version) | t.ListAtMost(t.FindCommonVersion())
}

func (r *read) fail(err error) { r.finish(GetResult{Err: err}) }

// finish ends a read that no quorum has decided.
func (r *read) finish(result GetResult) {
	r.stop()
	r.notifyWaiters(observation{GetResult: result})
}

// getVersion returns the version of r, or that of an absent key if r is nil.
func getVersion(r *record.Record) record.Version {
	if r == nil {
		return record.Version{}
	}
	return r.Version()
}

func isBlob(r *record.Record) bool { return r != nil && r.Kind == record.KindBlob && !r.Pruned }
