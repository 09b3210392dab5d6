package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

// olderLayout describes a directory that a released program has written.
type olderLayout struct {
	version                   byte
	hasFingerprint, hasMarker bool
}

var olderLayouts = map[string]olderLayout{
	"format 1":               {1, false, false},
	"format 2":               {2, true, false},
	"format 2 with a marker": {2, true, true},
}

// write leaves an original store in directory/store, and a copy in directory/backup.
func (l olderLayout) write(t *testing.T, directory string) *fileFixture {
	f := openFileFixture(t, filepath.Join(directory, "store"))
	if f.fingerprints.Marker == "" {
		t.Skip("the file system records no birth time")
	}
	f.SetState("key", []byte{1})
	putRecords(t, f.Store, 10, 1, 100)
	if l.hasMarker {
		f.MarkOriginal()
	} else if l.hasFingerprint {
		f.writeFingerprints(Fingerprints{Files: f.fingerprints.Files})
	}
	time.Sleep(2 * maxCopyDuration)
	f.waitUntilIdle()
	require.NoError(t, f.files.writeHeader(header{synced: f.pendingOffset}.encodeVersion(l.version)))
	require.NoError(t, f.files.Close())
	if !l.hasMarker {
		runShell(t, directory, "rm store/*.marker")
	}
	runShell(t, directory, "cp -a store backup")
	return f
}

func readFormatVersion(t *testing.T, f *fileFixture) byte {
	data, err := os.ReadFile(f.files.header.Name())
	require.NoError(t, err)
	_, version, err := decodeHeader(data)
	require.NoError(t, err)
	return version
}

// interruptedDisk performs the first stepCount steps of a commit, and never completes it.
type interruptedDisk struct {
	*FileDisk
	t         *testing.T
	stepCount int
}

const commitStepCount = 4

func (d interruptedDisk) Commit(commit Commit, _ func(error)) {
	steps := [commitStepCount]func() error{
		func() error { return d.log.write(commit.Data[:len(commit.Data)/2], commit.Offset) },
		func() error { return d.log.write(commit.Data, commit.Offset) },
		func() error { return d.writeHeader(commit.Header) },
		func() error { return d.marker.setOffset(commit.Offset + int64(len(commit.Data))) },
	}
	for _, step := range steps[:d.stepCount] {
		require.NoError(d.t, step())
	}
}

func interruptMigration(t *testing.T, directory string, stepCount int) {
	files, err := OpenFileDisk(directory, func(func()) {})
	require.NoError(t, err)
	s, err := Open(interruptedDisk{files, t, stepCount})
	require.NoError(t, err)
	s.startCommit()
	require.NoError(t, files.Close())
}

func TestMigrationTellsOriginalsFromCopiesAfterACrashAtEachStep(t *testing.T) {
	slowtest.Skip(t)
	for name, layout := range olderLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for stepCount := range commitStepCount + 1 {
				directory := t.TempDir()
				layout.write(t, directory)
				runShell(t, directory, "cp -r store copy")
				for storeName, isCopy := range map[string]bool{"store": false, "copy": true} {
					interruptMigration(t, filepath.Join(directory, storeName), stepCount)
					f := openFileFixture(t, filepath.Join(directory, storeName))
					f.waitUntilIdle()
					require.EqualValues(t, formatVersion, readFormatVersion(t, f))
					f = f.reopen(t)
					require.Equal(t, isCopy, f.IsRestored(), "%s after %d steps", storeName, stepCount)
					recordCount, _ := f.Usage(wholeRing)
					require.EqualValues(t, 10, recordCount)
					require.Equal(t, []byte{1}, f.State("key"))
				}
			}
		})
	}
}

func TestBackupFromBeforeTheMigrationIsDetected(t *testing.T) {
	slowtest.Skip(t)
	for name, layout := range olderLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			migrated := map[string]*fileFixture{}
			for _, command := range restoreCommands {
				f := layout.write(t, t.TempDir()).reopen(t)
				require.False(t, f.IsRestored(), "the migrated directory is the original")
				f.waitUntilIdle()
				require.NoError(t, f.files.Close())
				migrated[command] = f
			}
			// A backup is older than this when it is restored.
			time.Sleep(maxTimestampSkew + maxCopyDuration)
			for command, f := range migrated {
				runShell(t, filepath.Dir(f.files.log.directory), command)
				require.True(t, f.reopen(t).IsRestored(), command)
			}
		})
	}
}

func TestChangeOfOwnerBeforeTheMigrationKeepsAnOriginalWithAMarker(t *testing.T) {
	directory := t.TempDir()
	f := olderLayouts["format 2 with a marker"].write(t, directory)
	runShell(t, directory, "chown -R $(id -u):$(id -g) store")
	require.False(t, f.reopen(t).IsRestored())
}

// Without a marker, the change time is the only evidence, and the store errs on the safe side.
func TestChangeOfOwnerCountsAsACopyWithoutAMarker(t *testing.T) {
	directory := t.TempDir()
	f := olderLayouts["format 2"].write(t, directory)
	runShell(t, directory, "chown -R $(id -u):$(id -g) store")
	require.True(t, f.reopen(t).IsRestored())
}
