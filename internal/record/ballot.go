package record

import "strings"

// The fields of a ballot, which announces the sequence of a write. Package lookup has its rules.
const (
	BallotPrefix = ".pollen/ballot/"
	// BallotExpiry has passed, so a ballot does not count as a live record of its range.
	BallotExpiry    = 1
	ballotValueSize = 8
)

// IsBallot reports whether r has the form of a ballot.
func (r *Record) IsBallot() bool {
	return r.ExpiresAt == BallotExpiry && len(r.Value) == ballotValueSize && strings.HasPrefix(r.Name, BallotPrefix)
}
