package quorum

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// ListAcknowledging returns the members whose acknowledgement satisfies matches, and whose votes add up.
func (t *Tally) ListAcknowledging(matches func(*message.Vote) bool) ring.Slots {
	matching := t.Filter(matches)
	return t.selectAcknowledgements(matching&t.FilterStatus(message.VoteSaved), matching&t.FilterStatus(message.VoteJointSaved))
}

// ListAccepting returns those members of ListAcknowledging that report no conflict. If the write is a fence, they hold no
// record above base, which is otherwise zero. The write rule needs them to be decisive.
func (t *Tally) ListAccepting(base record.Version) ring.Slots {
	return t.ListAcknowledging(func(vote *message.Vote) bool {
		return vote.Standing != message.StandingContested && vote.Version.Compare(base) <= 0
	})
}

// ListLatest returns those members of ListAcknowledging that hold the records themselves, and know of no higher write.
func (t *Tally) ListLatest() ring.Slots {
	return t.ListAcknowledging(func(vote *message.Vote) bool { return vote.Standing == message.StandingLatest })
}

// ListContesting returns the members that report a conflict.
func (t *Tally) ListContesting() ring.Slots {
	return t.Filter(func(vote *message.Vote) bool { return vote.Standing == message.StandingContested })
}

// selectAcknowledgements returns the ordinary or the joint ones, whichever can still form a quorum.
//
// Joint votes add up if they name the same continuing slots and come from those. A quorum of them
// includes an honest member, so the slots are true, and it is a quorum of the successor too.
func (t *Tally) selectAcknowledgements(ordinary, joint ring.Slots) ring.Slots {
	var largest, seen ring.Slots
	for slot := range joint.All() {
		if continuing := t.votes[slot].Continuing; !seen.Has(slot) {
			equal := joint & t.Filter(func(vote *message.Vote) bool { return vote.Continuing == continuing })
			seen |= equal
			if (equal & continuing).Count() > largest.Count() {
				largest = equal & continuing
			}
		}
	}
	// More than f frozen members leave no ordinary quorum.
	if t.IncludesHonestMember(largest) || largest.Count() > ordinary.Count() {
		return largest
	}
	return ordinary
}
