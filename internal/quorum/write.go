package quorum

import (
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// WriteOutcome is the result of the write rule.
type WriteOutcome uint8

// The outcomes of a write.
const (
	// WriteUndecided says that the write needs more votes.
	WriteUndecided WriteOutcome = iota
	// WriteSaved says that a quorum has the records on disk.
	WriteSaved
	// WriteCovered says that a quorum has the only record of the write, or a newer version, on disk.
	WriteCovered
	// WriteFull says that an honest member is at the storage cap of the range.
	WriteFull
	// WriteInvalid says that an honest member rejects a record.
	WriteInvalid
	// WriteContested says that an honest member has held another record with the sequence of one of the write.
	WriteContested
)

// DecideWrite applies the write rule.
func (t *Tally) DecideWrite() WriteOutcome {
	switch {
	case t.isDecisive(t.ListSaving()):
		return WriteSaved
	case t.isDecisive(t.ListCovering()):
		return WriteCovered
	case t.IncludesHonestMember(t.FilterStatus(message.VoteFull)):
		return WriteFull
	case t.IncludesHonestMember(t.FilterStatus(message.VoteInvalid)):
		return WriteInvalid
	case t.IncludesHonestMember(t.FilterStatus(message.VoteConflict)):
		return WriteContested
	}
	return WriteUndecided
}

// ListSaving returns the members that hold the records of a write, and whose votes add up.
func (t *Tally) ListSaving() ring.Slots {
	return t.selectAcknowledgements(t.FilterStatus(message.VoteSaved), t.FilterStatus(message.VoteJointSaved))
}

// ListCovering is ListSaving for the members that hold the only record of a write, or a newer version.
func (t *Tally) ListCovering() ring.Slots {
	return t.selectAcknowledgements(t.FilterStatus(message.VoteSaved)|t.FilterStatus(message.VoteSuperseded),
		t.FilterStatus(message.VoteJointSaved)|t.FilterStatus(message.VoteJointSuperseded))
}

// IsWriteReplaced reports whether a quorum holds a higher sequence than the only record of a write, which
// can then never become the latest version. A recovery may lose a version that fewer members hold.
func (t *Tally) IsWriteReplaced() bool {
	return t.isDecisive(t.selectAcknowledgements(t.FilterStatus(message.VoteSuperseded), t.FilterStatus(message.VoteJointSuperseded)))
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
			if seen |= equal; (equal & continuing).Count() > largest.Count() {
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
