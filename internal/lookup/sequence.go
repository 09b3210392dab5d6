package lookup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

const (
	// clockShift converts Unix milliseconds to a sequence number.
	clockShift   = 8
	maxEraOffset = 1<<record.EraShift - 1
	// maxClockSequence leaves half of an era for steps, however wrong the clock is.
	maxClockSequence = 1 << (record.EraShift - 1)
	// maxSequenceLead, 750 ms, limits how far the random steps take a sequence ahead of the clock.
	maxSequenceLead = 750 << clockShift
	// maxClockError limits how far a wrong local clock takes a sequence from the network time.
	maxClockError = 4 * time.Second
	// A clock needs a ballot beyond maxTrustedClockError if the votes deviate by at most maxHiddenDeviation. Another quorum
	// may then see no deviation, and limit that clock around a median that is up to 2 s away. Among wider votes, it may
	// see the clocks of a majority that agree.
	maxTrustedClockError, maxHiddenDeviation = 2 * time.Second, 3 * time.Second
	// maxStepWhileAhead limits the random step of a key that is further ahead. It lets the clock catch
	// up with a key that is written up to 30 times a second.
	maxStepWhileAhead = 1 << 14
	// maxClockWait covers the lead of the fastest writer's sequences over the slowest one's clock. clockWaitMargin
	// leaves room for a random step after that wait.
	maxClockWait, clockWaitMargin = 2*maxClockError + time.Second, 250 * time.Millisecond
	// maxClockLead covers the lead of a clock that the widest deviation leaves as it is, 16 s, over one that needs no ballot.
	maxClockLead = 22 * time.Second
	// toleratedLead causes no wait. A limited clock advances in whole seconds, so the client's own burst exceeds
	// maxSequenceLead a little. Another clock that agrees has passed both a second later.
	toleratedLead = 100 << clockShift
	// residueCount is the modulus of deriveResidue. It allows a key 2,000 writes a second without a lead.
	residueCount = 1 << 7
	// A write without a ballot outranks the failed ones with a ballot while their steps add up to less than its own.
	// That is at least minStep, and minContendedStep, 16 ms, after a write of another client or with a ballot.
	minStep, minContendedStep, maxBallotStep = residueCount, 16 << clockShift, 1 << 10
	// contendedStepRange, 128 ms, makes a tie with another device unlikely. With the other leads and steps, it stays below a second.
	contendedStepRange = 128 << clockShift
	// maxOwnSequences limits the keys that a client can write in a burst with small steps.
	maxOwnSequences = 1024
	// maxReservations limits the keys with an unsent sequence that a client remembers.
	maxReservations = 32 << 10
)

// ErrRevoked accompanies ErrSuperseded if the latest version of the key is a revocation.
var ErrRevoked = errors.New("the name is permanently revoked")

var errWriteRevoked = fmt.Errorf("%w: %w", ErrSuperseded, ErrRevoked)

// keyInEra separates the sequences of a key by era. Members refuse a future era, so a sequence
// of one must neither be followed nor hide those of the current era.
type keyInEra struct {
	key keyspace.Key
	era uint16
}

func newKeyInEra(key keyspace.Key, sequence uint64) keyInEra {
	return keyInEra{key, uint16(sequence >> record.EraShift)}
}

// ReserveSequence passes a sequence number to onDone that outranks every stored version of key, and
// every earlier write and reservation of this client, whatever its outcome. A certificate could lack a stored version.
func (c *Client) ReserveSequence(key keyspace.Key, timeout time.Duration, onDone func(uint64, error)) env.Cancel {
	r := &reservation{client: c, key: key}
	r.onDone = func(proposal Proposal, err error) {
		if err != nil || c.sent.log == nil {
			onDone(proposal.Sequence, err)
		} else {
			r.logSequence(proposal.Sequence, onDone)
		}
	}
	return r.start(timeout)
}

