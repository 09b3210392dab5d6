package store

import "pollen.example/pollen/internal/format/record"

// A blob has no older version that could return, so a store forgets an expired one whole. Its version shows its expiry,
// which lets comparisons and checkpoints leave it out without fetching it. See spec/blob.pml.

// blobHorizon holds the Unix times up to which blobs are obsolete, and up to which the Store has dropped them.
type blobHorizon struct{ obsoleteUntil, droppedUntil uint64 }

// IsObsolete reports whether version is that of a blob that the Store neither needs nor accepts.
func (s *Store) IsObsolete(version record.Version) bool {
	expiresAt := version.GetBlobExpiry()
	return expiresAt != 0 && expiresAt <= s.obsoleteUntil
}

// ForgetBlobs makes the blobs that expire at or before obsoleteUntil obsolete, and drops those up to dropUntil. That must be
// so much earlier that no other member still needs them. As with Discard, they can return at a restart.
func (s *Store) ForgetBlobs(obsoleteUntil, dropUntil uint64) {
	s.obsoleteUntil = obsoleteUntil
	if dropUntil == s.droppedUntil {
		return
	}
	s.droppedUntil = dropUntil
	snapshot := s.Snapshot()
	snapshot.root.walk(func(entry *Entry) bool {
		expiresAt := entry.Version.GetBlobExpiry()
		if expiresAt != 0 && expiresAt <= dropUntil {
			s.Discard(entry.Key)
		}
		return true
	})
}
