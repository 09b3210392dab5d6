//go:build mutation

package faultinjection_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	moduleRoot = "../../.."
	// maxSeedCount is the number of seeds within which the campaign must find each bug.
	maxSeedCount = "3000"

	lostWrite = "saved write lost|stale read"
)

// mutation changes one product file, for one build only.
type mutation struct {
	name, path string
	// replacements holds pairs of an original text and its replacement.
	replacements []string
	// expectedViolation is a regular expression.
	expectedViolation string
}

var mutations = []mutation{
	{
		"skipped_freeze", "internal/group/manager.go",
		[]string{"Writable: best.isOpen()", "Writable: best.isActive()"}, lostWrite,
	},
	{
		"acknowledgement_before_fsync", "internal/replica/write.go",
		[]string{"v.store.Sync(func() { v.sendVote(request, write, vote, nil) })", "v.store.Sync(func() {}); v.sendVote(request, write, vote, nil)"},
		lostWrite,
	},
	{
		"majority_as_quorum", "internal/ring/config.go",
		[]string{"return 2*c.Size()/3 + 1", "return c.Size()/2 + 1"}, lostWrite + "|two successors",
	},
	{
		"lock_ignored", "internal/group/agreement.go",
		[]string{
			"m.lock == nil && m.proposal != nil", "m.proposal != nil", "if m.lock != nil {\n\t\tm.proposed =", "if false {\n\t\tm.proposed =",
			"m.getLockRound()+1 == m.round", "false",
		},
		"two successors",
	},
	{
		"no_catch_up_after_restart", "internal/group/state.go",
		[]string{"m.activation, m.ready, m.retired = saved", "m.caughtUp = saved.ready; m.activation, m.ready, m.retired = saved"}, lostWrite,
	},
	{
		"reads_after_retirement", "internal/group/membership.go",
		[]string{"return m.caughtUp && !m.retired &&", "return m.caughtUp &&"}, lostWrite,
	},
}

// writeOverlay returns the path of a `go build -overlay` file that applies bug.
func writeOverlay(t *testing.T, bug mutation) string {
	t.Helper()
	sourcePath, err := filepath.Abs(filepath.Join(moduleRoot, bug.path))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	for pair := range slices.Chunk(bug.replacements, 2) {
		require.Equal(t, 1, strings.Count(string(source), pair[0]), "%s must contain %q once", bug.path, pair[0])
	}

	patchedPath, overlayPath := filepath.Join(t.TempDir(), "patched.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(patchedPath, []byte(strings.NewReplacer(bug.replacements...).Replace(string(source))), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func TestCampaignFindsMutations(t *testing.T) {
	for _, bug := range mutations {
		t.Run(bug.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "go", "run", "-overlay", writeOverlay(t, bug),
				"./cmd/pollen-testnet", "campaign", "--fail-fast", "--seeds", maxSeedCount)
			command.Dir = moduleRoot
			output, err := command.CombinedOutput()
			require.Error(t, err, "%s", output)
			finding := regexp.MustCompile(`violation at .*(` + bug.expectedViolation + `).*\n.*--seed \d+`).Find(output)
			require.NotNil(t, finding, "%s", output)
			t.Logf("%s", finding)
		})
	}
}
