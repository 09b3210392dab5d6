package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// A signed record may succeed below a higher version only if that is concurrent. The client knows that of a sequence that it
// has just issued, and of no other. The first record that uses the sequence owns it. If that went through another client,
// the members reveal it in the prepare.

const (
	// maxFreshSequenceAge limits the time from GetNextSequence to the Write, over which the two count as one put.
	maxFreshSequenceAge = time.Minute
	// maxIssuedSequences limits the results of GetNextSequence that a client remembers.
	maxIssuedSequences = 32 << 10
)

// sequenceID names a result of GetNextSequence. unitCount is rounded up, and differs between the results for one key.
type sequenceID struct {
	key       keyspace.Key
	unitCount uint64
}

func newSequenceID(key keyspace.Key, sequence uint64) sequenceID {
	return sequenceID{key, (sequence-1)/sequenceUnit + 1}
}

type issuedSequence struct {
	sequence uint64
	issuedAt clockReading
	// usedBy is the record that has used the sequence with WriteOptions.AllowsNewer, or zero.
	usedBy record.Version
}

// claimSequences reports whether all records have a fresh sequence, and may use it. A signer that coalesces puts rounds it up
// to a multiple of sequenceUnit, as Put does.
func (c *Client) claimSequences(records []*record.Record, allowsNewer bool) (areFresh bool, err error) {
	areFresh = allowsNewer
	for _, r := range records {
		id := newSequenceID(r.Key(), r.Sequence)
		issued, found := c.issuedSequences.Get(id)
		switch {
		case !found || r.Sequence != issued.sequence && r.Sequence%sequenceUnit != 0:
			areFresh = false
		case issued.usedBy != record.Version{} && issued.usedBy != r.Version():
			return false, fmt.Errorf("%w: another record of %q has used sequence %d", ErrSuperseded, r.Name, issued.sequence)
		case allowsNewer:
			issued.usedBy = r.Version()
			c.issuedSequences.Add(id, issued)
			areFresh = areFresh && c.readClocks().since(issued.issuedAt) <= maxFreshSequenceAge
		case issued.usedBy == record.Version{}:
			c.issuedSequences.Remove(id)
		}
	}
	return areFresh, nil
}
