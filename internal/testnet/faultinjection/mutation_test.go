//go:build mutation

package faultinjection_test

import (
	"os/exec"
	"path"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxSeedCount is the number of seeds within which the campaign must find each bug.
const maxSeedCount = "3000"

// runMutated runs a subcommand of go with bug applied, requires that it fails, and returns its output.
func runMutated(t *testing.T, bug mutation, subcommand string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", append([]string{subcommand, "-overlay", writeOverlay(t, bug)}, arguments...)...)
	command.Dir = moduleRoot
	output, err := command.CombinedOutput()
	require.Error(t, err, "%s", output)
	return string(output)
}

func TestCampaignFindsMutations(t *testing.T) {
	for _, bug := range campaignMutations {
		t.Run(bug.name, func(t *testing.T) {
			output := runMutated(t, bug, "run", "./cmd/pollen-testnet", "campaign", "--fail-fast", "--seeds", maxSeedCount)
			finding := regexp.MustCompile(`violation at .*(` + bug.expectedFailure + `).*\n.*--seed \d+`).FindString(output)
			require.NotEmpty(t, finding, output)
			t.Log(finding)
		})
	}
}

func TestScriptsFindMutations(t *testing.T) {
	for _, bug := range scriptedMutations {
		t.Run(bug.name, func(t *testing.T) {
			output := runMutated(t, bug.mutation, "test", "-run", bug.testName, "./"+path.Dir(bug.path))
			require.Regexp(t, `(?s)--- FAIL: `+bug.testName+`.*`+bug.expectedFailure, output)
		})
	}
}
