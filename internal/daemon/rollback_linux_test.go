package daemon

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/store"
)

// rollbackFixture has a data directory "peer", its copy "backup", and a later commit of release 770dcd6 in "peer".
type rollbackFixture struct {
	t         *testing.T
	directory string
	// hasSentinel is false for the directory of a supervisor, which has only the evidence of the store and the lock file.
	hasSentinel bool
}

// runShell first waits for the clock of the file system to advance.
func (f rollbackFixture) runShell(command string) {
	shell := exec.CommandContext(f.t.Context(), "sh", "-ec", "sleep 0.02; "+command)
	shell.Dir = f.directory
	output, err := shell.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// commitValue opens "peer" like a daemon, and reports whether its store counts as restored.
func (f rollbackFixture) commitValue(value byte) (isRestored bool) {
	h, directory := newHost(nil), filepath.Join(f.directory, "peer")
	require.NoError(f.t, h.lockDirectory(directory))
	require.NoError(f.t, h.changeStore(directory, [32]byte{1}, func(s *store.Store) {
		if f.hasSentinel {
			newSentinel(directory, [32]byte{1}).create(s)
		}
		if isRestored = s.IsRestored(); !isRestored {
			s.MarkOriginal()
		}
		s.SetState("key", []byte{value})
	}))
	require.NoError(f.t, h.Close())
	return isRestored
}

func newRollbackFixture(t *testing.T, hasSentinel bool) rollbackFixture {
	f := rollbackFixture{t, t.TempDir(), hasSentinel}
	f.commitValue(1)
	if f.runShell("chmod -R g+r peer"); f.commitValue(1) {
		t.Skip("the file system records no birth time")
	}
	f.runShell("cp -a peer backup")
	f.commitValue(2)
	// That release creates its lock file, deletes old sequence files, and does not rename the marker.
	f.runShell("touch peer/lock; rm -f peer/sequences-*/*; mv peer/store/*.marker peer/store/$(basename backup/store/*.marker)")
	return f
}

func TestBackupFromBeforeARollbackIsDetectedIfItOverwritesTheFiles(t *testing.T) {
	for _, hasSentinel := range []bool{false, true} {
		f := newRollbackFixture(t, hasSentinel)
		f.runShell("cp -a backup/. peer")
		require.True(t, f.commitValue(3))
		require.True(t, f.commitValue(4), "the detection outlasts the lock file")
	}
}

// Each command does what rsync --inplace --delete does with the named options.
func TestBackupFromBeforeARollbackIsDetectedIfItDeletesTheLockFile(t *testing.T) {
	const copyChanged = " backup/store/*.log backup/store/*.header peer/store; cp -a backup/sequences-* peer"
	for name, command := range map[string]string{
		"-a -I":                 "cp -a backup/. peer",
		"-r":                    "cp -r backup/. peer",
		"-r -c":                 "cp" + copyChanged,
		"-a, and a later chown": "cp -p" + copyChanged + "; chown -R $(id -u):$(id -g) peer",
	} {
		t.Run(name, func(t *testing.T) {
			f := newRollbackFixture(t, true)
			f.runShell("rm peer/lock; " + command)
			require.True(t, f.commitValue(3))
			require.True(t, f.commitValue(4), "the detection outlasts the new birth time of the sentinel")
		})
	}
}

func TestDeletedSentinelKeepsTheOriginal(t *testing.T) {
	f := newRollbackFixture(t, true)
	require.False(t, f.commitValue(3))
	f.runShell("rm -r peer/sequences-*; chmod -R g-r peer")
	require.False(t, f.commitValue(4))
	require.False(t, f.commitValue(5))
}

func TestSecondUpgradeKeepsTheOriginalAndAllowsAChangeOfMode(t *testing.T) {
	for _, hasSentinel := range []bool{false, true} {
		f := newRollbackFixture(t, hasSentinel)
		require.False(t, f.commitValue(3))
		f.runShell("chmod -R g-r peer")
		require.False(t, f.commitValue(4))
	}
}
