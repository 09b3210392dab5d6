package collection

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

// The timeouts of an exchange depend on the client's own measurements and on authentic votes.
// Nothing that a forwarder merely claims extends them.
const (
	// progressTimeout is the time from a forwarder's own vote to its first batch.
	progressTimeout = 110 * time.Millisecond
	// The time that it needs for the votes of other members is estimated within these limits.
	minCollectionTime = 160 * time.Millisecond
	maxCollectionTime = time.Second
)

// estimateTimeout returns the time after which the exchange is overdue without any vote.
func (x *exchange) estimateTimeout() time.Duration {
	c := x.call
	if x.isLeading() {
		return x.estimateProgressTimeout()
	}
	return max(c.collector.ranker.EstimateTimeout(x.receiver.ID), rpc.AddTimeoutMargin(min(c.fastestReply, maxCollectionTime))) + c.policy.latency
}

// awaitForwardedVotes gives a forwarder that has voted the time to ask the members that the call has named.
func (x *exchange) awaitForwardedVotes() {
	if x.forward != 0 && x.reported == 0 {
		x.restartTimeout(max(rpc.AddTimeoutMargin(minCollectionTime), x.estimateMemberRTT()) + x.call.policy.latency)
	}
}

// restartTimeout does nothing after the final batch, or once the call has replaced the forwarder.
func (x *exchange) restartTimeout(timeout time.Duration) {
	if !x.isFinal && !x.isRated {
		x.request.End()
		x.request = x.call.hedger.Add(timeout)
	}
}

// estimateMemberRTT returns the round-trip time within the group, if queues at all members explain
// the fastest reply of the call.
func (x *exchange) estimateMemberRTT() time.Duration {
	return rpc.AddTimeoutMargin(2 * min(x.call.fastestReply-rpc.TimeoutMargin, maxCollectionTime))
}

// noteProvenVote counts an authentic forwarded vote. The first one gives a forwarder that chooses the
// members the time to collect the others.
func (x *exchange) noteProvenVote(vote message.Vote) {
	x.provenCount++
	if x.provenCount == 1 && x.isLeading() {
		x.awaitQuorum(vote)
	}
}
