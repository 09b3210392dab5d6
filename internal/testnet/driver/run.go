package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/resultmerge"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/shard"
)

// The output files of a run.
const (
	HistoryFile = history.FileName
	ReportFile  = report.FileName
)

// Options configure Run.
type Options struct {
	// Directory receives HistoryFile and ReportFile. Run creates it.
	Directory string
	// Progress, if not nil, receives a line for each phase, each event and each half minute.
	Progress io.Writer
	// Shard is this machine's part of the network. ClockError bounds the difference of two machines' clocks.
	Shard      shard.Shard
	ClockError time.Duration
	// MachineTimeout is how long the machines wait for one that is late.
	MachineTimeout time.Duration
	// SeedsStores puts the initial records directly into the stores, instead of writing them through the network.
	SeedsStores bool
}

// Run runs a scenario and checks its history. An error means that the run did not complete; a
// failed expectation is in the report. Of several machines, only machine 0 returns a report.
func Run(ctx context.Context, s *scenario.Scenario, backend Backend, options Options) (*report.Report, error) {
	if err := ValidateAttack(&s.Attack); err != nil {
		return nil, err
	}
	if options.Shard.IsPartial() {
		return runShard(ctx, s, backend, options)
	}
	d := newDriver(s, backend, options)
	if err := d.run(ctx, options.Directory); err != nil {
		return nil, err
	}
	result, err := check.File(filepath.Join(options.Directory, HistoryFile))
	if err != nil {
		return nil, err
	}
	r := report.Build(s, &d.measured, result)
	return r, r.Save(filepath.Join(options.Directory, ReportFile))
}

// driver is the state of one run. It implements Listener.
type driver struct {
	scenario *scenario.Scenario
	backend  Backend
	setup    *Setup
	topology *link.Topology
	random   *rand.Rand
	history  *history.Writer
	progress io.Writer
	measured report.Measurements
	shard    shard.Shard
	// waitForPhase blocks, so it runs on a goroutine of its own.
	waitForPhase func(resultmerge.Phase) (resultmerge.Opening, error)
	isRestarted  bool

	// nextProgressAt and loggedCount are the time and the first operation of the next progress line.
	nextProgressAt time.Duration
	loggedCount    int

	phase string
	// origin is the backend time at which the measurement starts. It is set with the warm-up.
	origin     time.Duration
	isFinished bool
	// genesisSlotCount is the most slots that this machine has seen at genesis, first at lastAssignedAt.
	genesisSlotCount int
	lastAssignedAt   time.Duration
	err              error

	population
	colluderState
	keyTable
	ringState
	loadState
	faultState
	outageState
}

func newDriver(s *scenario.Scenario, backend Backend, options Options) *driver {
	d := &driver{
		scenario: s, backend: backend, progress: options.Progress, shard: options.Shard, phase: history.PhasePreload,
		random: rand.New(rand.NewChaCha8(deriveSeed("driver", s.Seed, uint64(options.Shard.Index)))), //nolint:gosec // It is not negative.
		setup:  &Setup{Scenario: s, Shard: options.Shard},
	}
	d.measured.Counters = report.Counters{Backend: backend.Name(), Messages: map[string]report.Traffic{}, AttackActions: map[string]uint64{}}
	d.measured.Setup.IsSeeded = options.SeedsStores
	d.operations, d.loadFactor = map[uint64]*operation{}, 1
	d.topology = d.setup.NewTopology()
	d.createPopulation()
	d.createKeys()
	d.setup.Network = d.buildNetwork()
	d.measureDistributions()
	d.noteUnusedKeys()
	return d
}

// run writes the history to directory.
func (d *driver) run(ctx context.Context, directory string) (err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("create output directory: %w", err)
	}
	if err := os.Remove(filepath.Join(directory, ReportFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("remove the previous report: %w", err)
	}
	file, err := os.Create(filepath.Join(directory, HistoryFile))
	if err != nil {
		return fmt.Errorf("create history: %w", err)
	}
	d.history = history.NewWriter(file)
	defer func() { err = errors.Join(err, d.history.Flush(), file.Close()) }()
	if err := errors.Join(d.backend.Run(ctx, d.setup, d), d.err); err != nil || d.isFinished {
		return err
	}
	return errors.Join(fmt.Errorf("the run ended in phase %s", d.phase), context.Cause(ctx))
}

