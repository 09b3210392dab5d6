package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// waitForNextTimestamp returns once the clock of the file system has advanced.
func waitForNextTimestamp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	readClock := func() time.Time {
		require.NoError(t, os.WriteFile(path, []byte{1}, fileio.PrivateMode))
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.ModTime()
	}
	start := readClock()
	require.Eventually(t, func() bool { return readClock().After(start) }, time.Minute, time.Millisecond)
}

// runShell runs command in directory.
func runShell(t *testing.T, directory, command string) {
	if runtime.GOOS != "linux" {
		t.Skip("the test uses GNU tools")
	}
	waitForNextTimestamp(t)
	shell := exec.CommandContext(t.Context(), "sh", "-ec", command)
	shell.Dir = directory
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// restoreCommands replace the directory store with the contents of the directory backup.
var restoreCommands = map[string]string{
	"copied":                           "rm -r store; cp -a backup store",
	"copied without times":             "rm -r store; cp -r backup store",
	"backup renamed":                   "rm -r store; mv backup store",
	"unpacked over the files":          "tar -C backup -cf - . | tar -C store -xf -",
	"overwritten":                      "cp -a backup/. store",
	"overwritten, then mode changed":   "cp -r backup/. store; chmod -R g+r store",
	"only changed files overwritten":   "cp backup/*.log backup/*.header store",
	"synchronized like rsync --delete": "rm store/*.marker; cp -p backup/store-* backup/store.header store",
	"overwritten, other files deleted": "rm store/*.marker; cp -a backup/. store",
}

// writeOriginal returns a closed store in directory/store, which has a backup that lacks its last commit.
func writeOriginal(t *testing.T, directory string) *fileFixture {
	f := openFileFixture(t, filepath.Join(directory, "store"))
	f.SetState("key", []byte{1})
	f.MarkOriginal()
	f.waitUntilIdle()
	runShell(t, directory, "cp -a store backup")
	f.SetState("key", []byte{2})
	f.waitUntilIdle()
	require.NoError(t, f.files.Close())
	return f
}

func TestRestoredFilesAreDetectedUntilMarkedOriginal(t *testing.T) {
	for name, command := range restoreCommands {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			f := writeOriginal(t, directory)
			runShell(t, directory, command)
			for range 2 {
				f = f.reopen(t)
				require.True(t, f.IsRestored())
				require.Equal(t, []byte{1}, f.State("key"))
				f.SetState("other", []byte{1})
				f.waitUntilIdle()
			}
			f.MarkOriginal()
			f.waitUntilIdle()
			require.False(t, f.reopen(t).IsRestored())
		})
	}
}

// A power loss undoes each rename of the marker that no sync of the directory has followed.
func TestRestoreInPlaceIsDetectedAfterAPowerLoss(t *testing.T) {
	for name, command := range map[string]string{
		"all files overwritten":                      "cp -a backup/. store",
		"changed files overwritten with their times": "touch -d '1 minute ago' backup/*; cp -p backup/*.log backup/*.header store",
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			f := openFileFixture(t, filepath.Join(directory, "store"))
			if f.fingerprints.Marker == "" {
				t.Skip("the file system records no birth time")
			}
			f.SetState("key", []byte{1})
			f.MarkOriginal()
			f.waitUntilIdle()
			durableOffset := f.pendingOffset
			f.files.marker.syncDirectory = func(directory string) error {
				durableOffset = f.files.marker.getOffset()
				return fileio.SyncDirectory(directory)
			}
			runShell(t, directory, "cp -a store backup")
			f.SetState("key", []byte{2})
			f.waitUntilIdle()
			require.NoError(t, f.files.marker.setOffset(durableOffset))
			require.NoError(t, f.files.Close())
			runShell(t, directory, command)
			f = f.reopen(t)
			require.Equal(t, []byte{1}, f.State("key"))
			require.True(t, f.IsRestored())
		})
	}
}

func TestChangesOfMetadataKeepTheOriginal(t *testing.T) {
	for name, command := range map[string]string{
		"chown":        "chown -R $(id -u):$(id -g) store",
		"chmod":        "chmod -R g+r store",
		"touch":        "touch -d yesterday store/*",
		"hard links":   "cp -al store linked",
		"rename":       "mv store renamed; mv renamed store",
		"lock deleted": "rm store/store.lock",
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			f := writeOriginal(t, directory)
			if f.fingerprints.Marker == "" {
				t.Skip("the file system records no birth time")
			}
			runShell(t, directory, command)
			f = f.reopen(t)
			require.False(t, f.IsRestored())
			require.Equal(t, []byte{2}, f.State("key"))
		})
	}
}