// ProposeSequence is ReserveSequence for a caller that writes at once, and can sign a ballot as owner. Only
// its write saves the sequence for a restart.
func (c *Client) ProposeSequence(owner identity.ID, key keyspace.Key, timeout time.Duration, onDone func(Proposal, error)) env.Cancel {
	r := &reservation{client: c, key: key, owner: &owner, onDone: onDone}
	return r.start(timeout)
}

// reservation is one ReserveSequence or ProposeSequence.
type reservation struct {
	client *Client
	key    keyspace.Key
	// owner is nil if the caller stores no ballot.
	owner *identity.ID
	// condition is that of WriteOptions. If it is set, the proposal always has a ballot.
	condition func(GetResult) error
	// onBallotRead, if set, runs before the reservation waits for the range of the ballot.
	onBallotRead func(keyspace.Key)
	// scheduleRetry, if set, replaces env.Env.After for a wait between two reads.
	scheduleRetry func(delay time.Duration, retry func()) env.Cancel
	// preemptedSequence is that of ballotState.
	preemptedSequence uint64
	deadline          time.Duration
	onDone            func(Proposal, error)

	queryCount                           int
	cancelRead, cancelSample, cancelWait env.Cancel
	seen                                 observation
	// seenSequence is the highest that the client had read by then.
	seenSequence uint64
	// ballot is the result of the read of ballotName, once that is set.
	ballot     observation
	ballotName string
	// clock is the time as a sequence offset.
	clock uint64
	// isClockInDoubt says that another device with the same clock may have got another limit for it.
	isClockInDoubt bool
}

func (r *reservation) start(timeout time.Duration) env.Cancel {
	c := r.client
	r.deadline, r.queryCount = c.computeDeadline(timeout), 2
	r.cancelRead = c.readForWrite(r.key, r.condition, r.deadline, func(seen observation) {
		// A version that the client finds after the first read is concurrent, and must not prolong a wait.
		if r.seen = seen; r.ballotName == "" || r.condition != nil {
			r.seenSequence = getVersion(seen.Record).Sequence
			// The members refuse an era that a restore has undone.
			if minVersion := c.cache.getMinVersion(r.key); minVersion.Era() <= seen.era {
				r.seenSequence = max(r.seenSequence, minVersion.Sequence)
			}
		}
		r.seenSequence = max(r.seenSequence, seen.confirmedSequence)
		r.finishQuery(seen.Err)
	})
	r.sampleClock()
	return r.stop
}

// sampleClock limits the local clock instead of replacing it, which keeps the exact order of two clocks that
// agree. An earlier or extrapolated measurement would miss a pause, and give two such clocks different limits.
func (r *reservation) sampleClock() {
	r.cancelSample = r.client.sequenceTimeQueries.awaitSample(r.key, r.deadline, func(sample timeSample, err error) {
		// Even a disputed median lies between two correct clocks, unless more than f are wrong.
		clockError, deviation := sample.endedAt.wall.Sub(sample.median.Time), sample.median.EstimateDeviation()
		// Votes that agree do not show that those of another quorum do. A slow query does not show that the clock is fast.
		isNearLimit := func(median time.Time) bool {
			return sample.startedAt.wall.Sub(median) > maxTrustedClockError || median.Sub(sample.endedAt.wall) > maxTrustedClockError
		}
		r.isClockInDoubt = clockError.Abs() > maxClockError ||
			deviation <= maxHiddenDeviation && isNearLimit(sample.median.Time) ||
			deviation >= maxHiddenDeviation && slices.ContainsFunc(sample.median.AgreedTimes, isNearLimit)
		// A clock that another quorum may leave as it is must not be limited, because its writer stores no ballot.
		// The rounding and the age of the votes add to the deviation.
		if deviation == 0 || clockError.Abs() > maxClockError+deviation+maxTimeVoteAge {
			clockError = min(max(clockError, -maxClockError), maxClockError)
		}
		r.clock = convertToSequence(sample.median.Add(clockError))
		r.finishQuery(err)
	})
}