// OnStart implements Listener. It chains the phases of the run.
func (d *driver) OnStart() {
	d.watchForPauses()
	if d.isRestarted {
		d.rejoinRun()
		return
	}
	d.startNetwork(func() {
		d.seedTargetGroup(func() {
			d.finishPhase(resultmerge.PhaseGenesis, func(at time.Duration, _ []int) {
				d.measured.Setup.GenesisSeconds = at.Seconds()
				d.preloadRecords(d.startWarmup)
			})
		})
	})
}

func (d *driver) startWarmup(at time.Duration) {
	d.phase, d.origin = history.PhaseWarmup, at+d.scenario.Warmup
	d.logProgress("warm-up for %v", d.scenario.Warmup)
	d.scheduleAt(0, d.startMeasurement)
	d.scheduleAt(d.scenario.Duration, d.endMeasurement)
	d.startMonitor()
	d.startLoad()
	d.startChurn()
	d.scheduleAttack()
	d.scheduleEvents()
}

func (d *driver) startMeasurement() {
	if d.phase == history.PhaseAudit { // After an outage, overdue timers run in any order.
		return
	}
	d.phase = history.PhaseMeasure
	d.logProgress("measurement for %v", d.scenario.Duration)
	d.saveRouteSnapshots()
}

// endMeasurement lets the outstanding operations end before the audit.
func (d *driver) endMeasurement() {
	d.phase = history.PhaseAudit
	d.auditWatches()
	d.backend.After(max(d.scenario.Load.LookupTimeout, writeTimeout, d.getPollInterval()), func() {
		d.auditKeys(func() { d.finishPhase(resultmerge.PhaseAudit, func(time.Duration, []int) { d.finish(nil) }) })
	})
}

func (d *driver) finish(err error) {
	if d.isFinished {
		return
	}
	d.isFinished, d.err = true, err
	for _, p := range d.processes {
		d.abortOperations(p)
	}
	d.backend.Finish()
}

// getTime returns the time since the start of the measurement, which is negative in the warm-up.
func (d *driver) getTime() time.Duration { return d.backend.Now() - d.origin }

// scheduleAt runs callback at a time of the scenario, or at once if that time has passed.
func (d *driver) scheduleAt(at time.Duration, callback func()) {
	d.backend.After(max(0, at-d.getTime()), callback)
}

// scheduleUnlessDown is like scheduleAt, but skips a callback that was due before the end of an outage.
func (d *driver) scheduleUnlessDown(at time.Duration, callback func()) {
	d.scheduleAt(at, func() {
		if !d.hasOutageSince(d.origin + at) {
			callback()
		}
	})
}

// repeatPoisson calls fire with each scheduled time of a Poisson process between from and until,
// within the measurement. getRate returns events per second and may change at any time.
func (d *driver) repeatPoisson(from, until time.Duration, getRate func() float64, fire func(at time.Duration)) {
	// The process is memoryless, so a longer gap is drawn again with the rate of that time.
	const maxGap = time.Second
	d.scheduleAt(from, func() {
		gap := d.random.ExpFloat64() / getRate()
		next, isDue := from+maxGap, gap < maxGap.Seconds()
		if isDue {
			next = from + scaleDuration(time.Second, gap)
		}
		if next >= min(until, d.scenario.Duration) {
			return
		}
		if isDue {
			d.scheduleUnlessDown(next, func() { fire(next) })
		}
		d.repeatPoisson(next, until, getRate, fire)
	})
}

func (d *driver) drawBernoulli(probability float64) bool { return d.random.Float64() < probability }

func (d *driver) drawSeconds(distribution scenario.Distribution) time.Duration {
	return scaleDuration(time.Second, distribution.Draw(d.random))
}

func (d *driver) logProgress(format string, arguments ...any) {
	if d.progress != nil {
		fmt.Fprintf(d.progress, "[%6.0f s] %s\n", d.backend.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}
