package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/tracing"
)

// clockQuery is the operation that asks members whether their clocks have reached deadline, or with
// message.DeadlineNow for their time.
type clockQuery struct {
	call       *call
	deadline   uint64
	isDecisive func(*tally) bool
	// decisive is the tally that ended the query, or nil.
	decisive *tally
	onDone   func()
}

// findKnownExpiry returns the state of held by the cache or the latest clockQuery.
func (r *read) findKnownExpiry(held quorum.Candidate) quorum.Expiry {
	switch {
	case r.client.cache.hasExpired(r.call.key, held.Version):
		return quorum.ExpiryPassed
	case r.check != nil && r.check.decisive != nil:
		return r.check.decisive.DecideExpiry(held)
	}
	return quorum.ExpiryUnknown
}

func (r *read) isCheckingExpiry() bool { return r.check != nil && !r.check.call.isDone() }

// startExpiryCheck asks about the expiry of held, which too few voters hold.
func (r *read) startExpiryCheck(held quorum.Candidate) {
	r.call.trace.Emit(tracing.Query, identity.ID{}, "ask whether the expiry time of sequence %d has passed", held.Version.Sequence)
	isDecisive := func(votes *tally) bool { return votes.DecideExpiry(held) != quorum.ExpiryUnknown }
	r.check = &clockQuery{deadline: held.Record.ExpiresAt, isDecisive: isDecisive, onDone: r.call.advance}
	r.check.ask(r.client, r.call.key, r.call.deadline, r.call.trace)
	r.call.addCleanup(r.check.call.stop)
}

// ask starts the query in the group of key. It runs under the permit of its read or write, because
// waiting for another one could deadlock.
func (x *clockQuery) ask(c *Client, key keyspace.Key, callDeadline time.Duration, trace tracing.Tracer) {
	// An adjacent key has the same members and no record, so it is not hot.
	key[len(key)-1] ^= byte(1 + c.env.Random().IntN(255))
	x.call = c.newCall(x, key, callDeadline)
	// The votes differ, so the query names the members: a forwarder would look for equal ones.
	x.call.trace, x.call.policy.probeCount = trace, 0
	x.call.start(nil)
}

func (*clockQuery) acceptRoute(*routing.Route) {}

func (x *clockQuery) buildQuery(header message.QueryHeader, _ bool) message.Query {
	return &message.Read{QueryHeader: header, Key: x.call.key, Deadline: x.deadline}
}

func (*clockQuery) addRecord(identity.ID, *record.Record) {}

func (x *clockQuery) evaluate() bool {
	if index := slices.IndexFunc(x.call.tallies, x.isDecisive); index >= 0 {
		x.decisive = x.call.tallies[index]
		x.call.succeed(x.decisive)
		x.onDone()
	}
	return false
}

func (x *clockQuery) listUseful(t *tally) ring.Slots {
	return t.Filter(func(vote *message.Vote) bool { return vote.Deadline == x.deadline || x.deadline == message.DeadlineNow })
}
