package lookup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
)

// A ballot is the prepare phase of Paxos as an ordinary record, under a name derived from the key that it
// orders. Its sequence has the same offset in its own era as that of the write. A writer sends nothing
// until a quorum has acknowledged its ballot, so the next writer finds the sequence even of a write that
// failed. Members acknowledge one record for each sequence, so no two conditional writers get the same one.
// spec/ballot.pml is the model.

// A put that yields to another writer waits for one to 1 + maxBackoffFactor times the duration of its attempt.
const firstBackoffFactor, maxBackoffFactor = 2, 4

// errPreempted says that another writer has the same or a higher ballot.
var errPreempted = fmt.Errorf("%w: another device is writing the same name", ErrUnavailable)

// Proposal is the result of ProposeSequence.
type Proposal struct {
	Sequence uint64
	// Ballot is nil, or a draft that the caller must sign and Write, with IsReserved, before it uses Sequence. After
	// ErrSuperseded, it needs another Proposal.
	Ballot *record.Record

	// isContended says that the write of the previous ballot is still running, or has failed.
	isContended bool
}

func deriveBallotName(key keyspace.Key, era uint16) string {
	return fmt.Sprintf("%s%d/%x", record.BallotPrefix, era, key[:])
}

// readBallot reads the ballot once, and passes it to followBallot.
func (r *reservation) readBallot() {
	name := deriveBallotName(r.key, r.seen.era)
	key := record.DeriveKey(*r.owner, name)
	if r.onBallotRead != nil {
		r.onBallotRead(key)
	}
	if name == r.ballotName {
		r.followBallot(clockWaitMargin)
		return
	}
	r.cancelRead = r.client.readForWrite(key, nil, r.deadline, func(seen observation) {
		if r.ballot, r.ballotName = seen, name; seen.Err != nil {
			r.finish(Proposal{}, fmt.Errorf("read the ballot of key %.8s: %w", r.key, seen.Err))
		} else {
			r.followBallot(0)
		}
	})
}

// followBallot ends r with a sequence above the latest ballot, and the next ballot. A later writer reads the ballot only
// if it finds the key ahead, and it can miss an unconfirmed version. So if a faster clock has taken only the ballot or such a
// version ahead, or a reservation has, r starts again after retryDelay, until the key or the clock has followed.
func (r *reservation) followBallot(retryDelay time.Duration) {
	c := r.client
	latest := moveToEra(getVersion(r.ballot.Record).Sequence, r.seen.era)
	known := max(r.findKnown(), latest)
	excess := r.measureExcess(known)
	// A longer wait for another writer could block the name for good. The caller itself can use its reservation.
	mayWait := excess <= uint64(maxClockLead.Milliseconds()) || r.isUnsentReservation(known)
	if excess > 0 && mayWait && known > r.seen.confirmedSequence+minContendedStep-maxBallotStep {
		r.retryAfter(retryDelay)
		return
	}
	proposal, err := r.reserveNext(known, true)
	if err == nil {
		// Two writers of one sequence must sign different ballots.
		nonce := binary.BigEndian.AppendUint64(nil, c.env.Random().Uint64())
		proposal.Ballot = &record.Record{Owner: *r.owner, Name: r.ballotName, Sequence: moveToEra(proposal.Sequence, r.ballot.era), ExpiresAt: record.BallotExpiry, Value: nonce}
		proposal.isContended = r.ballot.Record != nil && latest > getVersion(r.seen.Record).Sequence
	}
	r.finish(proposal, err)
}

func (r *reservation) retryAfter(delay time.Duration) {
	c, schedule := r.client, r.client.env.After
	// A read that the deadline ends would hide the cause.
	if c.getRemainingTime(r.deadline) <= 2*delay {
		r.finish(Proposal{}, fmt.Errorf("%w: key %.8s: timeout in a wait for the time of an unfinished write, whose clock was faster, or for the write of a reserved sequence", ErrUnavailable, r.key))
		return
	}
	if r.stop(); delay > 0 && r.scheduleRetry != nil {
		schedule = r.scheduleRetry
	}
	r.cancelWait = schedule(delay, func() { r.start(c.getRemainingTime(r.deadline)) })
}

func moveToEra(sequence uint64, era uint16) uint64 {
	return uint64(era)<<record.EraShift | sequence&maxEraOffset
}

// ballotState is the progress of a put towards its sequence.
type ballotState struct {
	// signed is the ballot of the present attempt.
	signed    *record.Record
	startedAt time.Duration
	// retryCount counts the earlier attempts, and hasYielded says that the last one sent no ballot.
	retryCount int
	hasYielded bool
	// preemptedSequence is the latest sequence that the key has passed while the condition held, or zero.
	preemptedSequence uint64
	// followsBase says that the key has preempted an earlier attempt, and that the sequence is the successor of the version
	// on which the condition held first in this one. A first attempt rather outranks a newer version, which may be a failed write.
	followsBase bool
}

