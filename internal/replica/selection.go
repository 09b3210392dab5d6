package replica

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// spareCount is the number of members that a selection keeps outstanding beyond its need.
	spareCount = 4
	// A member whose round-trip time is unknown ranks as rpc.AssumedRTT, is overdue after
	// unknownTimeout, and is expected to vote in time with unknownConfidence.
	unknownTimeout    = 200 * time.Millisecond
	unknownConfidence = 0.75
	// Members send heartbeats to monitors, so one that is silent for maxSilence has probably left.
	maxSilence = 30 * time.Second
	// failurePenalty ranks a member behind all that work.
	failurePenalty = time.Second
	// rankJitter makes a forwarder measure the members again that are almost near enough.
	rankJitter = 20 * time.Millisecond
	// The first batch leaves after progressDelay. It shows the client that the forwarder works.
	progressDelay = 60 * time.Millisecond
)

// candidate is a member that a selection may ask.
type candidate struct {
	slot          int
	rank, timeout time.Duration
	// confidence is the probability that it votes in time, and dueAt is set once it is asked.
	confidence float64
	dueAt      time.Duration
}

// selection collects a number of equal votes from the nearest reliable members, and replaces
// those that are overdue or vote differently.
type selection struct {
	*collector
	voteCount int
	// candidates are in order of rank. The first askedCount have been asked.
	candidates []candidate
	askedCount int
	tally      map[message.Vote]int
	// common is the most frequent vote.
	common message.Vote
	// flushed holds the votes of the latest batch. Each batch repeats them, in case that one is lost.
	flushed   ring.Slots
	flushedAt time.Duration
	// lateCount is the number of votes that arrived when they were overdue.
	lateCount               int
	isComplete, hasRepeated bool
	cancelWake              env.Cancel
}

func (c *collector) startSelection(slots ring.Slots, voteCount int) {
	s := &selection{collector: c, voteCount: voteCount, tally: map[message.Vote]int{}, candidates: make([]candidate, 0, slots.Count())}
	for slot := range slots.All() {
		s.candidates = append(s.candidates, s.rateMember(slot))
	}
	slices.SortFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	s.wake()
}

func (s *selection) rateMember(slot int) candidate {
	id := s.config.Members[slot].ID
	rated := candidate{slot: slot, rank: rpc.AssumedRTT, timeout: unknownTimeout, confidence: unknownConfidence}
	link := s.transport.GetLink(id)
	if link.RTT != 0 {
		rated.rank, rated.timeout, rated.confidence = link.RTT, rpc.AddTimeoutMargin(link.RTT), 1
	}
	if link.LastReceived == 0 || s.env.Now()-link.LastReceived > maxSilence {
		rated.rank += failurePenalty
	}
	f := s.failures.get(id)
	if f.avoidUntil > s.env.Now() {
		rated.rank += time.Duration(f.count) * failurePenalty
	}
	rated.confidence /= float64(max(f.count, 1))
	rated.rank += time.Duration(s.env.Random().Int64N(int64(rankJitter)))
	return rated
}

// wake advances the selection even if no vote arrives.
func (s *selection) wake() {
	s.cancelWake = s.env.After(max(progressDelay, (s.env.Now()-s.startedAt)/2), s.wake)
	s.advance()
}

// countExpected returns the number of votes that are likely to arrive. While many replies are late,
// the cause is an overload that more queries would prolong, so overdue members still count.
func (s *selection) countExpected() float64 {
	var timelyCount, overdueCount float64
	for _, member := range s.candidates[:s.askedCount] {
		switch {
		case !s.pending.Has(member.slot):
		case member.dueAt > s.env.Now():
			timelyCount += member.confidence
		default:
			overdueCount += member.confidence
		}
	}
	if answerCount := s.unsent.Count(); overdueCount > float64(2*answerCount) || 2*s.lateCount > answerCount {
		return timelyCount + overdueCount
	}
	return timelyCount
}

func (s *selection) advance() {
	now, expectedCount := s.env.Now(), s.countExpected()
	missingCount := s.voteCount - s.tally[s.common]
	for ; missingCount > 0 && expectedCount < float64(missingCount+spareCount) && s.askedCount < len(s.candidates); s.askedCount++ {
		member := &s.candidates[s.askedCount]
		member.dueAt, expectedCount = now+member.timeout+s.transport.GetQueueDelay(), expectedCount+member.confidence
		member.dueAt += rpc.ComputeReplyMargin(s.transport.GetLoadDelay())
		s.askMember(member.slot, func() { s.addAnswer(member) })
	}
	switch {
	case missingCount <= 0 || s.pending == 0:
		s.isComplete = true
		s.cancelWake.Stop()
		s.flush(true)
	case s.unsent != s.flushed && now >= s.startedAt+progressDelay && (!s.hasFlushed || expectedCount == 0 && now >= s.flushedAt+progressDelay):
		s.flush(false)
	default:
		return
	}
	s.flushed, s.flushedAt = s.unsent, now
}

// addAnswer handles the vote or the timeout of member.
func (s *selection) addAnswer(member *candidate) {
	if voteReply := s.voteReplies[member.slot]; voteReply != nil && voteReply.Status != message.VoteAbstain {
		if s.env.Now() > member.dueAt {
			s.lateCount++
		}
		if s.tally[voteReply.Vote]++; s.tally[voteReply.Vote] > s.tally[s.common] {
			s.common = voteReply.Vote
		}
	}
	if !s.isComplete {
		s.advance()
	} else if !s.hasRepeated && s.unsent != s.flushed {
		s.hasRepeated = true
		s.flush(true)
	}
	if s.pending == 0 {
		s.reviewMembers()
	}
}

// reviewMembers records which of the members that were asked cast the common vote.
func (s *selection) reviewMembers() {
	for _, member := range s.candidates[:s.askedCount] {
		voteReply := s.voteReplies[member.slot]
		s.failures.addOutcome(s.config.Members[member.slot].ID, voteReply != nil && voteReply.Vote == s.common, s.env.Now())
	}
}
