package lookup

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// forwardDelay is the time that a forwarder needs to collect and return most of
	// readFanout votes. Each further member adds its query and its vote, at forwardCost each.
	forwardDelay = 240 * time.Millisecond
	// minExchangeTimeout is how long replies are accepted, even overdue ones.
	minExchangeTimeout = 6 * time.Second
	// maxTimeoutDoublings limits the growth of a member's timeout within one call.
	maxTimeoutDoublings = 3
	// maxAttemptCount keeps the counters of memberState from overflowing.
	maxAttemptCount = 100
	// Expected reply sizes in bytes: a record, and the votes of a forwarder and of one member.
	recordReplySize  = 1400
	forwardReplySize = 250
	voteReplySize    = 10
)

// exchange is one query and its replies.
type exchange struct {
	*call
	assignment
	requested *route
	query     message.Query
	// missing holds the members, the receiver among them, whose vote has not arrived, and
	// forged those whose forwarded vote was not authentic.
	missing, forged ring.Slots
	sentAt, dueAt   time.Duration
	cancel          env.Cancel
	// isFinal is set once the forwarder has sent its final batch, and wasOverdue once the call has
	// looked for another one.
	isFinal, wasOverdue bool
}

// send starts an exchange.
func (c *call) send(a assignment) *exchange {
	receiver, stats := &c.members[a.slot], &c.target.stats[a.slot]
	timeout := (c.router.estimateTimeout(c.target.route, a.slot) + c.policy.latency) << min(receiver.attemptCount, maxTimeoutDoublings)
	timeout += stats.getBacklog()
	x := &exchange{call: c, assignment: a, requested: c.target.route, missing: a.forward.With(a.slot), sentAt: c.env.Now(), dueAt: c.env.Now() + timeout}
	header := message.QueryHeader{Ref: c.target.config.Ref, Forward: a.forward, VoteCount: uint8(a.voteCount), ShedLevel: c.chooseShedLevel(a)}
	options := rpc.CallOptions{Timeout: max(minExchangeTimeout, 4*timeout), Once: true}
	if a.forward != 0 {
		header.Nonce, options.Stream, options.ReplySize = c.nonce, true, forwardReplySize+a.forward.Count()*voteReplySize
		receiver.forwardCount++
		stats.forwardingCount += uint16(a.forward.Count())
	}
	x.query = c.operation.buildQuery(header, x.dueAt)
	if c.digest == (ring.Hash{}) {
		c.digest = x.query.Digest()
	}
	if read, isRead := x.query.(*message.Read); isRead && read.NeedsValue {
		options.ReplySize += recordReplySize
	}
	for slot := range x.missing.All() {
		member := &c.members[slot]
		member.dueAt, member.attemptCount, member.roundAttemptCount = x.dueAt, min(member.attemptCount+1, maxAttemptCount), member.roundAttemptCount+1
	}
	c.sentBytes += c.policy.querySize
	if a.early != nil {
		x.cancel = a.early.attach(x.handleReply)
	} else {
		x.cancel = c.transport.Call(c.target.config.Contact(a.slot), x.query, c.router.limitPadding(options), x.handleReply)
	}
	return x
}

func (x *exchange) handleReply(reply message.Message, err error) {
	if hint, isHot := reply.(*message.KeyHot); isHot {
		x.handleHint(hint)
		return
	}
	if busy, isBusy := reply.(*message.Busy); isBusy {
		x.handleBusy(busy)
		return
	}
	if batch, isBatch := reply.(*message.VoteBatch); isBatch && len(batch.Sets) > 0 {
		x.addBatch(batch)
	} else if !x.addVoteReply(reply) {
		x.close(err)
		x.advance()
		return
	}
	if x.missing == 0 || x.isFinal && !x.missing.Has(x.slot) {
		x.close(nil)
	}
	x.advance()
}

// addVoteReply handles the receiver's own vote, and reports whether reply is one.
func (x *exchange) addVoteReply(reply message.Message) bool {
	voteReply, attachment := message.UnpackVoteReply(reply)
	if voteReply == nil || !x.missing.Has(x.slot) {
		return voteReply != nil
	}
	x.missing = x.missing.Without(x.slot)
	countOutcome(&x.requested.stats[x.slot].failureCount, voteReply.Status != message.VoteAbstain)
	x.router.saveRTT(x.requested, x.slot)
	replyTime := max(x.env.Now()-x.sentAt, 1)
	x.fastestReply = min(cmp.Or(x.fastestReply, replyTime), replyTime)
	if !x.isDone {
		x.setDueTime(max(x.dueAt, x.env.Now()+x.estimateBatchDelay()))
		x.delegation.addResponse(x.slot, voteReply.Vote)
		x.addVote(x.requested, x.slot, voteReply.Vote)
		x.operation.addRecord(x.requested.config.Members[x.slot].ID, x.query, attachment)
	}
	return true
}

// estimateBatchDelay returns how long after its own vote a forwarder has sent its first batch.
func (x *exchange) estimateBatchDelay() time.Duration {
	if x.voteCount > 0 {
		return progressTimeout
	}
	return forwardDelay + x.policy.latency + 2*time.Duration(max(x.forward.Count()-readFanout, 0))*forwardCost
}

