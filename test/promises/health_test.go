//go:build linux

package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

// maxDetectionDelay is the time within which the supervisor must show an unavailable range.
const maxDetectionDelay = time.Minute

func TestUnavailableRangeShowsInProduction(t *testing.T) {
	slowtest.Skip(t)
	skipUnlessProduction(t)
	r := prepareProductionRun(t)
	r.startDaemons()
	r.waitUntilHealed()
	r.waitForResponse(r.supervisor, "/metrics", `pollen_ranges\{health="ok"\} 2\n`)
	getRingStatus := func() string {
		return runProgram(t, r.pollenPath, "ring", "status", "--data-dir", r.supervisor.DataDirectory)
	}

	// Without a majority, the range cannot recover by itself.
	victims, killedAt := r.chooseVictims(productionGroupSize*5/8, productionFaultLimit/2), time.Now()
	r.killProcesses(victims...)
	r.waitForResponse(r.supervisor, "/metrics", `pollen_ranges\{health="unavailable"\} [12]\n`)
	r.waitForResponse(r.supervisor, "/v1/status", `"prefix": ?"0\*"[^{]*"health": ?"unavailable"`)
	require.Regexp(t, `Range 0\* is unavailable. \d+ of \d+ members answer, and a quorum is \d+.\n +Restart the missing peers`, getRingStatus())
	t.Logf("shown after %s", time.Since(killedAt))
	require.Less(t, time.Since(killedAt), maxDetectionDelay)

	r.restartProcesses(victims...)
	r.waitForResponse(r.supervisor, "/metrics", `pollen_ranges\{health="ok"\} 2\n`)
	require.Regexp(t, `Range 0\* recovered \d+ s ago, after an outage of \d+ s`, getRingStatus())
}
