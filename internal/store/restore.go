package store

import "bytes"

// fingerprintStateName holds the Contents.Fingerprint of the disk on which the log is the original.
const fingerprintStateName = "store/fingerprint"

// restoredFingerprint matches no disk. It keeps a store restored after the evidence has gone.
var restoredFingerprint = []byte("restored")

// IsRestored reports whether the files were copied or restored since MarkOriginal, so that the
// Store may lack changes that it has synced. A store that was never marked is an original.
func (s *Store) IsRestored() bool { return s.isRestored }

// MarkOriginal declares that the Store lacks no synced change, and lets Open detect later copies.
func (s *Store) MarkOriginal() {
	s.isRestored = false
	if !bytes.Equal(s.State(fingerprintStateName), s.fingerprint) {
		s.SetState(fingerprintStateName, s.fingerprint)
	}
}

// MarkRestored makes IsRestored true until MarkOriginal, also after a restart.
func (s *Store) MarkRestored() {
	s.isRestored = true
	s.SetState(fingerprintStateName, restoredFingerprint)
}

func (s *Store) detectRestore(contents Contents) {
	s.fingerprint = contents.Fingerprint
	marked := s.State(fingerprintStateName)
	if marked != nil && (contents.IsBackdated || !bytes.Equal(marked, s.fingerprint)) {
		s.MarkRestored()
	}
}
