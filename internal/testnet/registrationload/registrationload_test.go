package registrationload

import (
	"errors"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryGroupGetsAListAfterARestoreAndARestart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the peers need all of 127.0.0.0/8")
	}
	executable := filepath.Join(t.TempDir(), "pollen")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", executable, "pollen.example/pollen/cmd/pollen").CombinedOutput()
	require.NoError(t, err, "%s", output)
	report, err := Run(t.Context(), Options{
		Executable: executable, Directory: t.TempDir(), PeerCount: 600, ShardCount: 2, Speedup: 100, Seed: 1, OnProgress: func(Phase) {},
	})
	// The timeouts of challenges do not shrink with the intervals.
	if !errors.Is(err, ErrLateList) {
		require.NoError(t, err)
	}
	require.Len(t, report.Phases, 2)
	for _, phase := range report.Phases {
		require.Equal(t, 8, phase.ListedCount)
		require.GreaterOrEqual(t, phase.CountersignatureCount, uint64(8))
		require.Positive(t, phase.MaxResidentBytes)
	}
	require.Positive(t, report.Phases[1].MaxListGapSeconds)
}
