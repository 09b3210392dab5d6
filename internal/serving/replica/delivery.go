package replica

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
)

const (
	// A leader uploads the copies of a write itself if that takes at most maxDirectTime. Otherwise it and each of up to
	// maxHelpers other members upload for about shareTime, which the upload limit passes as one burst.
	// Helpers cost a tenth more datagrams, because all members then vote.
	maxDirectTime, shareTime = 450 * time.Millisecond, 200 * time.Millisecond
	maxHelpers               = 8
)

// delivery is one copy of a write that awaits its answer.
type delivery struct {
	slot int
	// share holds the members to which the receiver, a helper, passes the write. reported holds those whose authentic votes it
	// has returned, and rejected those with an invalid MAC.
	share, reported, rejected ring.Slots
	// sentAt is about when the copy leaves the upload queue. forwardingTime is what a helper needs for its share, without the commits.
	sentAt, rtt, forwardingTime time.Duration
	retryCount                  int
	hasVoted, hasEnded          bool
	isRated                     bool
	cancel                      env.Cancel
}

// getDueTime returns when d is overdue. A helper that has neither voted nor reported is overdue as early as any member.
func (d *delivery) getDueTime(commitTime time.Duration) time.Duration {
	dueAt := d.sentAt + rpc.AddTimeoutMargin(d.rtt) + 2*commitTime
	if d.hasVoted || d.reported != 0 {
		dueAt += d.forwardingTime
	}
	return dueAt
}

// countCopies returns the number of copies of size bytes that the local peer uploads in duration. A limit above the
// default is no measured rate, and so does not count.
func (f *forwarder) countCopies(size int, duration time.Duration) int {
	return max(int(float64(min(f.transport.GetUploadRate(), transport.DefaultUploadLimit))*duration.Seconds())/size, 1)
}

// estimateQueueDelay returns how long the last of copyCount copies waits for an upload limit like the local one.
func (c *writeCollector) estimateQueueDelay(copyCount int) time.Duration {
	return max(time.Duration(copyCount*c.size)*time.Second/time.Duration(c.forwarder.transport.GetUploadRate())-shareTime, 0)
}

func (c *writeCollector) hasRecords() bool { return c.write.Records[0].Role == record.RoleRecord }

func (c *writeCollector) needsHelpers(memberCount int) bool {
	return c.voteCount > 0 && memberCount > c.forwarder.countCopies(c.size, maxDirectTime)
}

// start makes the first deliveries. If records need helpers, a leader asks all members at once: those get the records anyway,
// and one helper can then fail without a timeout.
func (c *writeCollector) start() {
	if c.voteCount > 0 {
		c.overloaded = fanout.ListOverloadedMembers(c.forwarder.env, c.forwarder.transport, c.config)
	}
	ranked := c.forwarder.ranker.Rank(c.config, c.config.AllSlots(), c.computePenalty)
	c.candidates = slices.DeleteFunc(ranked, func(slot int) bool { return !c.slots.Has(slot) })
	count := c.voteCount + firstSpareCount
	if c.voteCount == 0 || c.hasRecords() && c.needsHelpers(count) {
		count = len(c.candidates)
	}
	c.deliverToNext(count)
	c.advance()
}

// computePenalty ranks overloaded members behind the others, and silent ones last. A quorum then rarely needs their commits.
func (c *writeCollector) computePenalty(slot int) time.Duration {
	penalty := c.forwarder.computeSilencePenalty(c.config.Members[slot].ID)
	if c.overloaded.Has(slot) {
		penalty += fanout.Penalty
	}
	return penalty
}

// deliverToNext passes the write to the first count candidates.
func (c *writeCollector) deliverToNext(count int) {
	count = min(max(count, 0), len(c.candidates))
	members := slices.Clone(c.candidates[:count])
	c.candidates = c.candidates[count:]
	copyCount := 0
	deliver := func(slot int, share ring.Slots) {
		copyCount++
		c.deliver(slot, share, c.estimateQueueDelay(copyCount))
	}
	if c.needsHelpers(count) {
		members = c.assignShares(members, deliver)
	}
	// The nearest members can wait longest for the uplink. Two of them go first, for an early batch.
	slices.Reverse(members[min(2, len(members)):])
	for _, slot := range members {
		deliver(slot, 0)
	}
}

// deliverToRemaining passes records to the members that the quorum did not need. Those need no promise, and a
// missed record would cost more in anti-entropy.
func (c *writeCollector) deliverToRemaining() {
	switch {
	case !c.hasRecords():
	case c.size > transport.MaxDatagramSize:
		// Only a call repairs lost fragments.
		c.deliverToNext(len(c.candidates))
	default:
		for _, slot := range c.candidates {
			c.forwarder.transport.Call(c.config.Contact(slot), c.write, rpc.CallOptions{IsOneWay: true, OnBehalfOf: c.request}, nil)
		}
	}
	c.candidates = nil
}