// addBatch handles forwarded votes. Each member is heard once, so a forwarder cannot cause
// unbounded work.
func (x *exchange) addBatch(batch *message.VoteBatch) {
	missingBefore := x.missing
	for _, set := range batch.Sets {
		for index, slot := range slices.Collect(set.Voters.All()) {
			if x.forward.Has(slot) && x.missing.Has(slot) {
				x.missing = x.missing.Without(slot)
				x.addForwardedVote(slot, set.Vote, set.MACs[index])
			}
		}
	}
	switch {
	case x.voteCount > 0 && 2*x.forged.Count() > (x.forward&^x.missing).Count():
		x.setDueTime(0)
	case batch.IsFinal && !x.isFinal:
		// The forwarder's own vote, with a large value, may still be on its way.
		x.isFinal = true
		x.setDueTime(x.env.Now() + progressTimeout)
	case x.voteCount > 0 && missingBefore&x.forward == x.forward:
		x.setDueTime(x.env.Now() + completionTimeout)
	}
	if x.slot < len(x.members) && x.hasForwarded() {
		// A forwarder that works is the best choice for a hedge, and for other calls.
		x.members[x.slot].forwardCount, x.requested.stats[x.slot].hasForwarded = 0, true
	}
	if batch.Record != nil && x.missing != missingBefore && !x.isDone {
		x.operation.addRecord(x.requested.config.Members[x.slot].ID, x.query, batch.Record)
	}
}

func (x *exchange) addForwardedVote(slot int, vote message.Vote, mac message.VoteMAC) {
	countOutcome(&x.requested.stats[slot].failureCount, vote.Status != message.VoteAbstain)
	if x.isDone {
		return
	}
	forwarded := forwardedVote{unresolvedVote{Vote: vote, requested: x.requested, slot: slot}, mac}
	switch {
	case x.countForwardedVote(forwarded):
	case vote.Status != message.VoteAbstain && x.router.table.findRef(vote.Ref) == nil:
		x.moveDueTime(slot, 0)
		x.locator.unverified = append(x.locator.unverified, forwarded)
	default:
		// Either the member or the forwarder is faulty.
		x.moveDueTime(slot, 0)
		x.forged = x.forged.With(slot)
		x.trace.emit(TraceRejected, x.requested.config.Members[slot].ID, "forwarded vote in %s has an invalid MAC", vote.Ref)
	}
}

// forwardedVote is a vote whose voter is known only by slot until its MAC is verified.
type forwardedVote struct {
	unresolvedVote
	mac message.VoteMAC
}

// countForwardedVote adds vote if it is authentic, and reports whether it is. The voter holds the
// slot in the requested configuration or in that of the vote.
func (c *call) countForwardedVote(vote forwardedVote) bool {
	for _, holder := range []*route{vote.requested, c.router.table.findRef(vote.Ref)} {
		if holder != nil && vote.slot < holder.config.Size() && c.isAuthentic(holder.config.Members[vote.slot].ID, vote) {
			c.addVote(holder, vote.slot, vote.Vote)
			return true
		}
	}
	return false
}

func (c *call) isAuthentic(voter identity.ID, vote forwardedVote) bool {
	voteKey, hasKey := c.transport.DeriveVoteKey(voter)
	expected := vote.ComputeMAC(voteKey, voter, c.nonce, c.digest)
	return hasKey && subtle.ConstantTimeCompare(expected[:], vote.mac[:]) == 1
}

// setDueTime changes when the missing votes become overdue.
func (x *exchange) setDueTime(dueAt time.Duration) {
	for slot := range x.missing.All() {
		x.moveDueTime(slot, dueAt)
	}
	x.dueAt = dueAt
}

// moveDueTime changes the due time of slot unless a later exchange has taken it over.
func (x *exchange) moveDueTime(slot int, dueAt time.Duration) {
	if slot < len(x.members) && x.members[slot].dueAt == x.dueAt {
		x.members[slot].dueAt = dueAt
	}
}

// hasForwarded reports whether at least half of the requested votes have arrived in time.
func (x *exchange) hasForwarded() bool {
	return !x.wasOverdue && 2*(x.forward&^x.missing&^x.forged).Count() >= cmp.Or(x.voteCount, x.forward.Count())
}

// close ends the exchange and attributes the missing votes to the members or to the forwarder.
func (x *exchange) close(err error) {
	x.cancel.Stop()
	x.setDueTime(0)
	x.requested.stats[x.slot].forwardingCount -= uint16(x.forward.Count())
	if errors.Is(err, rpc.ErrOverloaded) {
		return
	}
	failed := x.missing | x.forged
	if x.forward != 0 {
		hasForwarded := x.hasForwarded()
		x.requested.stats[x.slot].hasForwarded = hasForwarded
		countOutcome(&x.requested.stats[x.slot].forwardFailureCount, hasForwarded)
		if !hasForwarded || x.voteCount > 0 {
			failed &^= x.forward
		}
	}
	for slot := range failed.All() {
		countOutcome(&x.requested.stats[slot].failureCount, false)
	}
}
