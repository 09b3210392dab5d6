package replica

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// A leader asks firstSpareCount members beyond its need, and replaces overdue ones to keep laterSpareCount.
	firstSpareCount, laterSpareCount = 5, 2
	// The first vote leaves a leader at once, to show the client that it works. Further votes that are no quorum wait for
	// slowBatchDelay if more are expected, and all others for batchDelay.
	batchDelay, slowBatchDelay = 50 * time.Millisecond, 300 * time.Millisecond
	// maxBatchCount limits the batches that are not complete yet, and those after that.
	maxBatchCount = 3
	// minCommitSamples is the number of votes from which a collector trusts their median, unless it has asked few members.
	minCommitSamples = 16
	// maxCommitTime limits the estimate of a member's commit, and initialCommitTime precedes the first measurement.
	initialCommitTime, maxCommitTime = 500 * time.Millisecond, 1500 * time.Millisecond
)

// writeCollector passes one write on to other members, and returns their votes in a few batches. Each batch
// repeats the earlier votes, in case that one is lost.
//
// With a voteCount it is the leader of the round: it asks only as many members as a quorum needs, replaces
// those that are overdue, and uses helpers for a large write. Without, it asks all of slots itself.
type writeCollector struct {
	forwarder *forwarder
	request   *rpc.Request
	source    netip.Prefix
	config    *ring.Config
	// write is the copy for the members in slots, and size the bytes of its datagrams.
	write     *message.Write
	size      int
	slots     ring.Slots
	voteCount int

	// candidates have no delivery, and are in order of rank. reassigned holds those whose helper has failed.
	candidates []int
	reassigned ring.Slots
	// overloaded is set in a leader, to the result of fanout.ListOverloadedMembers.
	overloaded ring.Slots
	deliveries []*delivery
	// commitTimes is sorted. It holds the time that each direct vote has taken beyond its round trip.
	commitTimes []time.Duration
	cancelWake  env.Cancel

	sets       []message.VoteSet
	attachment *record.Record
	// voted holds the voters of sets, and flushed those of the latest batch.
	voted, flushed ring.Slots
	batchCount     int
	isComplete     bool
	// cancelFlush is set while a batch is scheduled for flushAt.
	cancelFlush env.Cancel
	flushAt     time.Duration
}

// advance takes the next steps after an answer or a timeout.
func (c *writeCollector) advance() {
	c.reassignFailedShares()
	missingCount := c.voteCount - c.listCommonVoters().Count()
	if c.isComplete || missingCount <= 0 {
		c.deliverToRemaining()
	} else {
		c.deliverToNext(missingCount + laterSpareCount - c.listPending().Count())
	}
	isWaiting := c.listPending() != 0
	hasEnough := missingCount <= 0
	if c.voteCount == 0 {
		hasEnough = !isWaiting || 4*c.voted.Count() >= 3*c.slots.Count()
	}
	switch {
	case !c.isComplete && (hasEnough || !isWaiting && c.listUnanswered().Count() < missingCount):
		c.isComplete, c.batchCount = true, 0
		c.deliverToRemaining()
		c.flush()
		if c.voteCount > 0 {
			// The repetition covers a lost batch, and its further votes cover forged ones.
			c.scheduleFlush(batchDelay)
		}
	case c.voted == c.flushed || c.batchCount >= maxBatchCount:
	case c.voteCount == 0 && !isWaiting:
		c.flush()
	case c.voteCount == 0:
		c.scheduleFlush(batchDelay)
	case c.isComplete:
	case c.flushed == 0:
		c.scheduleFlush(0)
	case !isWaiting:
		c.scheduleFlush(batchDelay)
	default:
		// A client that replaces a slow leader then asks only for the missing votes.
		c.scheduleFlush(max(slowBatchDelay, 2*c.estimateCommitTime()))
	}
	c.scheduleWake()
}

// listCommonVoters returns the members that have cast the most frequent complete vote, and the partial voters that
// can complete their quorum.
func (c *writeCollector) listCommonVoters() ring.Slots {
	var common, partial ring.Slots
	for _, set := range c.sets {
		if set.IsPartial || set.Status == message.VoteAbstain {
			continue
		}
		var equal, equalPartial ring.Slots
		for _, other := range c.sets {
			switch {
			case !isEquivalent(set.Vote, other.Vote):
			case other.IsPartial:
				equalPartial |= other.Voters
			default:
				equal |= other.Voters
			}
		}
		if set.Status == message.VoteJointSaved {
			equal &= set.Continuing
		}
		if equal.Count() > common.Count() {
			common, partial = equal, equalPartial
		}
	}
	return quorum.LimitPartial(c.config, common|partial, partial)
}

// isEquivalent reports whether two votes on a write count for the same quorum.
func isEquivalent(a, b message.Vote) bool {
	a.Deadline, a.IsPartial, a.IsWatched, a.HasFastUplink = b.Deadline, b.IsPartial, b.IsWatched, b.HasFastUplink
	return a == b
}