// assignShares divides members, which are in order of rank, among helpers, and returns those that the leader keeps.
func (c *writeCollector) assignShares(members []int, deliver func(slot int, share ring.Slots)) (kept []int) {
	copyCount := c.forwarder.countCopies(c.size, shareTime)
	helpers := c.rankHelpers()
	helpers = helpers[:min(len(helpers), maxHelpers, (len(members)-1)/copyCount)]
	members = slices.DeleteFunc(members, func(slot int) bool { return slices.Contains(helpers, slot) })
	// The slowest members of a quorum decide its latency, so the leader spares them the detour.
	keptEnd := min(len(members), c.voteCount+firstSpareCount-len(helpers))
	keptStart := max(keptEnd-max(copyCount-len(helpers), 0), 0)
	shares, monitors := make([]ring.Slots, len(helpers)), c.config.Monitors()
	for index, slot := range members {
		best := -1
		for helperIndex, helper := range helpers {
			hasPath := monitors.Has(helper) || c.config.Contact(slot).IsReachable()
			if hasPath && (best < 0 || shares[helperIndex].Count() < shares[best].Count()) {
				best = helperIndex
			}
		}
		if best < 0 || index >= keptStart && index < keptEnd {
			kept = append(kept, slot)
		} else {
			shares[best] = shares[best].With(slot)
		}
	}
	for index, helper := range helpers {
		deliver(helper, shares[index])
	}
	return kept
}

// rankHelpers returns the members that can forward and have not had a share of this write, the best first.
func (c *writeCollector) rankHelpers() []int {
	f, helpers := c.forwarder, c.config.Monitors()
	if reachable := c.config.Reachable(); reachable.Count() >= c.config.Quorum() {
		helpers |= reachable
	}
	for _, d := range c.deliveries {
		if d.share != 0 {
			helpers = helpers.Without(d.slot)
		}
	}
	if ownSlot := c.config.FindSlot(f.transport.Self()); ownSlot >= 0 {
		helpers = helpers.Without(ownSlot)
	}
	return f.ranker.RankForwarders(c.config, helpers, c.computePenalty)
}

// deliver sends one copy, which waits for queueDelay in the upload queue.
func (c *writeCollector) deliver(slot int, share ring.Slots, queueDelay time.Duration) {
	f, contact, write := c.forwarder, c.config.Contact(slot), c.write
	d := &delivery{slot: slot, share: share, sentAt: f.env.Now() + queueDelay, rtt: c.estimateRTT(slot)}
	if share != 0 {
		header := write.QueryHeader
		header.Forward = share
		write = write.CopyWithHeader(header).(*message.Write)
		var rtts []time.Duration
		for member := range share.All() {
			rtts = append(rtts, c.estimateRTT(member))
		}
		slices.Sort(rtts)
		d.forwardingTime = rpc.AddTimeoutMargin(rtts[len(rtts)/2]) + c.estimateQueueDelay(len(rtts)) + batchDelay
		f.ranker.AddBacklog(contact.ID, share.Count())
	}
	c.deliveries = append(c.deliveries, d)
	f.load.add(c.source, c.size)
	options := rpc.CallOptions{
		Timeout: writeForwardTimeout, OnBehalfOf: c.request, Stream: share != 0, AwaitsCommit: true,
		PostponesRetry: func() bool { return !c.startRetry(d) },
	}
	d.cancel = f.transport.Call(contact, write, options, func(reply message.Message, _ error) { c.handleReply(d, reply) })
}

// estimateRTT limits the result, because a faulty member can inflate its own round-trip time.
func (c *writeCollector) estimateRTT(slot int) time.Duration {
	return min(cmp.Or(c.forwarder.ranker.GetRTT(c.config.Members[slot].ID), 2*rpc.AssumedRTT), time.Second)
}

// startRetry reports whether to retransmit d now. Once the client has its votes, a record gets one more attempt, which
// waits for slow disks. A helper is replaced instead.
func (c *writeCollector) startRetry(d *delivery) bool {
	now, dueAt := c.forwarder.env.Now(), d.getDueTime(c.estimateCommitTime())
	isUseful := len(c.candidates) == 0 && d.share == 0 && now >= dueAt
	if c.isComplete {
		isAlive := c.forwarder.computeSilencePenalty(c.config.Members[d.slot].ID) == 0
		isUseful = d.share == 0 && c.hasRecords() && isAlive && d.retryCount == 0 && now >= 2*dueAt-d.sentAt
	}
	if isUseful {
		d.retryCount++
	}
	return isUseful
}

