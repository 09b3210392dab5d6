//go:build unix

package promises

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"
)

// resetSteps are the progress messages of "pollen ring reset", in their order.
var resetSteps = []string{"signing the reset", "sealing the old members", "sample a group", "loading the records", "opening the new group"}

// resetRange resets a serving range without any flag, so it must lose nothing. The command is first killed at each
// of resetSteps. The groups take turns.
func (r *run) resetRange() {
	outage, prefix := interval{Start: r.getTime()}, fmt.Sprintf("%d*", r.faultCount%groupCount)
	defer func() {
		outage.End = r.getTime()
		r.history.Outages = append(r.history.Outages, outage)
	}()
	killCount := 0
	for _, step := range resetSteps {
		// The signal can arrive after later steps, which the next run then skips.
		if output, err := r.runResetCommand(prefix, step); err != nil {
			require.Contains(r.t, output, step)
			killCount++
		}
	}
	require.Positive(r.t, killCount)
	output, err := r.runResetCommand(prefix, "")
	require.NoError(r.t, err, output)
	require.Contains(r.t, output, `"complete"`)
	r.waitUntilProgress()
}

// runResetCommand kills the command once it prints lastStep, unless that is empty.
func (r *run) runResetCommand(prefix, lastStep string) (output string, err error) {
	ctx, kill := context.WithTimeout(r.t.Context(), healTimeout)
	defer kill()
	command := exec.CommandContext(ctx, r.pollenPath, "ring", "reset", prefix, "--json", "--network", r.filePath,
		"--data-dir", r.supervisor.DataDirectory)
	pipe, err := command.StderrPipe()
	require.NoError(r.t, err)
	var results, progress strings.Builder
	command.Stdout = &results
	require.NoError(r.t, command.Start())
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		progress.WriteString(lines.Text() + "\n")
		if lastStep != "" && strings.Contains(lines.Text(), lastStep) {
			kill()
		}
	}
	err = command.Wait()
	return progress.String() + results.String(), err
}
