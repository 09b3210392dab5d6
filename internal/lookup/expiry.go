package lookup

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// expiryState is what the clocks of a group say about a record.
type expiryState uint8

const (
	expiryUnknown expiryState = iota
	expiryLive
	expiryPassed
)

// classifyVote returns what vote implies about a record of version that expires at expiresAt.
func classifyVote(vote *message.Vote, version record.Version, expiresAt uint64) expiryState {
	isHolder, hasDeadline := vote.Version == version, vote.Deadline != 0
	switch {
	case isHolder && vote.Expired, hasDeadline && vote.IsPastDeadline && vote.Deadline >= expiresAt:
		return expiryPassed
	case isHolder, hasDeadline && !vote.IsPastDeadline && vote.Deadline <= expiresAt:
		return expiryLive
	}
	return expiryUnknown
}

// decideExpiry returns the state of r, which is nil for an absent key, that most votes of t imply,
// if an honest member is among those. A quorum has at least 2f+1 members, so the state is known
// once all of them hold r or were asked about its expiry time.
func decideExpiry(t *tally, r *record.Record) expiryState {
	if r == nil || r.ExpiresAt == 0 {
		return expiryLive
	}
	version := r.Version()
	var voters [expiryPassed + 1]ring.Slots
	for slot := range t.voted.All() {
		state := classifyVote(&t.votes[slot], version, r.ExpiresAt)
		voters[state] = voters[state].With(slot)
	}
	state := expiryLive
	if voters[expiryPassed].Count() > voters[expiryLive].Count() {
		state = expiryPassed
	}
	if !t.includesHonestMember(voters[state]) {
		return expiryUnknown
	}
	return state
}

// expiryCheck is the operation that asks all members whether the expiry time of a record has
// passed. A read needs it if too few of its voters hold the record.
type expiryCheck struct {
	call
	record *record.Record
	// decisive is the tally that decided the expiry of record, or nil.
	decisive *tally
	onDone   func(error)
}

// findExpiry returns the state of held by the cache, the votes of t or the latest expiryCheck. If
// those do not tell, it starts a check, after which t is evaluated again.
func (r *read) findExpiry(t *tally, held *record.Record) expiryState {
	if r.cache.hasExpired(r.key, getVersion(held)) {
		return expiryPassed
	}
	state := decideExpiry(t, held)
	if state == expiryUnknown && r.check != nil && r.check.decisive != nil {
		state = decideExpiry(r.check.decisive, held)
	}
	if state == expiryUnknown && !r.isCheckingExpiry() {
		r.startExpiryCheck(t, held)
	}
	return state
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
		if decideExpiry(t, x.record) != expiryUnknown {
			x.decisive = t
			x.succeed(t)
			x.onDone(nil)
			break
		}
	}
	return 0
}

func (x *expiryCheck) listUseful(t *tally) ring.Slots {
	return t.filter(func(vote *message.Vote) bool { return vote.Deadline == x.record.ExpiresAt })
}

func (x *expiryCheck) fail(err error) { x.onDone(err) }
