package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/tracing"
)

// A clockQuery waits lateVoteTimeout for the other members if the clocks of a quorum disagree. Each repetition
// doubles that, up to maxLateVoteTimeout, because the missing votes may come from distant members.
const lateVoteTimeout, maxLateVoteTimeout = 600 * time.Millisecond, 2400 * time.Millisecond

// clockQuery is the operation that asks members whether their clocks have reached deadline, or with
// message.DeadlineNow for their time.
type clockQuery struct {
	client     *Client
	call       *collection.Call
	deadline   uint64
	isDecisive func(*collection.Tally) bool
	// startedAt is when the first request was built. Every vote is cast after it.
	startedAt clockReading
	// attempt counts the earlier queries that were not decisive.
	attempt int
	// isAwaitingLateVotes is set once a quorum has voted without a decision.
	isAwaitingLateVotes bool
	// result is the tally that ended the query, or nil. It is decisive, or has a quorum. Clocks advance, so
	// the caller then starts another query.
	result *collection.Tally
	onDone func()
}

// findKnownExpiry returns the state of held by the cache or the latest clockQuery.
func (r *read) findKnownExpiry(held quorum.Candidate) quorum.Expiry {
	switch {
	case r.client.cache.hasExpired(r.call.Key, held.Version):
		return quorum.ExpiryPassed
	case r.check != nil && r.check.result != nil:
		return r.check.result.DecideExpiry(held)
	}
	return quorum.ExpiryUnknown
}

func (r *read) isCheckingExpiry() bool { return r.check != nil && !r.check.call.IsDone() }

// startExpiryCheck asks about the expiry of held, which too few voters hold or agree on.
func (r *read) startExpiryCheck(held quorum.Candidate) {
	r.call.Trace.Emit(tracing.Query, identity.ID{}, "ask whether the expiry time of sequence %d has passed", held.Version.Sequence)
	isDecisive := func(votes *collection.Tally) bool { return votes.DecideExpiry(held) != quorum.ExpiryUnknown }
	attempt := 0
	if r.check != nil {
		attempt = r.check.attempt + 1
	}
	r.check = &clockQuery{attempt: attempt, deadline: held.Record.ExpiresAt, isDecisive: isDecisive, onDone: r.call.Advance}
	// It runs under the permit of the read, because waiting for another one could deadlock.
	r.check.createCall(r.client, r.call.Key, r.call.Deadline, r.call.Trace).StartWithoutPermit()
	r.call.AddCleanup(r.check.call.Stop)
}

// createCall returns the call of the query in the group of key.
func (x *clockQuery) createCall(c *Client, key keyspace.Key, callDeadline time.Duration, trace tracing.Tracer) *collection.Call {
	// An adjacent key has the same members and no record, so their votes differ only by their clocks.
	key[len(key)-1] ^= byte(1 + c.env.Random().IntN(255))
	x.client, x.call = c, c.collector.NewCall(x, key, callDeadline, trace)
	return x.call
}

func (*clockQuery) AcceptRoute(*routing.Route) {}

func (x *clockQuery) BuildQuery(header message.QueryHeader, _ bool) message.Query {
	if x.startedAt == (clockReading{}) {
		x.startedAt = x.client.readClocks()
	}
	return &message.Read{QueryHeader: header, Key: x.call.Key, Deadline: x.deadline}
}

func (*clockQuery) AddRecord(identity.ID, *record.Record) {}

func (x *clockQuery) Evaluate() (isSuspended bool) {
	tallies := x.call.ListTallies()
	if index := slices.IndexFunc(tallies, x.isDecisive); index >= 0 {
		x.finish(tallies[index])
	} else if index := slices.IndexFunc(tallies, x.hasQuorum); index >= 0 && !x.isAwaitingLateVotes {
		x.isAwaitingLateVotes = true
		timeout := ratelimit.ComputeBackoff(lateVoteTimeout, maxLateVoteTimeout, x.attempt)
		x.call.AddCleanup(overload.StartTimer(x.client.env, x.client.transport, timeout, overload.Reply, func() { x.finish(tallies[index]) }))
		x.call.QueryRemaining(tallies[index])
	}
	return x.isAwaitingLateVotes
}

func (x *clockQuery) hasQuorum(t *collection.Tally) bool { return t.IsQuorum(x.ListUseful(t)) }

func (x *clockQuery) finish(t *collection.Tally) {
	x.result = t
	x.call.Succeed(t)
	x.onDone()
}

func (x *clockQuery) ListUseful(t *collection.Tally) ring.Slots {
	return t.Filter(func(vote *message.Vote) bool { return vote.Deadline == x.deadline || x.deadline == message.DeadlineNow })
}
