package driver

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/testnet/report"
)

const (
	// A gap of minPause between two runs of detectPause is a pause of the whole machine.
	minPause           = 3 * time.Second
	pauseCheckInterval = 250 * time.Millisecond
)

// outageState records when this machine did not run, because of a fault from outside the program.
type outageState struct {
	// outages are on the backend's clock. The load that was due in them is not issued.
	outages   []outage
	checkedAt time.Duration
}

type outage struct{ from, to time.Duration }

// watchForPauses does nothing in a scenario that expects no pause, so a stall counts as latency there.
func (d *driver) watchForPauses() {
	if d.shard.IsPartial() && d.scenario.Expect.MaxPausedMachines > 0 {
		d.detectPause()
		d.checkedAt = d.backend.Now()
		d.backend.After(pauseCheckInterval, d.watchForPauses)
	}
}

func (d *driver) detectPause() {
	now := d.backend.Now()
	if gap := now - d.checkedAt; d.checkedAt > 0 && gap >= minPause {
		d.logProgress("this machine was paused for %v", gap.Round(time.Second))
		d.outages, d.checkedAt = append(d.outages, outage{d.checkedAt, now}), now
		d.measured.PausedSeconds = report.AddCounts(d.measured.PausedSeconds, map[int]int{d.shard.Index: int(gap.Seconds())})
	}
}

// hasOutageSince reports whether this machine was down at any time from start on.
func (d *driver) hasOutageSince(start time.Duration) bool {
	d.detectPause()
	return slices.ContainsFunc(d.outages, func(o outage) bool { return o.to > start })
}

// getRestartMarker returns the path of the file that exists from the end of the preload to the end of the run.
func (o *Options) getRestartMarker() string {
	return filepath.Join(o.Directory, fmt.Sprintf("running-%d", o.Shard.Start.Unix()))
}

func (o *Options) createRestartMarker() error {
	return fileio.Replace(o.getRestartMarker(), nil, fileio.PublicMode)
}

// detectRestart reports whether an earlier process of this run ended after the preload.
func (o *Options) detectRestart() (isRestarted bool, err error) {
	switch _, err := os.Stat(o.getRestartMarker()); {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err == nil && o.Shard.Index == 0:
		return false, errors.New("machine 0 cannot rejoin a run, because it held the state of the barriers")
	default:
		return true, err
	}
}

// rejoinRun starts the initial peers from their data directories, and continues the scenario once they run.
// An application cannot begin a lookup before its peer has opened its store.
func (d *driver) rejoinRun() {
	d.logProgress("rejoining the run after a restart")
	d.measured.RestartedMachines = []int{d.shard.Index}
	d.finishPreload(preloadPhases, nil, func(at time.Duration) {
		peers := d.processes[SupervisorID+1:]
		runWorkers(len(peers), len(peers), func(index int, next func()) {
			d.startProcess(peers[index])
			d.requireReply(peers[index], Request{Action: ActionStatus}, func(*Reply) { next() })
		}, func() {
			d.outages = append(d.outages, outage{at, d.backend.Now()})
			d.startWarmup(at)
		})
	})
}
