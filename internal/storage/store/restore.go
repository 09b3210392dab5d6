package store

import "strings"

const (
	// markerStateName and fingerprintStateName hold the Fingerprints of the disk on which the log is the original.
	markerStateName      = "store/marker"
	fingerprintStateName = "store/fingerprint"
	// restoredFingerprint matches no disk.
	restoredFingerprint = "restored"
	// handleFingerprintPrefix starts a Fingerprints.Marker that consists of file handles.
	handleFingerprintPrefix = "handles "
)

// Fingerprints are equal in every Load of the same files, and differ for a copy of them.
type Fingerprints struct {
	// Marker is empty if the file system has neither birth times nor file handles.
	Marker string
	// Files also changes with the owner or the mode.
	Files string
}

// Evidence is what a Disk knows about its files besides their contents.
type Evidence struct {
	Fingerprints Fingerprints
	// MarkerOffset is a log offset that was synced on this disk, even if its contents were overwritten since.
	MarkerOffset int64
	// IsBackdated reports that another program may have overwritten the header since the last commit.
	IsBackdated bool
	// IsWrittenOnce reports that the header file has not been written since its creation.
	IsWrittenOnce bool
}

// IsRestored reports whether the files were copied or restored since MarkOriginal, so that the Store
// may lack changes that it has synced. For a store that was never marked, the first commit can end that.
func (s *Store) IsRestored() bool { return s.isRestored }

// MarkOriginal ends IsRestored, and lets Open detect later copies.
func (s *Store) MarkOriginal() {
	if s.isRestored || s.fingerprints != (Fingerprints{string(s.State(markerStateName)), string(s.State(fingerprintStateName))}) {
		s.writeFingerprints(s.fingerprints)
	}
	s.isRestored = false
}

// MarkRestored makes IsRestored true until MarkOriginal, also after a restart.
func (s *Store) MarkRestored() {
	s.isRestored = true
	s.writeFingerprints(Fingerprints{Files: restoredFingerprint})
}

func (s *Store) writeFingerprints(fingerprints Fingerprints) {
	s.SetState(markerStateName, []byte(fingerprints.Marker))
	s.SetState(fingerprintStateName, []byte(fingerprints.Files))
}

// detectRestore reports whether evidence contradicts the log, whose header ends at syncedOffset. A crash can
// leave the marker one commit behind. One that is further behind, or new beside a store of format 1 or 2, proves
// nothing. A store of format 1 has no fingerprints either.
func (s *Store) detectRestore(evidence Evidence, syncedOffset int64) bool {
	marker, files := s.State(markerStateName), s.State(fingerprintStateName)
	isMarkerCurrent := evidence.MarkerOffset == syncedOffset || s.lastCommit == [2]int64{evidence.MarkerOffset, syncedOffset}
	// A new kernel may begin to report birth times.
	isSameKind := strings.HasPrefix(string(marker), handleFingerprintPrefix) == strings.HasPrefix(evidence.Fingerprints.Marker, handleFingerprintPrefix)
	switch {
	case evidence.MarkerOffset > syncedOffset, string(files) == restoredFingerprint:
		return true
	case isMarkerCurrent && isSameKind && marker != nil && evidence.Fingerprints.Marker != "":
		return string(marker) != evidence.Fingerprints.Marker
	case files != nil:
		return evidence.IsBackdated || string(files) != evidence.Fingerprints.Files
	default:
		return evidence.IsBackdated || evidence.IsWrittenOnce
	}
}
