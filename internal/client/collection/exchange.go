package collection

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// exchangeTimeout is how long replies are accepted, even overdue ones.
	exchangeTimeout = 6 * time.Second
	// Expected reply sizes in bytes: a record, and the votes of a forwarder and of one member.
	recordReplySize  = 1400
	forwardReplySize = 250
	voteReplySize    = 10
)

// assignment is what one query asks of its receiver.
type assignment struct {
	// forward holds the members to which the receiver passes the query.
	forward ring.Slots
	// voteCount, if positive, delegates the query: the receiver collects that many votes from forward.
	voteCount  int
	level      uint8
	needsValue bool
	mayDecline bool
}

// forwardedVote is a vote whose voter is known only by slot until its MAC is verified.
type forwardedVote struct {
	vote message.Vote
	slot int
	mac  message.VoteMAC
}

// exchange is one query and its replies.
type exchange struct {
	assignment
	call      *Call
	receiver  ring.Contact
	requested *Tally
	round     int
	request   *fanout.Request
	cancel    env.Cancel

	// vote is the receiver's own, which is valid once hasVoted is set.
	vote     message.Vote
	hasVoted bool
	// reported holds the members of forward for which the receiver has sent a vote, authentic or not.
	reported ring.Slots
	// unverified holds those votes whose configuration is not known yet.
	unverified []forwardedVote
	// provenCount counts the authentic ones.
	provenCount int
	sentAt      time.Duration
	// queueDelay is about how long the query has waited for the local uplink.
	queueDelay                            time.Duration
	isFinal, isRefused, isRated, isClosed bool
}

// send starts an exchange.
func (c *Call) send(receiver ring.Contact, a assignment) {
	x := &exchange{assignment: a, call: c, receiver: receiver, requested: c.target, round: c.round, sentAt: c.collector.env.Now()}
	x.queueDelay = c.collector.transport.GetQueueDelay()
	timeout := x.estimateTimeout()
	x.request, c.exchanges, c.hasQueried = c.hedger.Add(timeout), append(c.exchanges, x), true
	header := message.QueryHeader{Forward: a.forward, VoteCount: uint8(a.voteCount), MayDecline: a.mayDecline, ShedLevel: a.level}
	if c.target != nil {
		header.Ref = c.target.Config().Ref
	}
	options := rpc.CallOptions{Timeout: max(exchangeTimeout, 4*timeout), Once: true, AwaitsCommit: c.policy.isBroadcast}
	if a.forward != 0 {
		header.Nonce, options.Stream, options.ReplySize = c.nonce, true, forwardReplySize+a.forward.Count()*voteReplySize
		c.collector.ranker.AddBacklog(receiver.ID, a.forward.Count())
	}
	if c.policy.isBroadcast {
		// A slow commit is no reason to test the MTU.
		options.PostponesRetry = func() bool { return x.request.IsPending() || c.IsDone() }
	}
	if x.isLeading() {
		// A leader sends three batches.
		options.ReplySize *= 2
	}
	if a.needsValue && !c.policy.isBroadcast {
		options.ReplySize += recordReplySize
	}
	query := c.operation.BuildQuery(header, a.needsValue)
	if c.digest == (ring.Hash{}) {
		c.digest = query.Digest()
	}
	x.cancel = c.collector.transport.Call(receiver, query, fanout.LimitPadding(c.collector.transport, options), x.handleReply)
}

// listPending returns the members of t whose votes the exchange is expected to supply. A member
// almost always keeps its slot, and answers a query about an earlier configuration in t.
func (x *exchange) listPending(t *Tally) ring.Slots {
	if !x.request.IsPending() {
		return 0
	}
	slot, pending := t.Config().FindSlot(x.receiver.ID), x.forward&^x.reported&t.Config().AllSlots()
	switch {
	case slot < 0:
		return 0
	case x.hasVoted:
		return pending
	}
	return pending.With(slot)
}

func (x *exchange) handleReply(reply message.Message, err error) {
	c := x.call
	switch reply := reply.(type) {
	case *message.VoteReply:
		x.addOwnVote(reply.Vote, nil)
	case *message.RecordVoteReply:
		x.addOwnVote(reply.Vote, reply.Record)
	case *message.VoteBatch:
		x.addBatch(reply)
	case *message.KeyHot:
		// The request stays pending, which gives the aggregators a head start over the next forwarder.
		x.isRefused = !x.hasVoted
		if c.OnHint != nil && !c.IsDone() {
			c.OnHint(x.receiver, reply, false)
		}
	case *message.Busy:
		// An honest forwarder refuses a read before it votes.
		x.isRefused, x.isClosed = !x.hasVoted || c.policy.isBroadcast, true
	default:
		if errors.Is(err, rpc.ErrTimeout) && !x.hasVoted && !x.isRefused {
			c.collector.ranker.AddOutcome(x.receiver.ID, false)
		}
		x.isClosed = true
	}
	x.isClosed = x.isClosed || x.hasVoted && (x.forward == x.reported || c.IsDone())
	if x.isClosed {
		x.cancel()
		x.request.End()
		x.rateForwarder()
	}
	c.Advance()
}

