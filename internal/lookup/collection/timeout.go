package collection

import (
	"time"

	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/rpc"
)

// The timeouts of an exchange depend on the client's own measurements and on authentic votes.
// Nothing that a forwarder merely claims extends them.
const (
	// progressTimeout is the time from a forwarder's own vote to its first batch.
	progressTimeout = 110 * time.Millisecond
	// The time that it needs for a quorum is measured, within these limits.
	minCollectionTime = 160 * time.Millisecond
	maxCollectionTime = time.Second
)

// estimateTimeout returns the time after which the exchange is overdue without any vote.
func (x *exchange) estimateTimeout() time.Duration {
	c := x.call
	if x.isLeading() {
		return x.estimateProgressTimeout()
	}
	timeout := max(c.collector.ranker.EstimateTimeout(x.receiver.ID), rpc.AddTimeoutMargin(min(c.fastestReply, maxCollectionTime))) + c.policy.latency
	if x.voteCount == 0 {
		return timeout << max(x.probeAttempt-1, 0)
	}
	// The first batch can stand in for a lost vote. A lower level admits the query to a longer queue.
	return timeout + progressTimeout/2 + overload.MaxQueueDelay/3*time.Duration(overload.MaxLevel-x.level)/overload.MaxLevel
}

// awaitForwardedVotes gives a forwarder that has voted the time to send its first batch.
func (x *exchange) awaitForwardedVotes() {
	c := x.call
	timeout := max(progressTimeout, c.collector.collectionTime-progressTimeout, x.estimateMemberRTT())
	if x.voteCount == 0 {
		timeout = x.estimateCollectionTimeout() + c.policy.latency
	}
	if !c.policy.isBroadcast {
		// A read waits for the forwarder's next round.
		timeout += fanout.ComputeLoadExtension(c.collector.transport)
	}
	if x.forward != 0 && x.reported == 0 {
		x.restartTimeout(timeout)
	}
}

// restartTimeout does nothing after the final batch, or once the call has replaced the forwarder.
func (x *exchange) restartTimeout(timeout time.Duration) {
	if !x.isFinal && !x.isRated {
		x.request.End()
		x.request = x.call.hedger.Add(timeout)
	}
}

// estimateCollectionTimeout returns how long a forwarder may wait for the members. If a quorum needs
// slow members, every other forwarder would wait for the same ones.
func (x *exchange) estimateCollectionTimeout() time.Duration {
	return max(rpc.AddTimeoutMargin(max(x.call.collector.collectionTime, minCollectionTime)), x.estimateMemberRTT())
}

// estimateMemberRTT returns the round-trip time within the group, if queues at all members explain
// the fastest reply of the call.
func (x *exchange) estimateMemberRTT() time.Duration {
	return rpc.AddTimeoutMargin(2 * min(x.call.fastestReply-rpc.TimeoutMargin, maxCollectionTime))
}

// noteProvenVote counts an authentic forwarded vote. The first one gives a forwarder that chooses the
// members the time to collect the others.
func (x *exchange) noteProvenVote(vote message.Vote) {
	x.provenCount, x.provenAt = x.provenCount+1, x.call.collector.env.Now()
	if x.provenCount == 1 && x.isLeading() {
		x.awaitQuorum(vote)
	} else if x.provenCount == 1 && x.voteCount > 0 {
		x.restartTimeout(x.estimateCollectionTimeout())
	}
}

// measureCollection updates Client.collectionTime from the forwarder that has supplied most of the
// quorum in t. The estimate rises faster than it falls.
func (c *Call) measureCollection(t *Tally) {
	for _, x := range c.exchanges {
		if x.voteCount > 0 && !x.isLeading() && 2*x.provenCount > t.Config().Quorum() {
			sample := min(x.provenAt-x.sentAt-c.collector.ranker.GetRTT(x.receiver.ID), maxCollectionTime)
			c.collector.collectionTime += max((sample-c.collector.collectionTime)/2, (sample-c.collector.collectionTime)/8)
			return
		}
	}
}
