package quorum

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// Candidate is a verified record that a read may return. The zero Candidate is an absent key.
type Candidate struct {
	Record  *record.Record
	Version record.Version
}

// NewCandidate returns the candidate of verified, which is nil for an absent key.
func NewCandidate(verified *record.Record) Candidate {
	if verified == nil {
		return Candidate{}
	}
	return Candidate{verified, verified.Version()}
}

// IsBlob reports whether c is a blob without an expiry, which needs no votes.
func (c Candidate) IsBlob() bool {
	return c.Record != nil && c.Record.Kind == record.KindBlob && c.Record.ExpiresAt == 0
}

// Candidates holds the newest verified record of one key with a value, and the newest without one.
type Candidates struct {
	Complete, Pruned Candidate
	// Ignored, unless it is zero, is the oldest version that Add discards.
	Ignored record.Version
}

// Add keeps verified, which may be nil, if it is the newest record of its form.
func (c *Candidates) Add(verified *record.Record) {
	held := &c.Complete
	if verified != nil && verified.Pruned {
		held = &c.Pruned
	}
	if verified == held.Record {
		return
	}
	added := NewCandidate(verified)
	if added.Version.Compare(held.Version) > 0 && (c.Ignored.Sequence == 0 || added.Version.Compare(c.Ignored) < 0) {
		*held = added
	}
}

// List returns the candidates in the order in which a read tries them.
func (c *Candidates) List() []Candidate {
	if c.Pruned.Record == nil {
		return []Candidate{c.Complete}
	}
	return []Candidate{c.Complete, c.Pruned}
}

// Read is the input of the read rule besides the votes.
type Read struct {
	Key  keyspace.Key
	Held Candidate
	// MinVersion is the newest version that the client has returned or saved.
	MinVersion record.Version
	// KnownExpiry is the state of Held by an earlier result or by other votes.
	KnownExpiry Expiry
}

// ReadOutcome is the result of the read rule.
type ReadOutcome uint8

// The outcomes of a read.
const (
	// ReadUndecided says that the read needs more votes or another record.
	ReadUndecided ReadOutcome = iota
	// ReadNeedsExpiry says that the record is fresh, but too few votes tell whether it has expired.
	ReadNeedsExpiry
	// ReadLive allows the read to return the record, or the absence of the key.
	ReadLive
	// ReadExpired allows the read to return the record as expired.
	ReadExpired
	// ReadReopened says that the key has no version since a reset has discarded the records of its range.
	ReadReopened
)

// IsFinal reports whether o ends a read.
func (o ReadOutcome) IsFinal() bool { return o >= ReadLive }

// DecideRead applies the read rule: a quorum must have voted for the held version or an older one,
// and more than f of those votes must be complete.
func (t *Tally) DecideRead(read Read) ReadOutcome {
	held := read.Held
	// ReadReopened returns no version, so a minimum version of an earlier era does not prevent it.
	eras := t.config.GetEras()
	isReopened := !held.Record.IsValidIn(eras) && read.MinVersion.Era() < eras.Min
	isEligible := t.config.Prefix.Contains(read.Key) && held.Version.Era() <= t.config.Era && (isReopened || held.Version.Compare(read.MinVersion) >= 0)
	if !isEligible || !t.IsDecisive(t.ListAtMost(held.Version)) {
		return ReadUndecided
	}
	expiry := t.DecideExpiry(held)
	if expiry == ExpiryUnknown || read.KnownExpiry == ExpiryPassed {
		expiry = read.KnownExpiry
	}
	switch {
	case expiry == ExpiryUnknown:
		return ReadNeedsExpiry
	case expiry == ExpiryLive && held.Record != nil && held.Record.Pruned:
		return ReadUndecided
	case !held.Record.IsValidIn(eras):
		return ReadReopened
	case expiry == ExpiryPassed:
		return ReadExpired
	}
	return ReadLive
}

// ListAtMost returns the members that voted for version or an older one.
func (t *Tally) ListAtMost(version record.Version) ring.Slots {
	return t.Filter(func(vote *message.Vote) bool {
		return vote.Status == message.VoteVersion && vote.Version.Compare(version) <= 0
	})
}

// IsConfirmed reports whether so many members voted for version that the others are no quorum.
// Later reads, and so later writers, then find it. An unconfirmed version may be a failed write.
func (t *Tally) IsConfirmed(version record.Version) bool {
	return !t.IsQuorum(t.config.AllSlots() &^ t.Filter(func(vote *message.Vote) bool { return vote.Version == version }))
}

// FindCommonVersion returns the version with the most complete votes.
func (t *Tally) FindCommonVersion() (common record.Version) {
	counted, bestCount := t.partial, 0
	for slot := range t.voted.All() {
		if counted.Has(slot) {
			continue
		}
		version := t.votes[slot].Version
		voters := t.Filter(func(vote *message.Vote) bool { return vote.Version == version }) &^ t.partial
		counted |= voters
		if voters.Count() > bestCount {
			common, bestCount = version, voters.Count()
		}
	}
	return common
}
