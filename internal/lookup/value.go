package lookup

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// valueRequest is a query that asks for the value.
type valueRequest struct {
	dueAt time.Duration
	// version is the receiver's vote, or zero if it had not voted.
	version record.Version
}

// fetchValue asks members that voted for a newer version to produce it, unless they are so few
// that a quorum is likely without them, or a forwarder may yet send it. It returns when the requests become overdue.
func (r *read) fetchValue() (dueAt time.Duration) {
	t := r.target
	newer := t.FilterStatus(message.VoteVersion) &^ t.ListAtMost(r.held.Complete.Version)
	if newer == 0 || (r.delegation.isActive() || 4*newer.Count() <= t.Voted().Count()) && !t.IsQuorum(t.Voted()) {
		return 0
	}
	// A request for a rare version may have gone to a faulty member, and must not delay the others.
	common := t.FindCommonVersion()
	isCommonHeld := common.Compare(r.held.Complete.Version) <= 0
	for _, request := range r.valueRequests {
		if isCommonHeld || request.version == common || request.version == (record.Version{}) {
			dueAt = max(dueAt, r.extendDueTime(request.dueAt))
		}
	}
	if dueAt > r.env.Now() {
		return dueAt
	}
	sources := r.rankValueSources(newer, common)
	for _, slot := range sources[:min(len(sources), valueSourceCount)] {
		dueAt = max(dueAt, r.extendDueTime(r.requestValue(slot)))
	}
	return dueAt
}

// rankValueSources returns the voters that were not asked in this round. Those of the most
// common version come first, unless they can only repeat a pruned record.
func (r *read) rankValueSources(voters ring.Slots, common record.Version) []int {
	t := r.target
	for slot := range voters.All() {
		if r.valueSources[t.config.Members[slot].ID] > r.round {
			voters = voters.Without(slot)
		}
	}
	return r.router.rankMembers(t.route, voters, func(slot int) time.Duration {
		if vote := t.GetVote(slot); vote.Version != common || vote.Expired && vote.Version == r.held.Pruned.Version {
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
	r.valueSources[id], r.valueQuota, r.expectedVersion = r.round+1, 1, r.target.GetVote(slot).Version
	r.sentBytes += recordReplySize
	r.trace.emit(TraceQuery, id, "request sequence %d", r.target.GetVote(slot).Version.Sequence)
	return r.send(assignment{slot: slot}).dueAt
}
