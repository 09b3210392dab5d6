package lookup

import (
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

// CountVotes implements aggregation.Reader.
func (r *read) CountVotes() int { return r.call.CountVotes() }

// GetHeldRecord implements aggregation.Reader.
func (r *read) GetHeldRecord() (held *record.Record, era uint16) {
	return r.held.Complete.Record, r.era
}

// AddAttestation implements aggregation.Reader. If verified is below the client's minimum version,
// the members decide the read.
func (r *read) AddAttestation(verified *record.Record, votes *quorum.Tally) {
	if votes != nil {
		r.adoptEra(votes.Config().Era)
	}
	r.held.Add(verified)
	if !r.finishIfBlob() && votes != nil {
		r.decide(votes, r.call.Stop)
	}
}

// HandleHotKey implements aggregation.Reader.
func (r *read) HandleHotKey() {
	if next := r.client.latestReads[r.call.Key]; next != nil {
		next.startAfter(0)
	}
}

// HandleFallback implements aggregation.Reader.
func (r *read) HandleFallback() {
	if r.state == readAggregating {
		r.queryMembers()
	} else {
		r.call.Advance()
	}
}