// handleReply takes a reply to d, or nil after its timeout.
func (c *writeCollector) handleReply(d *delivery, reply message.Message) {
	f, id := c.forwarder, c.config.Members[d.slot].ID
	voteReply, attached := message.UnpackVoteReply(reply)
	batch, isBatch := reply.(*message.VoteBatch)
	switch {
	case voteReply != nil && voteReply.MAC != nil && !d.hasVoted:
		d.hasVoted = true
		c.addAttachment(attached)
		c.addVote(d.slot, voteReply.Vote, *voteReply.MAC)
		if d.retryCount == 0 {
			c.addCommitTime(f.env.Now() - d.sentAt - d.rtt)
		}
	case isBatch:
		c.addBatch(d, batch)
	}
	isFinished := d.hasVoted && d.reported|d.rejected == d.share || d.share == 0 || voteReply == nil && !isBatch
	if isFinished && !d.hasEnded {
		d.hasEnded = true
		d.cancel()
		f.load.add(c.source, -c.size)
		if _, isBusy := reply.(*message.Busy); !isBusy {
			f.ranker.AddOutcome(id, d.hasVoted)
		} else if d.share != 0 {
			// A refusal is no fault, so only the short avoidance of a slow member applies.
			f.ranker.AddOutcome(id, false)
			c.rateHelper(d, true)
			c.reassign(d.share.With(d.slot))
		}
	}
	c.advance()
}

// addBatch takes the votes that a helper has collected. It hears each member once, so a helper cannot cause unbounded work.
func (c *writeCollector) addBatch(d *delivery, batch *message.VoteBatch) {
	reportedBefore, digest := d.reported, c.write.Digest()
	for _, set := range batch.Sets {
		for index, slot := range slices.Collect(set.Voters.All()) {
			if !(d.share &^ d.reported &^ d.rejected).Has(slot) {
				continue
			}
			voter := c.config.Members[slot].ID
			voteKey, hasKey := c.forwarder.transport.DeriveVoteKey(voter)
			if hasKey && set.VerifyAsLeader(voteKey, voter, c.write.QueryHeader, digest, set.MACs[index]) {
				d.reported = d.reported.With(slot)
				c.addVote(slot, set.Vote, set.MACs[index])
			} else {
				d.rejected = d.rejected.With(slot)
			}
		}
	}
	if d.reported != reportedBefore {
		c.addAttachment(batch.Record)
	}
}

// reassignFailedShares rates each helper that has reported or is overdue. The share of one that has failed has probably
// not received the write.
func (c *writeCollector) reassignFailedShares() {
	now, commitTime := c.forwarder.env.Now(), c.estimateCommitTime()
	for _, d := range c.deliveries {
		if d.share == 0 || d.isRated {
			continue
		}
		hasDelivered := c.hasDelivered(d)
		if !hasDelivered && !d.hasEnded && now < c.getReassignmentTime(d, commitTime) {
			continue
		}
		c.rateHelper(d, hasDelivered)
		if !hasDelivered {
			c.reassign(d.share.With(d.slot))
		}
	}
}

// hasDelivered reports whether the helper of d has returned the votes of most running members of its share. A faulty one
// could otherwise keep the leader short of a quorum, and its rank.
func (c *writeCollector) hasDelivered(d *delivery) bool {
	missingCount := 0
	for slot := range (d.share &^ d.reported).All() {
		if c.forwarder.computeSilencePenalty(c.config.Members[slot].ID) == 0 {
			missingCount++
		}
	}
	return 4*d.reported.Count() > d.share.Count() && 4*missingCount <= d.share.Count()
}

// getReassignmentTime waits longer if the helper shows progress, or the client needs no more votes. The helper's upload
// queue is then the likely cause, which further copies would lengthen.
func (c *writeCollector) getReassignmentTime(d *delivery, commitTime time.Duration) time.Duration {
	dueAt := d.getDueTime(commitTime)
	if d.reported != 0 || c.isComplete {
		return dueAt + overload.MaxQueueDelay
	}
	return dueAt
}

func (c *writeCollector) rateHelper(d *delivery, hasDelivered bool) {
	if id := c.config.Members[d.slot].ID; !d.isRated {
		d.isRated = true
		c.forwarder.ranker.AddBacklog(id, -d.share.Count())
		c.forwarder.ranker.AddForwardingOutcome(id, hasDelivered)
	}
}

// reassign makes those of members that have not voted candidates again, at most once.
func (c *writeCollector) reassign(members ring.Slots) {
	members &= c.slots &^ c.voted &^ c.reassigned
	c.reassigned |= members
	c.candidates = append(c.candidates, c.forwarder.ranker.Rank(c.config, members, nil)...)
}
