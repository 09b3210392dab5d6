package store

import "pollen.example/pollen/internal/format/keyspace"

// Discard forgets the record of key, which the caller knows was never saved or is obsolete. It logs nothing, so the
// record can return at a restart until a compaction has removed it.
func (s *Store) Discard(key keyspace.Key) {
	if s.index.find(key) != nil {
		s.index.remove(&key, 0)
		s.scheduleErasure(MaxErasureDelay)
	}
}
