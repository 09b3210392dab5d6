package lookup

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// tally holds the authenticated votes of one call in one proven configuration that contains
// the key. Votes of different tallies never add up.
type tally struct {
	*route
	votes []message.Vote
	voted ring.Slots
	// isAbandoned is set for the rest of a round once too many members declined to vote here.
	isAbandoned bool
	// wasTarget is set once the call has sent queries to this configuration.
	wasTarget bool
}

func newTally(proven *route) *tally {
	return &tally{route: proven, votes: make([]message.Vote, proven.config.Size())}
}

// add counts the vote of voter if it is a member. An acknowledgement is final, and of two
// versions the lower one stays: both were current at some time during the call.
func (t *tally) add(voter identity.ID, vote message.Vote) {
	slot := t.config.FindSlot(voter)
	if slot < 0 {
		return
	}
	if previous := t.votes[slot]; t.voted.Has(slot) &&
		(previous.Status == message.VoteSaved || previous.Status == message.VoteVersion && previous.Version.Compare(vote.Version) < 0) {
		return
	}
	t.votes[slot], t.voted = vote, t.voted.With(slot)
}

// filter returns the members whose vote satisfies matches.
func (t *tally) filter(matches func(*message.Vote) bool) (slots ring.Slots) {
	for slot := range t.voted.All() {
		if matches(&t.votes[slot]) {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (t *tally) filterStatus(status message.VoteStatus) ring.Slots {
	return t.filter(func(vote *message.Vote) bool { return vote.Status == status })
}

func (t *tally) isQuorum(slots ring.Slots) bool { return slots.Count() >= t.config.Quorum() }

// includesHonestMember reports whether slots has more members than can be faulty.
func (t *tally) includesHonestMember(slots ring.Slots) bool {
	return slots.Count() > t.config.FaultLimit()
}

// findTally returns the tally of ref, and creates it if the router has a proof of ref that
// contains the key. Otherwise it returns nil.
func (c *call) findTally(ref ring.Ref) *tally {
	if index := slices.IndexFunc(c.tallies, func(t *tally) bool { return t.config.Ref == ref }); index >= 0 {
		return c.tallies[index]
	}
	if proven := c.router.table.findRef(ref); proven != nil && ref.Prefix.Contains(c.key) {
		return c.addTally(proven)
	}
	return nil
}

func (c *call) addTally(proven *route) *tally {
	t := newTally(proven)
	c.tallies = append(c.tallies, t)
	return t
}