func (x *exchange) addOwnVote(vote message.Vote, attachment *record.Record) {
	if x.hasVoted {
		return
	}
	x.vote, x.hasVoted = vote, true
	if replyTime := x.call.collector.env.Now() - x.sentAt; x.forward == 0 {
		x.call.fastestReply = min(cmp.Or(x.call.fastestReply, replyTime), replyTime)
	}
	x.call.collector.ranker.AddOutcome(x.receiver.ID, vote.Status != message.VoteAbstain)
	if x.call.IsDone() {
		return
	}
	if x.call.policy.isBroadcast {
		x.noteDirectWriteVote()
	}
	if !x.isLeading() {
		x.awaitForwardedVotes()
	}
	if !x.countVote(x.receiver.ID, vote) {
		x.call.locator.addUnresolved(x.receiver, vote)
	}
	x.call.operation.AddRecord(x.receiver.ID, attachment)
}

// countVote adds an authenticated vote to its tally, and reports whether there is one.
func (x *exchange) countVote(voter identity.ID, vote message.Vote) bool {
	var t *Tally
	if vote.Status != message.VoteAbstain {
		t = x.call.findTally(vote.Ref)
	}
	if queried := x.requested; queried != nil && queried != t {
		if slot := queried.Config().FindSlot(voter); slot >= 0 {
			queried.declined = queried.declined.With(slot)
		}
	}
	if t != nil {
		t.Add(voter, vote)
	}
	return t != nil
}

// addBatch handles forwarded votes. Each member is heard once, so a forwarder cannot cause
// unbounded work.
func (x *exchange) addBatch(batch *message.VoteBatch) {
	if x.call.IsDone() {
		return
	}
	reportedBefore := x.reported
	for _, set := range batch.Sets {
		for index, slot := range slices.Collect(set.Voters.All()) {
			if x.forward.Has(slot) && !x.reported.Has(slot) {
				x.reported, x.unverified = x.reported.With(slot), append(x.unverified, forwardedVote{set.Vote, slot, set.MACs[index]})
			}
		}
	}
	x.verifyVotes()
	if 2*(x.provenCount+len(x.unverified)) < x.reported.Count()-roundProbeCount {
		// Faulty members alone would hardly forge most votes.
		x.request.End()
	}
	if batch.IsFinal && !x.isFinal {
		// The receiver's own vote with a large value, or a spare vote, may still be on its way.
		x.isFinal = true
		x.call.hedger.Shorten(x.request, progressTimeout)
	}
	if batch.Record != nil && x.reported != reportedBefore {
		x.call.operation.AddRecord(x.receiver.ID, batch.Record)
	}
}

// verifyVotes counts the authentic votes among unverified, and discards the forged ones.
func (x *exchange) verifyVotes() {
	x.unverified = slices.DeleteFunc(x.unverified, func(forwarded forwardedVote) bool {
		// The voter holds the slot in the requested configuration, in the forwarder's or in its own.
		c, vote := x.call, forwarded.vote
		own := c.findTally(vote.Ref)
		for _, holder := range slices.Compact([]*Tally{x.requested, own, c.findTally(x.vote.Ref)}) {
			if holder == nil || forwarded.slot >= holder.Config().Size() {
				continue
			}
			if voter := holder.Config().Members[forwarded.slot].ID; voter != x.receiver.ID && c.isAuthentic(voter, forwarded) {
				x.noteProvenVote(vote)
				if !x.countVote(voter, vote) {
					c.locator.addUnresolved(holder.Config().Contact(forwarded.slot), vote)
				}
				return true
			}
		}
		if own != nil {
			// Either the member or the forwarder is faulty.
			c.Trace.Emit(tracing.Rejected, x.receiver.ID, "forwarded vote of slot %d in %s has an invalid MAC", forwarded.slot, vote.Ref)
		}
		return own != nil || vote.Status == message.VoteAbstain
	})
}

func (c *Call) isAuthentic(voter identity.ID, forwarded forwardedVote) bool {
	voteKey, hasKey := c.collector.transport.DeriveVoteKey(voter)
	return hasKey && forwarded.vote.VerifyAsClient(voteKey, voter, c.nonce, c.digest, forwarded.mac)
}

// rateForwarder tells the ranker, once, whether the receiver has delivered most of the requested votes.
func (x *exchange) rateForwarder() {
	if x.isRated || x.forward == 0 {
		return
	}
	x.isRated = true
	ranker, requiredCount := x.call.collector.ranker, (x.forward.Count()+1)/2
	if x.voteCount > 0 && x.call.target != nil {
		requiredCount = (3*min(x.voteCount, x.call.target.Config().Quorum()-1) + 3) / 4
	}
	ranker.AddBacklog(x.receiver.ID, -x.forward.Count())
	// The few members of a hedge or a probe are more likely to be at fault than the forwarder.
	isAtFault := !x.request.IsPending() && !x.isRefused && 2*cmp.Or(x.voteCount, x.forward.Count()) > ForwarderFanout
	if hasDelivered := x.provenCount >= requiredCount; hasDelivered || isAtFault {
		ranker.AddForwardingOutcome(x.receiver.ID, hasDelivered)
	}
}
