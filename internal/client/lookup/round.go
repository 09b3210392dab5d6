package lookup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/client/watch"
	"pollen.example/pollen/internal/client/writequeue"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
)

// minWriteLatency covers a member's fsync.
const minWriteLatency = 30 * time.Millisecond

// The results of a round that its owner handles. They never reach the application.
var (
	// errContested says that roundResult.conflicting keeps a quorum from accepting the entry at roundResult.index.
	errContested = errors.New("contested")
	// errEarlierEra says that the entry at roundResult.index is of an era before roundResult.config.
	errEarlierEra = errors.New("earlier era")
	// errMissing says that members lack the values that the write omits.
	errMissing = errors.New("missing")
	// errSeveralQueries says that only the entries before roundResult.index fit into one query to one range.
	errSeveralQueries = errors.New("several queries")
)

// round is the operation that has a quorum accept one message.Write: a prepare, or the send of records.
type round struct {
	client *Client
	call   *collection.Call
	write  message.Write
	// readEra is the era in which the client has read a control record that it writes back, which may be of an earlier one.
	readEra uint16
	// onSend, if set, runs once, before the first query.
	onSend func()
	// isRepeatable ends the round at the first proven conflict, without waiting whether the other members are a quorum.
	isRepeatable bool
	// liveTime, unless it is zero, is a network time from which the round counts, to end when a record expires.
	liveTime timeSample
	onDone   func(roundResult)

	solver solver
	// conflicting is the highest verified one that a member has attached, and base the highest record below a fence.
	conflicting, base *record.Record
	// contested is set, in the contestedRound of the call, to the tally in which a quorum holds nothing above r.conflicting.
	contested      *collection.Tally
	contestedRound int
	// startedAt precedes every vote, and expectedLatency is Client.writeLatency at that time.
	startedAt       clockReading
	expectedLatency time.Duration
	// isAwaitingLateVotes is set once the clocks of a quorum disagree, and hasAwaitedLateVotes lateVoteTimeout later.
	isAwaitingLateVotes, hasAwaitedLateVotes bool
}

// roundResult is a success if err is nil.
type roundResult struct {
	err   error
	index int
	// config has accepted the write, or is that of errEarlierEra.
	config *ring.Config
	// conflicting is set with errContested. For a single entry, a quorum holds no higher conflicting write.
	conflicting *record.Record
	// base is nil unless a fence was accepted above a newer record than message.WriteTerms.Base.
	base *record.Record
	// isLatest says that a quorum holds the records themselves, and knows of no higher write.
	isLatest bool
	// hasFastQuorum says that the votes of a quorum have message.Vote.HasFastUplink.
	hasFastQuorum bool
	// time is set with message.WriteTerms.NeedsTime.
	time timeSample
}

// start runs r, whose client, write and callbacks are set. The caller holds its part of the write window.
func (r *round) start(deadline time.Duration) {
	first := r.write.Records[0]
	if !r.client.needsProbe(first) {
		r.startCall(deadline)
		return
	}
	r.call = r.client.probeQuorum(first.NameKey(), deadline, func(err error) {
		if err != nil {
			r.onDone(roundResult{err: err})
		} else {
			r.startCall(deadline)
		}
	})
}

// needsProbe reports whether a quorum must answer a read before the round that begins with first. A fence follows a read anyway.
func (c *Client) needsProbe(first *record.Record) bool {
	if first.Kind == record.KindBlob {
		route := c.router.FindRoute(first.Key())
		return route != nil && c.windows.IsSaturated(route)
	}
	return first.Role == record.RolePromise && c.collector.IsOverloaded(first.NameKey())
}

func (r *round) startCall(deadline time.Duration) {
	r.startedAt, r.expectedLatency, r.contested = r.client.readClocks(), r.client.writeLatency, nil
	r.isAwaitingLateVotes, r.hasAwaitedLateVotes = false, false
	first := r.write.Records[0]
	r.call = r.client.collector.NewCall(r, first.NameKey(), deadline, nil)
	r.call.IsPrepared = first.Role == record.RoleRecord && !first.IsFinal()
	r.call.FailAtDeadline(func(err error) { r.onDone(roundResult{err: err}) })
	r.call.StartNamed()
}

func (r *round) stop() { r.call.Stop() }

func (r *round) finish(result roundResult) {
	r.call.Stop()
	r.onDone(result)
}