// estimateCommitTime returns the median time that members take for this write beyond their round trip. While few have
// answered, those may be the exceptions, so the estimate of the previous write applies too.
func (c *writeCollector) estimateCommitTime() time.Duration {
	var median time.Duration
	if len(c.commitTimes) > 0 {
		median = c.commitTimes[len(c.commitTimes)/2]
	}
	switch {
	case 2*len(c.commitTimes) > len(c.deliveries) || len(c.commitTimes) >= minCommitSamples:
		return median
	case len(c.deliveries) >= minCommitSamples:
		return max(median, c.forwarder.commitTime, initialCommitTime)
	}
	return max(median, cmp.Or(c.forwarder.commitTime, initialCommitTime))
}

func (c *writeCollector) addCommitTime(sample time.Duration) {
	sample = min(max(sample, time.Millisecond), maxCommitTime)
	index, _ := slices.BinarySearch(c.commitTimes, sample)
	c.commitTimes = slices.Insert(c.commitTimes, index, sample)
	if 2*len(c.commitTimes) > len(c.deliveries) && len(c.commitTimes) > 2 {
		c.forwarder.commitTime = c.estimateCommitTime()
	}
}

// listPending returns the members whose votes are expected and not overdue.
func (c *writeCollector) listPending() (pending ring.Slots) {
	now, commitTime := c.forwarder.env.Now(), c.estimateCommitTime()
	for _, d := range c.deliveries {
		if !d.hasEnded && now < d.getDueTime(commitTime) {
			pending |= d.share.With(d.slot)
		}
	}
	return pending & c.slots &^ c.voted
}

// listUnanswered returns the members that a retransmission may still reach.
func (c *writeCollector) listUnanswered() (unanswered ring.Slots) {
	for _, d := range c.deliveries {
		if !d.hasEnded {
			unanswered |= d.share.With(d.slot)
		}
	}
	return unanswered & c.slots &^ c.voted
}

// scheduleWake runs advance when the next delivery that matters becomes overdue.
func (c *writeCollector) scheduleWake() {
	now, commitTime := c.forwarder.env.Now(), c.estimateCommitTime()
	var wakeAt time.Duration
	for _, d := range c.deliveries {
		dueAt := d.getDueTime(commitTime)
		isAwaited := !c.isComplete && dueAt > now
		if !isAwaited && d.share != 0 && !d.isRated {
			dueAt = c.getReassignmentTime(d, commitTime)
			isAwaited = dueAt > now
		}
		if isAwaited && !d.hasEnded {
			wakeAt = min(cmp.Or(wakeAt, dueAt), dueAt)
		}
	}
	c.cancelWake.Stop()
	if wakeAt != 0 {
		c.cancelWake = c.forwarder.env.After(wakeAt-now, c.advance)
	}
}

// addVote keeps the first vote of each member in slots.
func (c *writeCollector) addVote(slot int, vote message.Vote, mac message.VoteMAC) {
	if !c.slots.Has(slot) || c.voted.Has(slot) {
		return
	}
	c.voted = c.voted.With(slot)
	index := slices.IndexFunc(c.sets, func(set message.VoteSet) bool { return set.Vote == vote })
	if index < 0 {
		index, c.sets = len(c.sets), append(c.sets, message.VoteSet{Vote: vote})
	}
	set := &c.sets[index]
	set.Voters, set.MACs = set.Voters.With(slot), slices.Insert(slices.Clip(set.MACs), (set.Voters&(1<<slot-1)).Count(), mac)
}

// addAttachment keeps attached, which may be nil and is not verified, if the client needs it more than the present one.
func (c *writeCollector) addAttachment(attached *record.Record) {
	isHigher := attached != nil && (c.attachment == nil || attached.Version().Compare(c.attachment.Version()) > 0)
	isRelevant := isHigher && (c.write.FindContested(attached) >= 0 || c.write.IsNewerBase(attached))
	if isRelevant && record.VerifyAll([]*record.Record{attached}, c.forwarder.networkID) == nil {
		c.attachment = attached
	}
}

// scheduleFlush sends a batch after delay, unless one is scheduled earlier.
func (c *writeCollector) scheduleFlush(delay time.Duration) {
	if at := c.forwarder.env.Now() + delay; c.cancelFlush == nil || at < c.flushAt {
		c.cancelFlush.Stop()
		c.flushAt, c.cancelFlush = at, c.forwarder.env.After(delay, c.flush)
	}
}

func (c *writeCollector) flush() {
	c.cancelFlush.Stop()
	c.flushed, c.cancelFlush = c.voted, nil
	if c.voted == 0 && c.voteCount == 0 {
		return
	}
	c.batchCount++
	isFinal := c.isComplete && (c.voteCount > 0 || c.listUnanswered() == 0)
	c.request.Reply(&message.VoteBatch{Sets: slices.Clone(c.sets), Record: c.attachment, IsFinal: isFinal})
}
