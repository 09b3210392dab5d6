package store

import (
	"slices"
	"strings"
)

const (
	// markerStateName holds the Evidence.Fingerprints of the disk on which the log is the original.
	markerStateName = "store/marker"
	// fingerprintStateName holds restoredFingerprint, or the Evidence.HeaderFingerprint that a release
	// without markers has recorded. It takes precedence, since such a release may have run last.
	fingerprintStateName = "store/fingerprint"
	// restoredFingerprint matches no disk.
	restoredFingerprint = "restored"
)

// Evidence is what a Disk knows about its files besides their contents.
type Evidence struct {
	// Fingerprints identify the marker. Two Loads of the same files share one, and a copy shares none.
	Fingerprints []string
	// MarkerOffset is a log offset that was synced on this disk, even if its contents were overwritten since.
	MarkerOffset int64

	// The other fields serve a log that has no record of a marker. A change of owner or mode looks like a copy to them.

	// HeaderFingerprint is equal in every Load of the same files, and differs for a copy of them.
	HeaderFingerprint string
	// IsBackdated reports that another program may have overwritten the header since the last commit.
	IsBackdated bool
	// IsWrittenOnce reports that the header file has not been written since its creation.
	IsWrittenOnce bool
}

// IsRestored reports whether the files were copied or restored since MarkOriginal, so that the Store
// may lack changes that it has synced. A commit can remove the evidence, so act on the result before the first.
func (s *Store) IsRestored() bool { return s.isRestored }

// MarkOriginal ends IsRestored, and lets Open detect later copies.
func (s *Store) MarkOriginal() {
	fingerprints := strings.Join(s.fingerprints, "\n")
	if s.isRestored || s.State(fingerprintStateName) != nil || string(s.State(markerStateName)) != fingerprints {
		s.SetState(markerStateName, []byte(fingerprints))
		s.SetState(fingerprintStateName, nil)
	}
	s.isRestored = false
}

// MarkRestored makes IsRestored true until MarkOriginal, also after a restart.
func (s *Store) MarkRestored() {
	s.isRestored = true
	s.SetState(fingerprintStateName, []byte(restoredFingerprint))
}

// detectRestore reports whether evidence contradicts the log, whose header ends at syncedOffset.
func (s *Store) detectRestore(evidence Evidence, syncedOffset int64) bool {
	if evidence.MarkerOffset > syncedOffset {
		return true
	}
	if recorded := s.State(fingerprintStateName); recorded != nil {
		return evidence.IsBackdated || string(recorded) != evidence.HeaderFingerprint
	}
	if recorded := s.State(markerStateName); recorded != nil {
		return !slices.ContainsFunc(strings.Split(string(recorded), "\n"), func(f string) bool { return slices.Contains(evidence.Fingerprints, f) })
	}
	return evidence.IsBackdated || evidence.IsWrittenOnce
}
