package lookup

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// findCommonVersion returns the version that most members of t voted for.
func findCommonVersion(t *tally) (common record.Version) {
	var counted ring.Slots
	bestCount := 0
	for slot := range t.voted.All() {
		if counted.Has(slot) {
			continue
		}
		version := t.votes[slot].Version
		voters := t.filter(func(vote *message.Vote) bool { return vote.Version == version })
		if counted |= voters; voters.Count() > bestCount {
			common, bestCount = version, voters.Count()
		}
	}
	return common
}

// fetchValue asks members that voted for a newer version to produce it, unless they are so few
// that a quorum is likely without them. It returns when the requests become overdue.
func (r *read) fetchValue() (dueAt time.Duration) {
	for _, requestDueAt := range r.valueDueTimes {
		dueAt = max(dueAt, requestDueAt)
	}
	t := r.target
	newer := t.filterStatus(message.VoteVersion) &^ listAtMost(t, r.complete.version)
	if dueAt > r.env.Now() || newer == 0 || 4*newer.Count() <= t.voted.Count() && !t.isQuorum(t.voted) {
		return dueAt
	}
	sources := r.rankValueSources(newer)
	for _, slot := range sources[:min(len(sources), valueSourceCount)] {
		dueAt = max(dueAt, r.requestValue(slot))
	}
	return dueAt
}

// rankValueSources returns the voters that were not asked in this round. Those of the most
// common version come first, unless they can only repeat a pruned record.
func (r *read) rankValueSources(voters ring.Slots) []int {
	t := r.target
	for slot := range voters.All() {
		if r.valueSources[t.config.Members[slot].ID] > r.round {
			voters = voters.Without(slot)
		}
	}
	common := findCommonVersion(t)
	return r.router.rankMembers(t.route, voters, func(slot int) time.Duration {
		if vote := t.votes[slot]; vote.Version != common || vote.Expired && vote.Version == r.pruned.version {
			return time.Second
		}
		return 0
	})
}

// requestValue asks one member for its record, and returns when the reply becomes overdue.
func (r *read) requestValue(slot int) time.Duration {
	id := r.target.config.Members[slot].ID
	if r.valueSources == nil {
		r.valueSources = map[identity.ID]int{}
	}
	r.valueSources[id], r.valueQuota = r.round+1, 1
	r.sentBytes += recordReplySize
	r.trace.emit(TraceQuery, id, "request sequence %d", r.target.votes[slot].Version.Sequence)
	return r.send(assignment{slot: slot})
}
