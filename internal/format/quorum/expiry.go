package quorum

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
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

// DecideExpiry returns the state of held that the votes of a majority of the configuration imply. So
// colluders and members with wrong clocks decide nothing while they are a minority together.
func (t *Tally) DecideExpiry(held Candidate) Expiry {
	if held.Record == nil || held.Record.ExpiresAt == 0 {
		return ExpiryLive
	}
	var voters [ExpiryPassed + 1]ring.Slots
	for slot := range t.voted.All() {
		state := classifyVote(&t.votes[slot], held)
		voters[state] = voters[state].With(slot)
	}
	for _, state := range []Expiry{ExpiryLive, ExpiryPassed} {
		if voters[state].Count() >= t.config.Majority() {
			return state
		}
	}
	return ExpiryUnknown
}