// readForWrite finds the version that a write must outrank. If condition is set, it gets the result
// of an ordinary quorum read, and its error becomes that of the observation.
func (c *Client) readForWrite(key keyspace.Key, condition func(GetResult) error, deadline time.Duration, onDone func(observation)) env.Cancel {
	return c.readQuorum(key, GetOptions{Timeout: c.getRemainingTime(deadline), isForWrite: condition == nil}, func(seen observation) {
		if condition == nil && errors.Is(seen.Err, ErrReopened) {
			seen.Err = nil
		} else if condition != nil && seen.Err == nil {
			seen.Err = condition(seen.GetResult)
		}
		onDone(seen)
	})
}

func (r *reservation) stop() {
	r.cancelRead.Stop()
	r.cancelSample.Stop()
	r.cancelWait.Stop()
}

func (r *reservation) finish(proposal Proposal, err error) {
	r.stop()
	r.onDone(proposal, err)
}

func (r *reservation) finishQuery(err error) {
	if r.queryCount--; err != nil {
		r.finish(Proposal{}, err)
	} else if r.queryCount == 0 {
		r.selectOrder()
	}
}

// findKnown returns the highest sequence that the reservation must outrank.
func (r *reservation) findKnown() uint64 {
	c, slot := r.client, keyInEra{r.key, r.seen.era}
	reserved, _ := c.reservations.Get(slot)
	return max(r.seenSequence, reserved.sequence, c.sent.highest[slot])
}

// measureExcess returns how many milliseconds known is beyond the reach of the random steps, or zero
// if the clock still orders a failed write and a later one of another device.
func (r *reservation) measureExcess(known uint64) uint64 {
	if offset, limit := known&maxEraOffset, r.clock+maxSequenceLead; offset > limit+toleratedLead && known != record.RevocationSequence {
		return (offset - limit) >> clockShift
	}
	return 0
}

// selectOrder decides what orders the write after failed ones: the clock, or for a key that is ahead, a
// ballot or a wait for the clock, whichever is available first.
func (r *reservation) selectOrder() {
	excessMilliseconds := r.measureExcess(r.findKnown())
	needsBallot := r.owner != nil && (r.condition != nil || r.isClockInDoubt)
	canWait := !needsBallot && excessMilliseconds <= uint64(maxClockWait.Milliseconds())
	if canWait && excessMilliseconds == 0 || !canWait && r.owner == nil {
		r.finish(r.reserveNext(r.findKnown(), false))
		return
	}
	if canWait {
		r.waitForClock(time.Duration(excessMilliseconds)*time.Millisecond + clockWaitMargin)
	}
	if r.owner != nil {
		r.readBallot()
	}
}

func (r *reservation) waitForClock(wait time.Duration) {
	e := r.client.env
	r.cancelWait = e.After(min(wait, max(r.deadline-e.Now(), 0)), func() {
		if e.Now() >= r.deadline {
			r.finish(Proposal{}, fmt.Errorf("%w: key %.8s: timeout in a wait of %s for the time of its last write, whose clock was faster", ErrUnavailable, r.key, wait))
		} else {
			r.cancelRead.Stop()
			r.queryCount = 1
			r.sampleClock()
		}
	})
}

// ownSequence is the latest sequence that a client has chosen for a key.
type ownSequence struct {
	sequence  uint64
	hasBallot bool
}

// reservedSequence is an entry of Client.reservations.
type reservedSequence struct {
	sequence uint64
	// isChosenWithoutBallot is false for a sequence from a caller's record or from the log.
	isChosenWithoutBallot bool
}

// reserveNext returns a sequence above known, if its era has one. It follows the clock, so that it
// also outranks the failed writes of other clients, which the quorum may not know.
func (r *reservation) reserveNext(known uint64, hasBallot bool) (Proposal, error) {
	if known == record.RevocationSequence {
		return Proposal{}, errWriteRevoked
	}
	sequence := r.chooseSequence(known, hasBallot)
	if sequence == known {
		return Proposal{}, fmt.Errorf("%w: sequence %d is the last of its era", ErrSuperseded, known)
	}
	r.client.addReservation(r.key, reservedSequence{sequence, !hasBallot})
	r.client.ownSequences.Add(r.key, ownSequence{sequence, hasBallot})
	return Proposal{Sequence: sequence}, nil
}

