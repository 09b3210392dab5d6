// Package quorum holds the rules by which authenticated votes decide a read, a write or an expiry.
// It has no clock, does no I/O and verifies no signature. docs/lookups.md explains the rules.
package quorum

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// Tally holds the votes on one query in one proven configuration. Votes of different tallies
// never add up.
type Tally struct {
	config *ring.Config
	votes  []message.Vote
	voted  ring.Slots
	// partial holds the slots whose entry in votes has IsPartial.
	partial ring.Slots
}

// NewTally returns an empty tally of config.
func NewTally(config *ring.Config) *Tally {
	return &Tally{config: config, votes: make([]message.Vote, config.Size())}
}

// Config returns the configuration of t.
func (t *Tally) Config() *ring.Config { return t.config }

// Voted returns the members that have a vote in t.
func (t *Tally) Voted() ring.Slots { return t.voted }

// GetVote returns the vote of slot, which must be in Voted.
func (t *Tally) GetVote(slot int) message.Vote { return t.votes[slot] }

// Add counts vote, which the caller has authenticated, if it names the configuration of t and voter
// is a member. A later vote replaces an earlier one, except that an acknowledgement yields only to a joint
// one, and the lower of two versions stays: both were current at some time during the query. A complete
// vote always replaces a partial one of the same status.
func (t *Tally) Add(voter identity.ID, vote message.Vote) {
	slot := t.config.FindSlot(voter)
	if slot < 0 || vote.Status == message.VoteAbstain || vote.Ref != t.config.Ref {
		return
	}
	previous := &t.votes[slot]
	isLower := previous.Status == message.VoteVersion && previous.Version.Compare(vote.Version) < 0
	isFinal := previous.Status == message.VoteJointSaved || previous.Status == message.VoteSaved && vote.Status != message.VoteJointSaved
	isUpgrade := previous.IsPartial && !vote.IsPartial && previous.Status == vote.Status
	if !t.voted.Has(slot) || isUpgrade || !isFinal && !isLower {
		*previous, t.voted, t.partial = vote, t.voted.With(slot), t.partial.Without(slot)
		if vote.IsPartial {
			t.partial = t.partial.With(slot)
		}
	}
}

// Retain discards the votes of all members outside slots.
func (t *Tally) Retain(slots ring.Slots) { t.voted &= slots }

// Filter returns the members whose vote satisfies matches.
func (t *Tally) Filter(matches func(*message.Vote) bool) (slots ring.Slots) {
	for slot := range t.voted.All() {
		if matches(&t.votes[slot]) {
			slots = slots.With(slot)
		}
	}
	return slots
}

// FilterStatus returns the members whose vote has status.
func (t *Tally) FilterStatus(status message.VoteStatus) ring.Slots {
	return t.Filter(func(vote *message.Vote) bool { return vote.Status == status })
}

// IsQuorum reports whether slots shares an honest member with every other quorum.
func (t *Tally) IsQuorum(slots ring.Slots) bool { return slots.Count() >= t.config.Quorum() }

// IncludesHonestMember reports whether slots has more members than can be faulty.
func (t *Tally) IncludesHonestMember(slots ring.Slots) bool {
	return slots.Count() > t.config.FaultLimit()
}
