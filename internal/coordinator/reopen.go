package coordinator

import (
	"errors"
	"fmt"
	"math"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const (
	maxEra = 1<<(64-record.EraShift) - 1
	// eraPeriod is the unit of an era that follows the clock.
	eraPeriod = 7 * 24 * time.Hour
	// restoredEraSpread is the number of eras among which the first reopening after a restore chooses.
	restoredEraSpread = 128
	// requestHeartbeats is the time in which MinPromises members notice an outage and sign a request.
	requestHeartbeats = 6
	// catchUpHeartbeats replaces it while a quorum answers, whose members may be catching up.
	catchUpHeartbeats = 15
	// A failed recovery permits a reopening for attemptHeartbeats, and at least for minAttemptLifetime.
	attemptHeartbeats  = 45
	minAttemptLifetime = 15 * time.Minute
	// silenceHeartbeats is the time in which members notice that they are paused or isolated, and stop acknowledging writes.
	silenceHeartbeats = 3
	// maxPollDuration is the longest poll whose timeouts show that members are gone.
	maxPollDuration = callTimeout + 2*time.Second
	// unprovenSuccessorTimeout limits how long after its start rejected proofs, which anyone can send, keep a supervisor from reopening.
	unprovenSuccessorTimeout = 6 * time.Hour
)

var errReopeningInProgress = errors.New("another reopening of this range is in progress")

// recoveryAttempts are the operator's recoveries of one configuration from MinPromises, under unchanged conditions.
type recoveryAttempts struct {
	ref ring.Ref
	// answerCount is the number of members that answered, and hadRequest reports whether they requested a recovery.
	answerCount        int
	hadRequest         bool
	firstAt, expiresAt time.Duration
}

// covers reports whether a recovery of config would have no better chance than the attempts had.
func (a *recoveryAttempts) covers(config *ring.Config, answerCount int, hasRequest bool, now time.Duration) bool {
	return a.ref == config.Ref && answerCount <= a.answerCount && (a.hadRequest || !hasRequest) && now < a.expiresAt
}

// noteRecoveryAttempt records the end of an operator's recovery of config from the fewest promises.
func (s *Supervisor) noteRecoveryAttempt(config *ring.Config, answerCount int, hadRequest bool) {
	g, now := s.groups.find(config.Prefix), s.env.Now()
	// Without a list, as after the revocation of a key, the survivors cannot plan a recovery.
	if g == nil || g.health.diagnosis.isServing() || g.list == nil {
		return
	}
	if !g.attempts.covers(config, answerCount, hadRequest, now) {
		g.attempts = recoveryAttempts{ref: config.Ref, answerCount: answerCount, hadRequest: hadRequest, firstAt: now}
	}
	g.attempts.expiresAt = now + max(minAttemptLifetime, attemptHeartbeats*s.network.Timing.Heartbeat)
}

// reopening is one run of Reopen.
type reopening struct {
	*Supervisor

	prefix keyspace.Prefix
	// lost is the configuration that ends, and draft its replacement or nil.
	lost, draft *ring.Config
	// silentSince is the time from which the members of lost are known to have been silent.
	silentSince time.Duration
	// silentPollAt is the end of the latest poll that fewer than MinPromises members answered, or zero.
	silentPollAt time.Duration
	// onDone is nil once the reopening has ended.
	onDone func(ring.Ref, error)
}

// Reopen gives up the records of a range that cannot be recovered, and starts it again in a
// new era with fresh members. prefix is the prefix of a group, or a gap in Status. onDone runs once,
// at the moment when the reopening takes effect or fails. A cancelled or failed one has no effect.
func (s *Supervisor) Reopen(prefix keyspace.Prefix, onDone func(ring.Ref, error)) env.Cancel {
	if s.reopenings[prefix] {
		return s.env.After(0, func() { onDone(ring.Ref{}, fmt.Errorf("reopen %s: %w", prefix, errReopeningInProgress)) })
	}
	s.reopenings[prefix] = true
	r := &reopening{Supervisor: s, prefix: prefix, silentSince: s.env.Now(), onDone: onDone}
	if g := s.groups.find(prefix); g != nil && g.health.silentSince != 0 {
		r.silentSince = g.health.silentSince
	}
	s.env.After(0, func() {
		var err error
		if r.lost, err = s.findLostConfig(prefix); r.mayContinue(err) {
			r.checkRangeLost(r.drawMembers)
		}
	})
	return r.stop
}

func (r *reopening) stop() {
	if r.onDone != nil {
		r.onDone = nil
		delete(r.reopenings, r.prefix)
		r.removeAnchors(func(anchor *ring.Config) bool { return anchor == r.draft })
	}
}

// mayContinue reports whether the reopening is still running, after it has failed it with a non-nil err.
func (r *reopening) mayContinue(err error) bool {
	if onDone := r.onDone; onDone != nil && err != nil {
		r.stop()
		onDone(ring.Ref{}, fmt.Errorf("reopen %s: %w", r.prefix, err))
	}
	return r.onDone != nil
}

// findLostConfig returns the configuration of prefix. For a gap, it returns one without members
// that has the highest era and generation of the ring.
func (s *Supervisor) findLostConfig(prefix keyspace.Prefix) (*ring.Config, error) {
	if s.refill.isActive || s.genesis.isAllowed {
		return nil, fmt.Errorf("%w: the registry is still filling", ErrTooFewPeers)
	}
	if g := s.groups.find(prefix); g != nil {
		return g.config(), nil
	}
	if overlapping, _ := s.groups.findOverlapping(prefix); len(overlapping) > 0 || prefix.Length > ring.MaxDepth {
		return nil, ErrUnknownRange
	}
	lost := &ring.Config{Ref: ring.Ref{Prefix: prefix}}
	for _, known := range s.listKnownConfigs(keyspace.Prefix{}) {
		lost.Era, lost.Generation = max(lost.Era, known.Era), max(lost.Generation, known.Generation)
	}
	return lost, nil
}

// checkRangeLost runs onLost unless the range has a successor, serves, or may be recovered.
func (r *reopening) checkRangeLost(onLost func()) {
	finish := func(err error) {
		if overlapping, _ := r.groups.findOverlapping(r.prefix); len(overlapping) > 0 && overlapping[0].config() != r.lost {
			err = fmt.Errorf("%w: it has moved on to %s", ErrRangeAlive, overlapping[0].ref)
		} else if len(overlapping) > 0 && r.mayHaveUnprovenSuccessor(overlapping[0]) {
			err = fmt.Errorf("%w: a newer configuration has a proof that the supervisor cannot verify; follow \"If the key is stolen\" in docs/operations.md", ErrRangeAlive)
		}
		if r.mayContinue(err) {
			onLost()
		}
	}
	if r.lost.Size() == 0 {
		finish(nil)
		return
	}
	checkDuration := r.startPollTimer()
	r.pollMembers(r.lost, func(answerCount int, request *ring.RecoveryRequest) {
		if err := checkDuration(); err != nil {
			finish(err)
		} else if g := r.groups.find(r.prefix); g != nil && r.silentPollAt != 0 && g.health.answeredAt > r.silentPollAt {
			finish(fmt.Errorf("%w: its members have answered a probe since the first poll", ErrRangeAlive))
		} else if answerCount < r.lost.MinPromises() {
			r.silentPollAt = r.env.Now()
			finish(nil)
		} else if err := r.checkRecoveryFailed(answerCount, request); err != nil {
			finish(err)
		} else {
			r.checkNotServing(finish)
		}
	})
}

// mayHaveUnprovenSuccessor reports whether g may serve with other members, under a key that was revoked since the directory was copied.
func (s *Supervisor) mayHaveUnprovenSuccessor(g *group) bool {
	now := s.env.Now()
	return !g.health.isConfirmed && now < s.ringLearnedAt+unprovenSuccessorTimeout && env.IsRecent(g.health.proofRejectedAt, now, s.network.Timing.Lease)
}

// startPollTimer returns a function that fails once a poll that starts now has taken too long. After a pause of the
// supervisor, the calls time out at once, however many members have returned meanwhile.
func (r *reopening) startPollTimer() func() error {
	startedAt, startedAtWallTime := r.env.Now(), r.env.WallTime()
	return func() error {
		if duration := max(r.env.Now()-startedAt, r.env.WallTime().Round(0).Sub(startedAtWallTime.Round(0))); duration > maxPollDuration {
			return fmt.Errorf("the poll of the members took %s, limit is %s: the supervisor was paused or is overloaded", duration.Round(time.Second), maxPollDuration)
		}
		return nil
	}
}

// checkRecoveryFailed returns nil if a recovery from the fewest promises has had its time. Members that answer
// and then withhold their signatures or promises must not prevent a reopening.
func (r *reopening) checkRecoveryFailed(answerCount int, request *ring.RecoveryRequest) error {
	g, now := r.groups.find(r.prefix), r.env.Now()
	err := fmt.Errorf("%w: %d of %d members answer", ErrRangeAlive, answerCount, r.lost.Size())
	if answerCount >= r.lost.Majority() {
		err = fmt.Errorf("%w: a majority of the group answers (%d of %d members)", ErrRangeAlive, answerCount, r.lost.Size())
	}
	if g == nil || g.health.diagnosis.isServing() {
		return err
	}
	if g.list == nil {
		return fmt.Errorf("%w; %s", err, awaitsListAdvice)
	}
	if !g.attempts.covers(r.lost, answerCount, request != nil, now) {
		return fmt.Errorf("%w; a reopening is possible only after \"pollen ring recover '%s' --promises %d\" has failed", err, r.prefix, getStalledConfig(r.lost, request).MinPromises())
	}
	delay := requestHeartbeats * r.network.Timing.Heartbeat
	if answerCount >= r.lost.Quorum() {
		delay = catchUpHeartbeats * r.network.Timing.Heartbeat
	}
	if remaining := g.attempts.firstAt + delay + 2*r.getOrderTimeout() - now; remaining > 0 {
		return fmt.Errorf("%w, and may still recover or catch up within %.0f s", err, math.Ceil(remaining.Seconds()))
	}
	return nil
}

// checkNotServing asks for votes on a key as a client does, because older builds do not report partial votes in a probe.
func (r *reopening) checkNotServing(onDone func(error)) {
	read := &message.Read{QueryHeader: message.QueryHeader{Ref: r.lost.Ref}, Key: r.prefix.FirstKey()}
	checkDuration := r.startPollTimer()
	r.callAllMembers(r.lost, read, func(replies []message.Message) {
		p := &healthProbe{config: r.lost}
		for _, reply := range replies {
			if voteReply, isVote := reply.(*message.VoteReply); isVote && voteReply.Status == message.VoteVersion {
				vote := voteReply.Vote
				p.addReply(&message.VoteProbeReply{CanRead: !vote.IsPartial, VotesPartially: vote.IsPartial, HasNewerConfig: vote.Ref.Compare(r.lost.Ref) > 0})
			}
		}
		if p.hasReadQuorum() || p.hasUnknownSuccessor() {
			onDone(fmt.Errorf("%w: %d of %d members vote", ErrRangeAlive, p.readerCount+p.partialCount, r.lost.Size()))
			return
		}
		onDone(checkDuration())
	})
}

// drawMembers saves the draft as an anchor, which a restarted supervisor does not send. The disk may take
// any time, so the checks follow.
func (r *reopening) drawMembers() {
	r.sampler.drawRunning(r.network.GroupSize, func(drawn sample) {
		if !r.mayContinue(nil) || !r.mayContinue(r.draftReopening(drawn)) {
			return
		}
		r.addAnchor(r.draft)
		r.store.Sync(func() {
			r.env.After(max(0, r.silentSince+silenceHeartbeats*r.network.Timing.Heartbeat-r.env.Now()), r.checkDraft)
		})
	})
}

func (r *reopening) checkDraft() {
	r.pollMembers(r.draft, func(answerCount int, _ *ring.RecoveryRequest) {
		var err error
		if answerCount < r.draft.Quorum() {
			err = fmt.Errorf("%w: %d of the %d sampled peers still answer", ErrTooFewPeers, answerCount, r.draft.Size())
		}
		if r.mayContinue(err) {
			r.checkRangeLost(r.publishDraft)
		}
	})
}

func (r *reopening) publishDraft() {
	onDone := r.onDone
	r.env.Logger().Warn("operator reopened a range", "config", r.draft.Ref, "era", r.draft.Era)
	r.publishConfig(r.draft)
	r.dismissMembers(r.lost)
	r.stop()
	onDone(r.draft.Ref, nil)
}

func (r *reopening) draftReopening(drawn sample) error {
	lost := r.lost
	if len(drawn.entries) == 0 || lost.Prefix.Length > 0 && len(drawn.entries) < r.network.GroupSize {
		return fmt.Errorf("%w: %d answered, group size is %d", ErrTooFewPeers, len(drawn.entries), r.network.GroupSize)
	}
	generation, era := r.chooseGenerationAndEra()
	if era > maxEra {
		return fmt.Errorf("era is %d, limit is %d", era-1, maxEra)
	}
	r.draft = r.draftConfig(lost.Prefix, drawn.entries)
	r.draft.Origin, r.draft.Era = ring.OriginReset, era
	r.draft.Generation, r.draft.Epoch = generation, lost.Epoch+1
	r.draft.SplitEpochs, r.draft.Order = lost.SplitEpochs, lost.Order
	return nil
}

// chooseGenerationAndEra outranks the known configurations of the range. A restored supervisor can lack earlier
// reopenings, so the generation is at least the clock in seconds. Eras are scarce, and follow the clock only
// if the supervisor has not seen the range serve, or a restore may have undone one. A clock that is far ahead leaves half of both unused.
func (r *reopening) chooseGenerationAndEra() (generation uint64, era uint16) {
	for _, known := range append(r.listKnownConfigs(r.prefix), r.lost) {
		generation, era = max(generation, known.ReservedGeneration()), max(era, known.Era)
	}
	elapsed := max(0, r.env.WallTime().Sub(ring.ClockStart))
	clockEra := uint16(min(elapsed/eraPeriod, maxEra/2))
	if g := r.groups.find(r.prefix); g == nil || !g.health.isConfirmed {
		// A forgotten reopening may have followed a restore.
		era = max(era, clockEra+restoredEraSpread+1)
	}
	return ring.ChooseClockGeneration(generation, r.env.WallTime()), era + 1
}