func (r *round) AcceptRoute(target *routing.Route) {
	count, size := countFitting(r.write.Records, target.Config.Prefix, message.MaxBatchSize, estimateSize)
	if count < len(r.write.Records) {
		r.finish(roundResult{err: errSeveralQueries, index: count})
		return
	}
	for index, own := range r.write.Records {
		if !own.IsFinal() && max(own.Era(), r.readEra) < target.Config.Era {
			r.finish(roundResult{err: errEarlierEra, index: index, config: target.Config})
			return
		}
	}
	r.call.UseBroadcast(size)
}

func (r *round) BuildQuery(header message.QueryHeader, _ bool) message.Query {
	if onSend := r.onSend; onSend != nil {
		r.onSend = nil
		onSend()
	}
	return r.write.CopyWithHeader(header)
}

// AddRecord keeps what the owner has signed. Without that, a vote for a higher version proves nothing. A vote names only
// the first contested entry, so in a batch that entry must continue alone.
func (r *round) AddRecord(_ identity.ID, attached *record.Record) {
	if attached == nil || attached.Era() > r.call.GetTarget().Config().Era {
		return
	}
	index := r.write.FindContested(attached)
	isConflicting := index >= 0 && attached.Version().Compare(getVersion(r.conflicting)) > 0
	isBase := r.write.IsNewerBase(attached) && attached.Version().Compare(getVersion(r.base)) > 0
	if !isConflicting && !isBase || record.VerifyAll([]*record.Record{attached}, r.client.network.ID) != nil {
		return
	}
	if isBase {
		r.base = attached
	}
	if isConflicting && len(r.write.Records) > 1 {
		r.finish(roundResult{err: errContested, index: index, conflicting: attached})
	} else if isConflicting {
		r.conflicting = attached
	}
}

func (r *round) listAccepting(t *collection.Tally) ring.Slots {
	if r.base != nil {
		return t.ListAccepting(r.base.Version())
	}
	return t.ListAccepting(r.write.Base)
}

// listExplained returns the members that have acknowledged the only entry, and hold nothing above it and r.conflicting.
func (r *round) listExplained(t *collection.Tally) ring.Slots {
	own, conflicting := r.write.Records[0].Version(), r.conflicting.Version()
	return t.ListAcknowledging(func(vote *message.Vote) bool {
		return vote.Version.Compare(own) <= 0 || vote.Version.Compare(conflicting) <= 0
	})
}

func (r *round) ListUseful(t *collection.Tally) ring.Slots {
	if r.conflicting != nil && r.contested == nil {
		return r.listExplained(t)
	}
	return r.listAccepting(t)
}

// newFullError explains message.VoteFull for a write that begins with first. The vote does not say which limit applies.
func newFullError(first *record.Record, config *ring.Config) error {
	var cause string
	if first.IsInInbox() {
		cause = "the inbox is full, or "
	} else if first.IsSignedByDevice() {
		cause = fmt.Sprintf("the account has used the %d names that each change of its devices allows, or ", record.MaxAccountNames)
	}
	return fmt.Errorf("%w: %srange %s is at its storage cap", ErrQuota, cause, config.Prefix)
}

func (r *round) Evaluate() bool {
	for _, t := range r.call.ListTallies() {
		if r.finishIfAccepted(t) || r.finishIfContested(t) {
			return false
		}
	}
	switch t := r.call.GetTarget(); {
	case t.IncludesHonestMember(t.FilterStatus(message.VoteFull)):
		r.finish(roundResult{err: newFullError(r.write.Records[0], t.Config())})
	case t.IncludesHonestMember(t.FilterStatus(message.VoteInvalid)):
		err := fmt.Errorf("%w: the members of %s, in era %d, refuse it", record.ErrInvalid, t.Config().Ref, t.Config().Era)
		r.finish(roundResult{err: err})
	case r.needsValues(t):
		r.finish(roundResult{err: errMissing})
	case r.hasExpired():
		r.finish(roundResult{err: newLifetimeError(r.write.Records[0])})
	default:
		r.advanceWork()
	}
	return false
}

// needsValues reports whether a write that omits its values is unlikely to get a quorum. A false vote costs only their upload.
func (r *round) needsValues(t *collection.Tally) bool {
	missing := t.FilterStatus(message.VoteMissing)
	isLikely := missing.Count() > r.listAccepting(t).Count() || missing != 0 && r.call.GetRound() > 0 || t.IncludesHonestMember(missing)
	return r.write.OmitsValues && isLikely
}

func (r *round) hasExpired() bool {
	return !r.liveTime.time.IsZero() && expiresBetween(r.write.Records, time.Time{}, r.liveTime.extrapolate(r.client.readClocks()))
}

