package lookup

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// expiryCheck is the operation that asks all members whether the expiry time of a record has
// passed. A read needs it if too few of its voters hold the record.
type expiryCheck struct {
	call
	record *record.Record
	// decisive is the tally that decided the expiry of record, or nil.
	decisive *tally
	onDone   func(error)
}

// findKnownExpiry returns the state of held by the cache or the latest expiryCheck.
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

func (r *read) startExpiryCheck(t *tally, held *record.Record) {
	r.trace.emit(TraceQuery, identity.ID{}, "ask whether the expiry time of sequence %d has passed", held.Sequence)
	r.check = &expiryCheck{record: held, onDone: func(err error) {
		if err != nil {
			r.finish(GetResult{Err: err})
		} else if !r.decide(t) && r.target != nil {
			r.advance()
		}
	}}
	// An adjacent key has the same members and no record, so their votes are equal and it is not hot.
	key := r.key
	key[len(key)-1] ^= byte(1 + r.env.Random().IntN(255))
	r.check.call = call{Client: r.Client, operation: r.check, key: key, trace: r.trace, policy: readPolicy}
	// The check runs under the permit of r. Waiting for another one could deadlock.
	r.check.start(&semaphore{env: r.env, capacity: 1}, 1)
	r.addCleanup(r.check.stop)
}

func (*expiryCheck) awaitTurn(_ *route, onReady func()) { onReady() }

func (*expiryCheck) acceptRoute(*route) {}

func (x *expiryCheck) buildQuery(header message.QueryHeader, _ time.Duration) message.Query {
	return &message.Read{QueryHeader: header, Key: x.key, Deadline: x.record.ExpiresAt}
}

func (*expiryCheck) addRecord(identity.ID, message.Query, *record.Record) {}

func (x *expiryCheck) evaluate() time.Duration {
	for _, t := range x.tallies {
		if t.DecideExpiry(quorum.NewCandidate(x.record)) != quorum.ExpiryUnknown {
			x.decisive = t
			x.succeed(t)
			x.onDone(nil)
			break
		}
	}
	return 0
}

func (x *expiryCheck) listUseful(t *tally) ring.Slots {
	return t.Filter(func(vote *message.Vote) bool { return vote.Deadline == x.record.ExpiresAt })
}

func (x *expiryCheck) fail(err error) { x.onDone(err) }
