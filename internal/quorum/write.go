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
)

// DecideWrite applies the write rule.
func (t *Tally) DecideWrite() WriteOutcome {
	switch {
	case t.IsQuorum(t.FilterStatus(message.VoteSaved)):
		return WriteSaved
	case t.IsQuorum(t.ListCovering()):
		return WriteCovered
	case t.IncludesHonestMember(t.FilterStatus(message.VoteFull)):
		return WriteFull
	case t.IncludesHonestMember(t.FilterStatus(message.VoteInvalid)):
		return WriteInvalid
	}
	return WriteUndecided
}

// ListCovering returns the members that hold the only record of a write, or a newer version.
func (t *Tally) ListCovering() ring.Slots {
	return t.FilterStatus(message.VoteSaved) | t.FilterStatus(message.VoteSuperseded)
}
