package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
)

// commitWithoutMarker commits like release 770dcd6. It closes f.
func commitWithoutMarker(t *testing.T, f *fileFixture, commitCount byte) {
	markerPath := f.files.marker.getPath()
	for value := range commitCount {
		f.SetState("key", []byte{10 + value})
		f.waitUntilIdle()
	}
	require.NoError(t, os.Rename(f.files.marker.getPath(), markerPath))
	require.NoError(t, f.files.Close())
}

// restoreAfterRollback takes a backup, runs a release without markers, and restores the backup with command.
func restoreAfterRollback(t *testing.T, command string) *fileFixture {
	directory := t.TempDir()
	f := writeOriginal(t, directory)
	if f.fingerprints.Marker == "" {
		t.Skip("the file system records no birth time")
	}
	runShell(t, directory, "rm -r backup; cp -a store backup")
	commitWithoutMarker(t, f.reopen(t), 1)
	runShell(t, directory, command)
	f = f.reopen(t)
	require.Equal(t, []byte{2}, f.State("key"))
	return f
}

func TestBackupFromBeforeARollbackIsDetected(t *testing.T) {
	for name, command := range map[string]string{
		"changed files replaced, like rsync":            `for file in backup/*.log backup/*.header; do cp -p $file new; mv new store/${file#*/}; done`,
		"overwritten after the marker has been deleted": "rm store/*.marker; cp -a backup/. store",
	} {
		t.Run(name, func(t *testing.T) { require.True(t, restoreAfterRollback(t, command).IsRestored()) })
	}
}

func TestBackupFromBeforeARollbackIsDetectedIfItOverwritesChangedFiles(t *testing.T) {
	t.Parallel()
	// A backup is older than maxTimestampSkew when it is restored. The copy equals that of rsync --inplace --delete.
	require.True(t, restoreAfterRollback(t, "sleep 2.1; cp -p backup/*.log backup/*.header store").IsRestored())
}

// The restore has deleted the lock file of the earlier release, which FileDisk.MayHaveOutdatedMarker stands for. A peer
// has further evidence, in package daemon. A supervisor has none.
func TestBackupFromBeforeARollbackIsDetectedAfterAChangeOfOwner(t *testing.T) {
	f := restoreAfterRollback(t, "cp -p backup/*.log backup/*.header store; chown -R $(id -u):$(id -g) store")
	knownbug.ExpectFailure(t, "the backup counts as the original", func(t require.TestingT) {
		require.True(t, f.IsRestored(), "the backup counts as the original")
	})
}

// TestKnownBugChangeOfOwnerCountsAsACopyWithoutACurrentMarker has the cases in which the change time is the only evidence.
func TestKnownBugChangeOfOwnerCountsAsACopyWithoutACurrentMarker(t *testing.T) {
	const changeOwner = "chown -R $(id -u):$(id -g) store"
	for name, isRestored := range map[string]func(t *testing.T, directory string) bool{
		"after a rollback to 770dcd6": func(t *testing.T, directory string) bool {
			f := writeOriginal(t, directory)
			commitWithoutMarker(t, f.reopen(t), 2)
			runShell(t, directory, changeOwner)
			return f.reopen(t).IsRestored()
		},
		"before the first start after 770dcd6": func(t *testing.T, directory string) bool {
			f := writeWithoutMarker(t, directory, true)
			runShell(t, directory, changeOwner)
			return f.reopen(t).IsRestored()
		},
		"without birth times": func(t *testing.T, directory string) bool {
			f := writeOriginal(t, directory)
			runShell(t, directory, changeOwner)
			f = f.reopen(t)
			evidence, err := f.files.readEvidence()
			require.NoError(t, err)
			evidence.Fingerprints.Marker = ""
			return f.detectRestore(evidence, f.pendingOffset)
		},
	} {
		t.Run(name, func(t *testing.T) {
			result := isRestored(t, t.TempDir())
			knownbug.ExpectFailure(t, "the original counts as a copy", func(t require.TestingT) {
				require.False(t, result, "the original counts as a copy")
			})
		})
	}
}
