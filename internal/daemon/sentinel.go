package daemon

import (
	"bytes"
	"strconv"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/store"
)

// sentinelStateName holds the birth time of the sentinel.
const sentinelStateName = "daemon/sentinel"

// sentinel is the sequence file of the zero key and sequence. A peer of release 770dcd6 deletes it at its start. So a
// restore from before that rollback must create it again, with another birth time, even if it overwrites the store in place.
type sentinel struct{ files *sequenceLog }

func newSentinel(dataDirectory string, networkID [32]byte) sentinel {
	return sentinel{&sequenceLog{directory: buildSequenceDirectory(dataDirectory, networkID)}}
}

// readBirthTime returns nil if the file or its birth time is missing.
func (f sentinel) readBirthTime() []byte {
	createdAt, err := store.ReadBirthTime(f.files.formatPath(lookup.SentSequence{}))
	if err != nil || createdAt.IsZero() {
		return nil
	}
	return strconv.AppendInt(nil, createdAt.UnixNano(), 10)
}

// check marks s as restored if the file is a copy, and records the present one in the same commit.
func (f sentinel) check(s *store.Store) {
	saved, present := s.State(sentinelStateName), f.readBirthTime()
	if bytes.Equal(saved, present) {
		return
	}
	if saved != nil && present != nil && !s.IsRestored() {
		s.MarkRestored()
	}
	s.SetState(sentinelStateName, present)
}

// create replaces a missing file once the result of check is durable, so that a crash cannot make it look like a copy.
func (f sentinel) create(s *store.Store) {
	if s.State(sentinelStateName) != nil {
		return
	}
	s.Sync(func() {
		// After a failure, only the evidence of the store counts until the next start.
		if f.files.createFiles([]lookup.SentSequence{{}}) == nil {
			f.check(s)
			s.Sync(func() {})
		}
	})
}