// awaitLateVotes asks the members that have not voted in t, as a clockQuery does, and reports whether their time is over.
func (r *round) awaitLateVotes(t *collection.Tally) (isOver bool) {
	if c := r.client; !r.isAwaitingLateVotes {
		r.isAwaitingLateVotes = true
		r.call.AddCleanup(overload.StartTimer(c.env, c.transport, lateVoteTimeout, overload.Reply, func() {
			r.hasAwaitedLateVotes = true
			r.call.Advance()
		}))
		// The leader of a write stops at a quorum.
		if t == r.call.GetTarget() {
			r.call.QueryRemaining(t)
		}
	}
	return r.hasAwaitedLateVotes
}

// measureTime returns the time by the votes of t, or false to wait for more of them. A prepare needs the time itself. A send
// needs only a majority on the state of each record, and without one it returns zero, and relies on liveTime.
func (r *round) measureTime(t *collection.Tally) (timeSample, bool) {
	median, isSend := t.FindMedianTime(t.Filter((*message.Vote).IsAcknowledgement)), r.write.Records[0].Role == record.RoleRecord
	isUndecided := func(own *record.Record) bool { return median.DecideExpiry(own.ExpiresAt) == quorum.ExpiryUnknown }
	switch {
	case median.IsExact() || isSend && !slices.ContainsFunc(r.write.Records, isUndecided):
	case isSend:
		return timeSample{}, r.awaitLateVotes(t) && !r.hasExpired()
	case !r.awaitLateVotes(t) || !median.IsUsable():
		return timeSample{}, false
	}
	return r.client.buildTimeSample(median, r.startedAt, r.hasAwaitedLateVotes), true
}

func (r *round) finishIfAccepted(t *collection.Tally) bool {
	if !t.IsDecisive(r.listAccepting(t)) {
		return false
	}
	c, first := r.client, r.write.Records[0]
	result := roundResult{config: t.Config(), base: r.base, isLatest: t.IsDecisive(t.ListLatest())}
	result.hasFastQuorum = t.IsDecisive(t.ListAcknowledging(func(vote *message.Vote) bool { return vote.HasFastUplink }))
	if r.write.NeedsTime {
		measured, isMeasured := r.measureTime(t)
		if !isMeasured {
			return false
		}
		result.time = measured
	}
	r.call.Succeed(t)
	median, age := result.time.median.Time, result.time.getDuration()
	if age > maxTimeVoteAge && expiresBetween(r.write.Records, median, median.Add(age)) {
		// The votes are too old to show whether the record is live.
		r.start(r.call.Deadline)
		return true
	}
	if first.Role == record.RoleRecord {
		c.writeLatency = writequeue.UpdateDuration(c.writeLatency, r.expectedLatency, r.call.GetDuration())
		// The watchers of a bulk write make a quorum read instead.
		if len(r.write.Records) == 1 && first.Kind != record.KindBlob {
			watch.AnnounceStored(c.transport, t.Route, first, t.ListAcknowledging(func(vote *message.Vote) bool { return !vote.IsWatched }))
		}
	}
	r.onDone(result)
	return true
}

// finishIfContested gives the other members one more round to form a quorum, if they are enough for one.
func (r *round) finishIfContested(t *collection.Tally) bool {
	if r.conflicting != nil && r.contested == nil && t.IsDecisive(r.listExplained(t)) {
		r.contested, r.contestedRound = t, r.call.GetRound()
	}
	isFinal := r.isRepeatable || t.IncludesHonestMember(t.ListContesting()) || r.call.GetRound() > r.contestedRound
	if r.contested == t && isFinal {
		r.call.Succeed(t)
		r.onDone(roundResult{err: errContested, conflicting: r.conflicting})
	}
	return r.call.IsDone()
}

// explainError returns the error for the application if the round has failed for own, which cannot be signed again.
func (result roundResult) explainError(own *record.Record, allowsNewer, isSent bool) error {
	switch {
	case errors.Is(result.err, errEarlierEra):
		return fmt.Errorf("%w: range %s has begun a new era, so record %q needs a sequence of at least %d",
			ErrSuperseded, result.config.Prefix, own.Name, uint64(result.config.Era)<<record.EraShift)
	case !errors.Is(result.err, errContested):
		return result.err
	case allowsNewer && isSent:
		return fmt.Errorf("%w: a conditional write of %q overlaps this write, and may have missed it", ErrUnavailable, own.Name)
	}
	return newSupersededError(own, result.conflicting)
}

func newSupersededError(own, conflicting *record.Record) error {
	if conflicting.Kind == record.KindRevocation {
		return errWriteRevoked
	}
	return fmt.Errorf("%w: record %q has sequence %d, and another write of that name, which may have failed, has %d",
		ErrSuperseded, own.Name, own.Sequence, conflicting.Sequence)
}
