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
		if isRestored = s.IsRestored(); !isRestored {
			s.MarkOriginal()
		}
		s.SetState("key", []byte{value})
	}))
	require.NoError(f.t, h.Close())
	return isRestored
}

func newRollbackFixture(t *testing.T) rollbackFixture {
	f := rollbackFixture{t, t.TempDir()}
	f.commitValue(1)
	if f.runShell("chmod -R g+r peer"); f.commitValue(1) {
		t.Skip("the file system records no birth time")
	}
	f.runShell("cp -a peer backup")
	f.commitValue(2)
	// That release creates its lock file, and does not rename the marker.
	f.runShell("touch peer/lock; mv peer/store/*.marker peer/store/$(basename backup/store/*.marker)")
	return f
}

func TestBackupFromBeforeARollbackIsDetectedIfItOverwritesTheFiles(t *testing.T) {
	f := newRollbackFixture(t)
	f.runShell("cp -a backup/. peer")
	require.True(t, f.commitValue(3))
	require.True(t, f.commitValue(4), "the detection outlasts the lock file")
}

func TestSecondUpgradeKeepsTheOriginalAndAllowsAChangeOfMode(t *testing.T) {
	f := newRollbackFixture(t)
	require.False(t, f.commitValue(3))
	f.runShell("chmod -R g-r peer")
	require.False(t, f.commitValue(4))
}
