package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/tracing"
)

// maxReads limits the quorum reads of one client that run or wait.
const maxReads = 1 << 16

// GetOptions control one read.
type GetOptions struct {
	// Timeout is the time after which the read is unavailable. Zero selects DefaultTimeout.
	Timeout time.Duration
	// Trace, if set, receives each step. The read is then not shared with other Get calls.
	Trace func(tracing.Event)
	// NeedsNoQuorum says that the key is that of a blob without an expiry, which any one member can supply.
	NeedsNoQuorum bool
	// IsInAccount says that the key is that of a name in an account. It saves the round trip for the control record.
	IsInAccount bool
	// AllowsRollback makes the read return the version of the range, even if a rollback has lost a later one that the client
	// has returned. It is for control records, without which nobody could write again.
	AllowsRollback bool

	// ignored, unless it is zero, makes the read discard that version and newer ones. It is then not shared.
	ignored record.Version
	// bypassesAggregators makes the read ask the members even if the key is hot. It is then not shared.
	bypassesAggregators bool
	// isBackground makes the read yield to the client's other reads. It is then not shared.
	isBackground bool
}

// GetResult is the outcome of a read.
type GetResult struct {
	// Record is nil if the key was never written. It may be a tombstone, and it is pruned only
	// if Expired is set. It must not be modified.
	Record *record.Record
	// Expired reports that Record has expired. Either answer follows the clock of an honest member.
	Expired bool
	// Listing is set instead of Record in a watch of a listing key.
	Listing *quorum.Listing
	// Era is that of the range when its members voted.
	Era uint16
	// Err wraps ErrUnavailable. The other fields are then zero.
	Err error
}

// observation is the result of a quorum read that the client has not returned yet.
type observation struct {
	GetResult
	// isConfirmed is quorum.Tally.IsConfirmed for the version of Record.
	isConfirmed bool
	// restored is the state of the range if Err says that a rollback has lost the minimum version, and otherwise nil.
	restored *GetResult
}

type readState uint8

const (
	// readWaiting follows the previous read of the key.
	readWaiting readState = iota
	// readAggregating asks only the aggregators of a hot key.
	readAggregating
	// readQueued asks the members, as soon as the limits of the client allow.
	readQueued
)

// read is the operation of Get.
type read struct {
	client  *Client
	call    *collection.Call
	hot     *aggregation.Read
	state   readState
	waiters []*waiter
	// startedAt is when the read left readWaiting.
	startedAt time.Duration

	held quorum.Candidates
	// era is the latest one of the range that the read knows. held has nothing that was last seen before it.
	era uint16
	// laterEraRecord is a verified record of a later era than that of the target so far, or nil.
	laterEraRecord *record.Record
	// check is the latest query about an expiry time, or nil.
	check *clockQuery
	// bypassesAggregators is that of GetOptions.
	bypassesAggregators bool
}

// getUnchecked is Get without the control record of an account.
func (c *Client) getUnchecked(key keyspace.Key, options GetOptions, onDone func(GetResult)) env.Cancel {
	if cached := c.cache.getRecord(key, 0); (quorum.Candidate{Record: cached}).IsBlob() {
		return c.env.After(0, func() { onDone(GetResult{Record: cached}) })
	}
	return c.readQuorum(key, options, func(seen observation) {
		c.cache.remember(seen)
		if options.AllowsRollback && seen.restored != nil {
			seen.GetResult = *seen.restored
		}
		onDone(seen.GetResult)
	})
}

// readQuorum reads key from a quorum. It obeys the minimum version, but does not raise it.
func (c *Client) readQuorum(key keyspace.Key, options GetOptions, onDone func(observation)) env.Cancel {
	timeout := resolveTimeout(options.Timeout)
	if c.collector.CountReads() >= maxReads {
		err := fmt.Errorf("%w: key %.8s: %d reads are already in progress", ErrUnavailable, key, maxReads)
		return c.env.After(0, func() { onDone(observation{GetResult: GetResult{Err: err}}) })
	}
	var r *read
	if options.Trace != nil || options.ignored.Sequence != 0 || options.bypassesAggregators || options.isBackground {
		r = c.newRead(key, timeout, tracing.New(c.env, options.Trace))
		r.held.Ignored, r.bypassesAggregators = options.ignored, options.bypassesAggregators
		r.call.IsBackground = options.isBackground
		r.startAfter(0)
	} else {
		r = c.findSharedRead(key, timeout)
	}
	r.call.NeedsNoQuorum = options.NeedsNoQuorum
	return r.addWaiter(timeout, onDone)
}

// newRead returns a read of key that lasts until it ends or its last waiter is removed.
func (c *Client) newRead(key keyspace.Key, timeout time.Duration, trace tracing.Tracer) *read {
	r := &read{client: c}
	r.call = c.collector.NewRead(r, key, c.env.Now()+timeout, trace)
	return r
}

// startAfter makes r leave readWaiting no later than after delay.
func (r *read) startAfter(delay time.Duration) {
	c, call := r.client, r.call
	if r.state != readWaiting || call.IsDone() {
		return
	}
	call.AddCleanup(c.env.After(delay, func() {
		if r.state != readWaiting {
			return
		}
		r.adoptEra(c.findEra(call.Key))
		r.startedAt, r.hot = c.env.Now(), c.aggregation.NewRead(r, call.Key, call.Deadline, call.Trace)
		call.AddCleanup(r.hot.Stop)
		if !r.bypassesAggregators {
			call.OnHint = r.hot.AddHint
		}
		if r.bypassesAggregators || !c.aggregation.IsHot(call.Key) {
			r.queryMembers()
			return
		}
		r.state = readAggregating
		r.hot.Ask(message.TierLeaf)
	}))
}

