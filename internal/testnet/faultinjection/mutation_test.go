//go:build mutation

package faultinjection_test

import (
	"bufio"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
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
			executable := filepath.Join(t.TempDir(), "mutant")
			build := exec.CommandContext(t.Context(), "go", "build", "-overlay", writeOverlay(t, bug), "-o", executable, "./cmd/pollen-testnet")
			build.Dir = moduleRoot
			output, err := build.CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Log(findViolation(t, executable, bug.expectedFailure))
		})
	}
}

// findViolation runs the campaign until it reports the expected violation. A planted bug may cause others first.
func findViolation(t *testing.T, executable, expected string) string {
	t.Helper()
	campaign := exec.CommandContext(t.Context(), executable, "campaign", "--seeds", maxSeedCount)
	output, err := campaign.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, campaign.Start())
	t.Cleanup(func() { _ = campaign.Wait() }) // The end of the test's context kills it.
	pattern := regexp.MustCompile(`violation at .*(` + expected + `)`)
	var lines []string
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		if pattern.MatchString(scanner.Text()) {
			return scanner.Text()
		}
		lines = append(lines, scanner.Text())
	}
	require.FailNow(t, "no seed has the expected violation", "%s", strings.Join(lines, "\n"))
	return ""
}

func TestScriptsFindMutations(t *testing.T) {
	for _, bug := range scriptedMutations {
		t.Run(bug.name, func(t *testing.T) {
			output := runMutated(t, bug.mutation, "test", "-run", bug.testName, "./"+path.Dir(bug.path))
			require.Regexp(t, `(?s)--- FAIL: `+bug.testName+`.*`+bug.expectedFailure, output)
		})
	}
}