// proposeSequence makes one attempt to set the sequence of the draft. The last one calls finishQuery.
func (p *put) proposeSequence() {
	p.ballot.startedAt = p.client.env.Now()
	r := &reservation{client: p.client, key: p.key, owner: &p.draft.Owner, condition: p.options.Condition, preemptedSequence: p.ballot.preemptedSequence}
	r.onDone = func(proposal Proposal, err error) {
		p.draft.Sequence = proposal.Sequence
		// A higher ballot would leave a running conditional write with an unknown outcome.
		p.ballot.hasYielded = proposal.isContended && p.options.Condition != nil && !p.ballot.hasYielded
		switch {
		case proposal.Ballot == nil:
			p.moveWindowClaim(p.key)
			p.finishAttempt(err)
		case p.ballot.hasYielded:
			p.moveWindowClaim(p.key)
			p.finishAttempt(errPreempted)
		default:
			p.ballot.followsBase = r.preemptedSequence != 0 && proposal.Sequence == getVersion(r.seen.Record).Sequence+1
			p.storeBallot(*proposal.Ballot)
		}
	}
	r.onBallotRead, r.scheduleRetry = p.moveWindowClaim, p.scheduleRetry
	p.cancels = append(p.cancels, r.start(p.client.getRemainingTime(p.deadline)))
}

// scheduleRetry leaves the write window for delay, so that the wait blocks no other name.
func (p *put) scheduleRetry(delay time.Duration, retry func()) env.Cancel {
	p.releaseWindow(false)
	p.startQueueTimeout()
	return p.client.env.After(delay, func() {
		p.claimWindow(func() {
			p.ballot.startedAt = p.client.env.Now()
			retry()
		})
	})
}

// moveWindowClaim counts p in the range of key, so that an unavailable range of ballots blocks no other.
func (p *put) moveWindowClaim(key keyspace.Key) {
	if key != p.claimedKey {
		p.releaseWindow(false)
		p.claimedKey, p.releaseWindow = key, p.client.writes.Continue(&p.draft, key, estimateSize(&p.draft))
	}
}

func (p *put) storeBallot(draft record.Record) {
	signed, err := record.Sign(draft, p.client.network.ID, p.owner)
	if err != nil {
		p.finishAttempt(err)
		return
	}
	p.ballot.signed = signed
	job := &writeJob{client: p.client, deadline: p.deadline, isPut: true, isBallot: true, onDone: func(err error) {
		p.moveWindowClaim(p.key)
		switch {
		case errors.Is(err, ErrSuperseded):
			p.finishAttempt(errPreempted)
		case err != nil:
			p.finishAttempt(fmt.Errorf("store the ballot of key %.8s: %w", p.key, err))
		case p.options.Condition != nil:
			p.checkCondition()
		default:
			p.finishAttempt(nil)
		}
	}}
	// An unconditional put accepts a higher ballot, or a faster device could delay it for ever.
	job.options.IsReserved = p.options.Condition == nil
	p.cancels = append(p.cancels, job.stop)
	job.startBatch([]entry{{record: signed, key: signed.Key()}})
}

// finishBallot ends the batch of a ballot. Below a newer one, another writer may have got the same sequence.
func (b *batch) finishBallot(outcome quorum.WriteOutcome) {
	var err error
	if outcome != quorum.WriteSaved && !b.job.options.IsReserved {
		err = ErrSuperseded
	}
	b.job.replaceBatch(b, err)
}

// checkCondition repeats the read after the ballot is stored, when it finds every successful write with a lower one.
func (p *put) checkCondition() {
	p.cancels = append(p.cancels, p.client.readForWrite(p.key, p.options.Condition, p.deadline, func(seen observation) {
		found := getVersion(seen.Record)
		// No write fits between the base and its successor, so p takes effect there, and the newer version replaces it.
		isReplaced := p.ballot.followsBase && found.Sequence > p.draft.Sequence && !found.IsRevocation()
		switch {
		case seen.Err != nil:
			p.finishAttempt(seen.Err)
		case found.Sequence >= p.draft.Sequence && !isReplaced:
			p.ballot.preemptedSequence = p.draft.Sequence
			p.finishAttempt(errPreempted)
		default:
			// Only the confirmation after the write is necessary, but a failure here still allows another attempt.
			p.cancels = append(p.cancels, p.confirmBallot(p.finishAttempt))
		}
	}))
}

// confirmBallot fails unless the ballot of p is still the highest. Each writer of a higher one then reads what p has stored so far.
func (p *put) confirmBallot(onDone func(error)) env.Cancel {
	return p.client.readForWrite(p.ballot.signed.Key(), nil, p.deadline, func(seen observation) {
		if seen.Err == nil && getVersion(seen.Record) != p.ballot.signed.Version() {
			seen.Err = errPreempted
		}
		onDone(seen.Err)
	})
}

// finishAttempt repeats a preempted attempt after a random delay. The record is not signed yet, so that has no effect on the key.
func (p *put) finishAttempt(err error) {
	if !errors.Is(err, errPreempted) {
		p.finishQuery(err)
		return
	}
	e := p.client.env
	duration := max(e.Now()-p.ballot.startedAt, minWriteLatency)
	delay := duration + time.Duration(e.Random().Int64N(int64(ratelimit.ComputeBackoff(firstBackoffFactor*duration, maxBackoffFactor*duration, p.ballot.retryCount))))
	p.ballot.retryCount++
	p.cancels = append(p.cancels, p.scheduleRetry(min(delay, p.client.getRemainingTime(p.deadline)/2), p.proposeSequence))
}
