package quorum

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// Expiry is what the clocks of a group say about a record.
type Expiry uint8

// The states of a record.
const (
	ExpiryUnknown Expiry = iota
	ExpiryLive
	ExpiryPassed
)

// classifyVote returns what vote implies about held, which has an expiry time.
func classifyVote(vote *message.Vote, held Candidate) Expiry {
	isHolder, hasDeadline, expiresAt := vote.Version == held.Version, vote.Deadline != 0, held.Record.ExpiresAt
	switch {
	case isHolder && vote.Expired, hasDeadline && vote.IsPastDeadline && vote.Deadline >= expiresAt:
		return ExpiryPassed
	case isHolder, hasDeadline && !vote.IsPastDeadline && vote.Deadline <= expiresAt:
		return ExpiryLive
	}
	return ExpiryUnknown
}

// DecideExpiry returns the state of held that most votes imply, if an honest member is among those.
// A quorum has at least 2f+1 members, so the state is known once all of them hold the record or
// were asked about its expiry time.
func (t *Tally) DecideExpiry(held Candidate) Expiry {
	if held.Record == nil || held.Record.ExpiresAt == 0 {
		return ExpiryLive
	}
	var voters [ExpiryPassed + 1]ring.Slots
	for slot := range t.voted.All() {
		state := classifyVote(&t.votes[slot], held)
		voters[state] = voters[state].With(slot)
	}
	state := ExpiryLive
	if voters[ExpiryPassed].Count() > voters[ExpiryLive].Count() {
		state = ExpiryPassed
	}
	if !t.IncludesHonestMember(voters[state]) {
		return ExpiryUnknown
	}
	return state
}

// FindMedianTime returns the median of the answers to message.DeadlineNow, in Unix seconds. If a
// quorum has voted, it lies between the clocks of two honest members.
func (t *Tally) FindMedianTime() uint64 {
	var times []uint64
	for slot := range t.voted.All() {
		times = append(times, t.votes[slot].Deadline)
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
