package replica

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// spareCount is the number of votes that a collector expects beyond its need.
	spareCount = 4
	// unreliableConfidence is the probability that an unmeasured or failing member votes in time.
	unreliableConfidence = 0.75
	// The first batch of a delegated read leaves after progressDelay. It shows the client that the forwarder works.
	progressDelay = 60 * time.Millisecond
)

// collector gathers the votes on one forwarded query, and returns them in a few batches. Each batch
// repeats the earlier votes, in case that one is lost.
type collector struct {
	forwarder *forwarder
	request   *rpc.Request
	source    netip.Prefix
	config    *ring.Config
	// query is for the members in slots. For each it counts as size bytes of the forwarding load.
	query message.Query
	slots ring.Slots
	size  int
	// voteCount, if positive, is the number of equal votes that the client needs. The collector then
	// asks only the best members, and replaces those that are overdue or vote differently.
	voteCount int

	// candidates have not been asked yet, and are in order of rank.
	candidates []int
	startedAt  time.Duration
	hedger     *fanout.Hedger
	requests   [ring.MaxGroupSize]*fanout.Request
	// outstanding holds the members that were asked and have neither answered nor timed out.
	outstanding, unreliable ring.Slots
	// voted holds the voters of sets, late those that were overdue, and flushed those of the latest batch.
	voted, late, flushed ring.Slots
	sets                 []message.VoteSet
	attachment           *record.Record
	// cancelFlush is set while a batch is scheduled.
	cancelFlush env.Cancel
	// completeFlushCount counts the batches since the collector has had enough votes.
	completeFlushCount int
}

// start asks the first members in ranking, which may hold other slots too.
func (c *collector) start(ranking []int) {
	c.candidates = slices.DeleteFunc(slices.Clone(ranking), func(slot int) bool { return !c.slots.Has(slot) })
	c.startedAt, c.hedger = c.forwarder.env.Now(), fanout.NewHedger(c.forwarder.env, c.forwarder.transport, c.advance)
	if c.voteCount > 0 {
		c.scheduleFlush(progressDelay)
	} else {
		c.scheduleFlush(2 * progressDelay)
	}
	c.advance()
}

// listCommonVoters returns the members that have cast the most frequent complete vote, and the
// partial voters that can complete their quorum.
func (c *collector) listCommonVoters() ring.Slots {
	var common message.VoteSet
	for _, set := range c.sets {
		if set.Status != message.VoteAbstain && !set.IsPartial && set.Voters.Count() > common.Voters.Count() {
			common = set
		}
	}
	var partial ring.Slots
	for _, set := range c.sets {
		if set.IsPartial && set.Status == common.Status && set.Ref == common.Ref && set.Version.Compare(common.Version) <= 0 {
			partial |= set.Voters
		}
	}
	return quorum.LimitPartial(c.config, common.Voters|partial, partial)
}

// countExpected returns the number of votes that are likely to arrive. While many replies are late,
// the cause is an overload that more queries would prolong, so overdue members still count.
func (c *collector) countExpected() float64 {
	var timelyCount, overdueCount float64
	for slot := range c.outstanding.All() {
		confidence := 1.0
		if c.unreliable.Has(slot) {
			confidence = unreliableConfidence
		}
		if c.requests[slot].IsPending() {
			timelyCount += confidence
		} else {
			overdueCount += confidence
		}
	}
	if answerCount := c.voted.Count(); overdueCount > float64(2*answerCount) || 2*c.late.Count() > answerCount {
		return timelyCount + overdueCount
	}
	return timelyCount
}

func (c *collector) advance() {
	missingCount := c.voteCount - c.listCommonVoters().Count()
	for len(c.candidates) > 0 && (c.voteCount == 0 || missingCount > 0 && c.countExpected() < float64(missingCount+spareCount)) {
		c.askNext()
	}
	isComplete := missingCount <= 0
	if c.voteCount == 0 {
		isComplete = 4*c.outstanding.Count() <= c.slots.Count()
	}
	switch {
	case c.completeFlushCount == 0 && (isComplete || c.outstanding == 0):
		c.forwarder.load.add(c.source, -len(c.candidates)*c.size)
		c.candidates = nil
		c.hedger.Stop()
		c.completeFlushCount++
		c.flush()
	case c.voted == c.flushed || c.completeFlushCount > 1:
	case c.completeFlushCount == 1 && (c.voteCount > 0 || c.outstanding == 0):
		c.completeFlushCount++
		c.flush()
	case c.flushed == 0 && c.voteCount > 0:
		c.scheduleFlush(0)
	case c.voteCount == 0:
		c.scheduleFlush(progressDelay)
	default:
		c.scheduleFlush((c.forwarder.env.Now() - c.startedAt) * 2)
	}
}

func (c *collector) askNext() {
	slot := c.candidates[0]
	id, ranker := c.config.Members[slot].ID, c.forwarder.ranker
	if !ranker.IsReliable(id) {
		c.unreliable = c.unreliable.With(slot)
	}
	c.candidates, c.outstanding, c.requests[slot] = c.candidates[1:], c.outstanding.With(slot), c.hedger.Add(ranker.EstimateTimeout(id))
	c.forwarder.queueRead(c, slot)
}

// addAnswer handles the vote of slot, which is nil after a timeout.
func (c *collector) addAnswer(slot int, voteReply *message.VoteReply) {
	c.forwarder.load.add(c.source, -c.size)
	if c.outstanding = c.outstanding.Without(slot); voteReply != nil && voteReply.MAC != nil {
		c.addVote(slot, voteReply)
	}
	c.requests[slot].End()
	if c.advance(); c.outstanding == 0 && c.voteCount > 0 {
		common := c.listCommonVoters()
		for slot, request := range c.requests {
			if request != nil {
				c.forwarder.ranker.AddOutcome(c.config.Members[slot].ID, common.Has(slot))
			}
		}
	}
}

func (c *collector) addVote(slot int, voteReply *message.VoteReply) {
	if c.voted = c.voted.With(slot); !c.requests[slot].IsPending() {
		c.late = c.late.With(slot)
	}
	index := slices.IndexFunc(c.sets, func(set message.VoteSet) bool { return set.Vote == voteReply.Vote })
	if index < 0 {
		index, c.sets = len(c.sets), append(c.sets, message.VoteSet{Vote: voteReply.Vote})
	}
	set := &c.sets[index]
	set.Voters, set.MACs = set.Voters.With(slot), slices.Insert(slices.Clip(set.MACs), (set.Voters&(1<<slot-1)).Count(), *voteReply.MAC)
}

// scheduleFlush sends the new votes after delay, unless a batch is scheduled already.
func (c *collector) scheduleFlush(delay time.Duration) {
	if c.cancelFlush != nil {
		return
	}
	c.cancelFlush = c.forwarder.env.After(delay, func() {
		if c.cancelFlush = nil; c.voted != c.flushed {
			c.flush()
		}
	})
}

func (c *collector) flush() {
	c.cancelFlush.Stop()
	c.flushed, c.cancelFlush = c.voted, nil
	isFinal := c.outstanding == 0 || c.voteCount > 0 && c.completeFlushCount > 0
	if c.voted == 0 && c.voteCount == 0 {
		return
	}
	c.request.Reply(&message.VoteBatch{Sets: slices.Clone(c.sets), Record: c.attachment, IsFinal: isFinal})
}