func TestBackupUnpackedOverALongerLogOpensWhole(t *testing.T) {
	for version := byte(oldestFormatVersion); version <= formatVersion; version++ {
		directory := t.TempDir()
		f := openFileFixture(t, filepath.Join(directory, "store"))
		f.SetState("key", []byte{1})
		putRecords(t, f.Store, 10, 1, 4000)
		f.waitUntilIdle()
		expected := hashContents(t, f.Store)
		require.NoError(t, f.files.writeHeader(header{synced: f.pendingOffset}.encodeVersion(version)))
		runShell(t, directory, "cp -a store backup")
		for sequence := range uint64(3) {
			putRecords(t, f.Store, 300, sequence+2, 4000)
			f.waitUntilIdle()
		}
		require.NoError(t, f.files.Close())
		runShell(t, directory, restoreCommands["unpacked over the files"])
		f = f.reopen(t)
		require.True(t, f.IsRestored(), "format %d", version)
		f.SetState(fingerprintStateName, nil)
		require.Equal(t, expected, hashContents(t, f.Store))
	}
}

func TestReusedInodeNumberOfTheMarkerHidesNoRestore(t *testing.T) {
	f := writeOriginal(t, t.TempDir()).reopen(t)
	evidence := Evidence{Fingerprints: Fingerprints{"another birth time", f.fingerprints.Files}, MarkerOffset: f.pendingOffset}
	require.Equal(t, f.fingerprints.Marker != "", f.detectRestore(evidence, f.pendingOffset))
}

func TestChangeOfOwnerAfterAKillBeforeTheRenameKeepsTheOriginal(t *testing.T) {
	directory := t.TempDir()
	f := writeOriginal(t, directory).reopen(t)
	if f.fingerprints.Marker == "" {
		t.Skip("the file system records no birth time")
	}
	previousEnd := f.pendingOffset
	f.SetState("key", []byte{3})
	f.waitUntilIdle()
	require.NoError(t, f.files.marker.setOffset(previousEnd))
	runShell(t, directory, "chown -R $(id -u):$(id -g) store")
	require.False(t, f.reopen(t).IsRestored())
}

func TestKnownBugChangeOfOwnerCountsAsACopyWithoutBirthTimes(t *testing.T) {
	directory := t.TempDir()
	f := writeOriginal(t, directory)
	runShell(t, directory, "chown -R $(id -u):$(id -g) store")
	f = f.reopen(t)
	evidence, err := f.files.readEvidence()
	require.NoError(t, err)
	evidence.Fingerprints.Marker = ""
	knownbug.ExpectFailure(t, "the original counts as a copy", func(t require.TestingT) {
		require.False(t, f.detectRestore(evidence, f.pendingOffset), "the original counts as a copy")
	}, func() {
		// Without the change of owner, the same store counts as the original.
		unchanged := writeOriginal(t, t.TempDir()).reopen(t)
		evidence, err := unchanged.files.readEvidence()
		require.NoError(t, err)
		evidence.Fingerprints.Marker = ""
		require.False(t, unchanged.detectRestore(evidence, unchanged.pendingOffset))
	})
}

func TestRefusedRenameOfTheMarkerFailsNoCommit(t *testing.T) {
	for name, expected := range map[string]struct{ isRestored, isRefusalOver bool }{
		"restart during the refusal": {}, "restart after it": {isRefusalOver: true}, "restore during it": {isRestored: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			f := openFileFixture(t, filepath.Join(directory, "store"))
			f.MarkOriginal()
			f.waitUntilIdle()
			runShell(t, directory, "cp -a store backup")
			f.files.marker.rename = func(string, string) error { return os.ErrPermission }
			for index := range byte(4) {
				if index == 3 && expected.isRefusalOver {
					f.files.marker.rename = os.Rename
				}
				f.SetState("key", []byte{index})
				f.waitUntilIdle()
				require.NoError(t, f.Err())
			}
			markers, err := listFileNumbers(filepath.Join(directory, "store"), markerNameFormat)
			require.NoError(t, err)
			require.Len(t, markers, map[bool]int{true: 1, false: 2}[expected.isRefusalOver])
			require.NoError(t, f.files.Close())
			if expected.isRestored {
				runShell(t, directory, "cp backup/*.log backup/*.header store")
			}
			require.Equal(t, expected.isRestored, f.reopen(t).IsRestored())
		})
	}
}