// isUnsentReservation reports whether this process has chosen sequence without a ballot, and has neither sent nor read a record with it.
func (r *reservation) isUnsentReservation(sequence uint64) bool {
	slot := newKeyInEra(r.key, sequence)
	reserved, _ := r.client.reservations.Peek(slot)
	return reserved.isChosenWithoutBallot && reserved.sequence == sequence && sequence > max(r.seenSequence, r.client.sent.highest[slot])
}

// chooseSequence adds a step to known or the clock. Its random part and residue keep two clients from choosing the same number.
func (r *reservation) chooseSequence(known uint64, hasBallot bool) uint64 {
	c, eraStart := r.client, max(uint64(r.seen.era), known>>record.EraShift)<<record.EraShift
	base, limit := max(known, eraStart+r.clock), eraStart+r.clock+maxSequenceLead
	own, exists := c.ownSequences.Get(r.key)
	isOwn := exists && own.sequence == known
	var step uint64
	switch {
	case r.preemptedSequence != 0 && known > r.preemptedSequence && known == getVersion(r.seen.Record).Sequence:
		// The key has passed the clock of the first attempt. No later put fits between known and its successor.
		base, step = known, 1
	case hasBallot && (r.condition != nil || isOwn):
		// An ordinary put that chooses later outranks a conditional one, and repeated failures add little.
		step = 1
	case hasBallot:
		step = 1 + c.env.Random().Uint64N(maxBallotStep)
	case r.measureExcess(known) > 0 && r.isUnsentReservation(known):
		// The unsent reservation has taken the large step. Further ones would add up to a lead that a put inherits.
		step = minStep
	default:
		least, stepRange := uint64(minStep), (limit-base)/2
		if base >= limit {
			stepRange = min((base-limit)>>clockShift, maxStepWhileAhead)
		}
		// Small steps serve only a client's own burst. After a large one, the next writer may need a ballot.
		if !isOwn || own.hasBallot || r.measureExcess(known) > 0 {
			if least = minContendedStep; r.owner != nil {
				stepRange = max(stepRange, contendedStepRange)
			}
		}
		step = least + c.env.Random().Uint64N(stepRange+1)
		step += (c.deriveResidue(r.key) - base - step) % residueCount
	}
	return base + min(step, eraStart+maxEraOffset-base)
}

// deriveResidue returns the low bits of this client's sequences of key. The steps of a frequently written
// key are small, but clients with different residues never collide, and a collision changes the salt.
func (c *Client) deriveResidue(key keyspace.Key) uint64 {
	if c.residueSalt == 0 {
		c.residueSalt = c.env.Random().Uint64()
	}
	return uint64(sha256.Sum256(binary.BigEndian.AppendUint64(key[:], c.residueSalt))[0]) % residueCount
}

func convertToSequence(wallTime time.Time) uint64 {
	return min(uint64(max(wallTime.UnixMilli(), 0)), maxClockSequence>>clockShift) << clockShift
}

// markReserved makes later reservations of key outrank sequence, unless it is that of a revocation.
func (c *Client) markReserved(key keyspace.Key, sequence uint64) {
	c.addReservation(key, reservedSequence{sequence: sequence})
}

func (c *Client) addReservation(key keyspace.Key, next reservedSequence) {
	slot := newKeyInEra(key, next.sequence)
	if reserved, _ := c.reservations.Get(slot); next.sequence > reserved.sequence && next.sequence != record.RevocationSequence {
		c.reservations.Add(slot, next)
	}
}

// markCovered records that a quorum holds e or a newer version, which every later read finds.
func (c *Client) markCovered(e entry) {
	slot := newKeyInEra(e.key, e.record.Sequence)
	if reserved, _ := c.reservations.Peek(slot); reserved.sequence <= e.record.Sequence {
		c.reservations.Remove(slot)
	}
	c.sent.removeUpTo(SentSequence{e.key, e.record.Sequence})
}
