package lookup

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// clockQuery is the operation that asks members whether their clocks have reached deadline, or with
// message.DeadlineNow for their time.
type clockQuery struct {
	call
	deadline   uint64
	isDecisive func(*tally) bool
	// decisive is the tally that ended the query, or nil.
	decisive *tally
	onDone   func(error)
}

// findKnownExpiry returns the state of held by the cache or the latest clockQuery.
func (r *read) findKnownExpiry(held quorum.Candidate) quorum.Expiry {
	switch {
	case r.cache.hasExpired(r.key, held.Version):
		return quorum.ExpiryPassed
	case r.check != nil && r.check.decisive != nil:
		return r.check.decisive.DecideExpiry(held)
	}
	return quorum.ExpiryUnknown
}

func (r *read) isCheckingExpiry() bool { return r.check != nil && !r.check.isDone }

// startExpiryCheck asks about the expiry of held, which too few voters of t hold.
func (r *read) startExpiryCheck(t *tally, held *record.Record) {
	r.trace.emit(TraceQuery, identity.ID{}, "ask whether the expiry time of sequence %d has passed", held.Sequence)
	candidate := quorum.NewCandidate(held)
	isDecisive := func(votes *tally) bool { return votes.DecideExpiry(candidate) != quorum.ExpiryUnknown }
	r.check = &clockQuery{deadline: held.ExpiresAt, isDecisive: isDecisive, onDone: func(err error) {
		if err != nil {
			r.finish(GetResult{Err: err})
		} else if !r.decide(t) && r.target != nil {
			r.advance()
		}
	}}
	r.check.ask(r.Client, r.key, r.trace)
	r.addCleanup(r.check.stop)
}

// ask starts the query in the group of key. It runs under the permit of its read or write, because
// waiting for another one could deadlock.
func (x *clockQuery) ask(c *Client, key keyspace.Key, trace tracer) {
	// An adjacent key has the same members and no record, so it is not hot.
	key[len(key)-1] ^= byte(1 + c.env.Random().IntN(255))
	x.call = call{Client: c, operation: x, key: key, trace: trace, policy: readPolicy}
	x.startUnqueued()
}

func (*clockQuery) awaitTurn(_ *route, onReady func()) { onReady() }

func (*clockQuery) acceptRoute(*route) {}

func (x *clockQuery) buildQuery(header message.QueryHeader, _ time.Duration) message.Query {
	return &message.Read{QueryHeader: header, Key: x.key, Deadline: x.deadline}
}

func (*clockQuery) addRecord(identity.ID, message.Query, *record.Record) {}

func (x *clockQuery) evaluate() time.Duration {
	for _, t := range x.tallies {
		if x.isDecisive(t) {
			x.decisive = t
			x.succeed(t)
			x.onDone(nil)
			break
		}
	}
	return 0
}

func (x *clockQuery) listUseful(t *tally) ring.Slots {
	return t.Filter(func(vote *message.Vote) bool { return vote.Deadline == x.deadline || x.deadline == message.DeadlineNow })
}

func (x *clockQuery) fail(err error) { x.onDone(err) }