func (r *read) queryMembers() {
	r.state = readQueued
	r.call.StartRead()
}

func (r *read) AcceptRoute(target *routing.Route) {
	if target.Config.Era > r.era {
		r.adoptEra(target.Config.Era)
	}
	if r.laterEraRecord != nil && r.laterEraRecord.Era() <= target.Config.Era {
		r.held.Add(r.laterEraRecord)
		r.laterEraRecord = nil
	}
}

// adoptEra drops the candidates if era is later than theirs, and adds the cached record.
func (r *read) adoptEra(era uint16) {
	if era > r.era {
		r.era, r.held = era, quorum.Candidates{Ignored: r.held.Ignored}
	}
	r.held.Add(r.client.cache.getRecord(r.call.Key, r.era))
}

func (r *read) BuildQuery(header message.QueryHeader, needsValue bool) message.Query {
	isFallback := r.bypassesAggregators || r.hot.IsFallback()
	return &message.Read{QueryHeader: header, Key: r.call.Key, NeedsValue: needsValue, Known: r.held.Complete.Version, IsFallback: isFallback}
}

func (r *read) AddRecord(from identity.ID, attachment *record.Record) {
	if attachment == nil || attachment.Version().Compare(r.held.Complete.Version) <= 0 {
		return
	}
	if err := attachment.VerifyForKey(r.client.network.ID, r.call.Key); err != nil {
		r.call.Trace.Emit(tracing.Rejected, from, "%v", err)
		return
	}
	r.call.Trace.Emit(tracing.Record, from, "sequence %d, %d bytes", attachment.Sequence, len(attachment.Value))
	r.laterEraRecord = attachment
	if r.call.GetTarget() != nil {
		r.AcceptRoute(r.call.GetTarget().Route)
	}
}

func (r *read) Evaluate() bool {
	if r.finishIfBlob() {
		return false
	}
	for _, t := range r.call.ListTallies() {
		if t.IsQuorum(t.Voted()) && r.decide(t.Tally, func() { r.call.Succeed(t) }) {
			return false
		}
	}
	r.call.FetchValue(&r.held)
	// The check, or the fallback from the aggregators, advances the call later.
	return r.isCheckingExpiry() || r.hot.AvoidsMembers()
}

// decide applies the read rule to votes. If that ends the read, it runs stop and returns true.
func (r *read) decide(votes *quorum.Tally, stop func()) bool {
	key, cache, config := r.call.Key, r.client.cache, votes.Config()
	// A concurrent operation of this client may have raised the minimum version.
	r.adoptEra(config.Era)
	minVersion := cache.getMinVersion(key)
	awaited := minVersion
	if cache.getEra(key) < config.Era {
		awaited = record.Version{}
	}
	for _, held := range r.held.List() {
		outcome := votes.DecideRead(quorum.Read{Key: key, Held: held, MinVersion: awaited, KnownExpiry: r.findKnownExpiry(held)})
		if outcome == quorum.ReadNeedsExpiry && !r.isCheckingExpiry() {
			r.startExpiryCheck(held)
		}
		if !outcome.IsFinal() {
			continue
		}
		r.call.Trace.Emit(tracing.Quorum, identity.ID{}, "%d of %d members of %s hold sequence %d or older",
			votes.ListAtMost(held.Version).Count(), config.Size(), config.Ref, held.Version.Sequence)
		stop()
		for slot := range votes.Filter(func(vote *message.Vote) bool { return vote.Version != held.Version }).All() {
			r.client.ranker.AddForwardingOutcome(config.Members[slot].ID, false)
			r.call.Trace.Emit(tracing.Rejected, config.Members[slot].ID, "voted for sequence %d", votes.GetVote(slot).Version.Sequence)
		}
		result := GetResult{Record: held.Record, Expired: outcome == quorum.ReadExpired, Era: config.Era}
		seen := observation{GetResult: result, isConfirmed: votes.IsConfirmed(held.Version)}
		if outcome == quorum.ReadReopened {
			seen.GetResult = GetResult{Err: fmt.Errorf("%w: %w, and key %.8s in %s has not been written since", ErrUnavailable, ErrReopened, key, config.Prefix)}
		} else if held.Version.Compare(minVersion) < 0 {
			seen.GetResult, seen.restored = GetResult{Err: newVersionLostError(key, minVersion, held.Version)}, &result
		}
		r.notifyWaiters(seen)
		return true
	}
	return false
}

// ListUseful assumes that the record of the most common version will arrive. If it does not,
// the next round asks all other members.
func (r *read) ListUseful(t *collection.Tally) ring.Slots {
	return t.ListAtMost(r.held.Complete.Version) | t.ListAtMost(t.FindCommonVersion())
}

// finishIfBlob ends a read that holds a blob, which needs no votes, and reports whether it has.
func (r *read) finishIfBlob() bool {
	if !r.held.Complete.IsBlob() {
		return false
	}
	r.call.Stop()
	r.notifyWaiters(observation{GetResult: GetResult{Record: r.held.Complete.Record}})
	return true
}

// findEra returns the era of the cached route of key, or 0.
func (c *Client) findEra(key keyspace.Key) uint16 {
	if route := c.router.FindRoute(key); route != nil {
		return route.Config.Era
	}
	return 0
}

// getVersion returns the version of r, or that of an absent key if r is nil.
func getVersion(r *record.Record) record.Version { return quorum.NewCandidate(r).Version }
