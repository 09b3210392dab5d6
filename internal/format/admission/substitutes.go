package admission

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// The supervisor cannot tell a dead member from one that ignores it, but the group can. So a peer beyond the share of its
// address is listed only as the substitute for one silent member. If that member still runs, nobody gains a slot.

// marginDivisor sets the running members beyond the quorum that substitutes maintain, as a part of the fault limit: 49 of 64.
// A bare majority then lacks 16, so the colluders on its side of a partition stay within the fault limit if they held up to 5 slots.
const marginDivisor = 4

// minAddressCount is the fewest addresses that hold a quorum within the fault limit. With only that many, the margin does not
// cover the loss of one, and the fault limit of each address is the only bound: two of them are a majority in any case.
const minAddressCount = 3

// Substitute is a peer that can get only the slot of the member MemberID.
type Substitute struct {
	Candidate
	MemberID identity.ID
}

// SelectSubstitutes returns the substitutes among drawn for the silent members that the listed peers cannot replace. It follows
// SelectSpares. An address can always replace its own members. It gets other slots only to keep the quorum, up to the fault limit.
func (q *Quota) SelectSubstitutes(drawn []Candidate) (substitutes []Substitute) {
	silent := slices.DeleteFunc(slices.Clone(q.members), func(member Candidate) bool { return q.isListed[member.Contact.ID] })
	// The members of the largest addresses come first, or one could hide them to gain the other vacancies for an accomplice.
	slices.SortStableFunc(silent, func(a, b Candidate) int { return q.held[b.Source] - q.held[a.Source] })
	var remaining []Candidate
	for _, member := range silent {
		index := slices.IndexFunc(drawn, func(peer Candidate) bool {
			_, isMember := q.memberSources[peer.Contact.ID]
			return peer.Source == member.Source && !isMember && !q.isListed[peer.Contact.ID]
		})
		if index < 0 || len(q.isListed) >= len(q.members) {
			remaining = append(remaining, member)
			continue
		}
		q.isListed[drawn[index].Contact.ID] = true
		substitutes = append(substitutes, Substitute{drawn[index], member.Contact.ID})
	}
	config := ring.Config{Members: make([]ring.Member, len(q.members))}
	if len(q.members)-len(silent) < config.Majority() {
		// The supervisor may be cut off.
		return substitutes
	}
	targetCount := config.Quorum() + (config.FaultLimit()+marginDivisor-1)/marginDivisor
	if CountWeight(ListSources(drawn)) <= minAddressCount {
		targetCount = len(q.members)
	}
	for index, peer := range q.takeEvenly(drawn, config.FaultLimit(), targetCount-len(q.isListed)) {
		substitutes = append(substitutes, Substitute{peer, remaining[index].Contact.ID})
	}
	return substitutes
}

// AppendSubstitutes returns candidates followed by substitutes, and the ring.CandidateList.Substitutions for that result.
func AppendSubstitutes(candidates []*ring.Contact, substitutes []Substitute) (_ []*ring.Contact, substitutions []ring.Substitution) {
	for _, substitute := range substitutes {
		substitutions = append(substitutions, ring.Substitution{CandidateIndex: uint16(len(candidates)), MemberID: substitute.MemberID})
		candidates = append(candidates, substitute.Contact)
	}
	return candidates, substitutions
}
