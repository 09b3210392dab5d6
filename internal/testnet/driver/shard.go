package driver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/resultmerge"
	"pollen.example/pollen/internal/testnet/scenario"
)

// barrierPollInterval is how often the driver's thread looks for the result of a barrier.
const barrierPollInterval = 100 * time.Millisecond

// checkShardable rejects what needs a view of the whole network, which no machine has.
func checkShardable(s *scenario.Scenario, workerCount int) error {
	var problems []error
	reject := func(isUsed bool, feature string) {
		if isUsed {
			problems = append(problems, fmt.Errorf("%s is not supported on several machines", feature))
		}
	}
	reject(s.PeerCount() < minPeersPerWorker*workerCount, fmt.Sprintf("a network with fewer than %d peers for each worker", minPeersPerWorker))
	reject(s.Attack.TargetGroupColluders > 0, "attack.target_group_colluders")
	for _, event := range s.Events {
		reject(event.Select == scenario.SelectGroup, `event.select = "group"`)
		reject(event.CreateAfter > 0, "event.create_after_s")
	}
	for _, window := range s.Expect.Windows {
		reject(window.Keys == scenario.KeysOwnerOffline, `expect.window.keys = "owner_offline"`)
	}
	return errors.Join(problems...)
}

// runShard runs one machine's part of s, and merges the results of all machines.
func runShard(ctx context.Context, s *scenario.Scenario, backend Backend, options Options) (*report.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isRestarted, err := options.detectRestart()
	if err := errors.Join(err, checkShardable(s, options.Shard.WorkerCount())); err != nil {
		return nil, err
	}
	machine, err := resultmerge.Start(ctx, resultmerge.Options{
		Hosts: options.Shard.Hosts, Index: options.Shard.Index, Directory: options.Directory, ClockError: options.ClockError,
		Timeout: options.MachineTimeout, MaxMissing: s.Expect.MaxMissingMachines, IsRestarted: isRestarted, Progress: options.Progress,
	})
	if err != nil {
		return nil, err
	}
	defer machine.Close(ctx)
	defer os.Remove(options.getRestartMarker())
	d := newDriver(s, backend, options)
	d.isRestarted = isRestarted
	d.waitForPhase = func(phase resultmerge.Phase) (resultmerge.Opening, error) {
		if slices.Contains(preloadPhases, phase) && !isRestarted {
			if err := machine.BackUpHistory(ctx); err != nil {
				return resultmerge.Opening{}, err
			}
			if err := options.createRestartMarker(); err != nil {
				return resultmerge.Opening{}, err
			}
		}
		return machine.WaitForPhase(ctx, phase)
	}
	if err := d.run(ctx, options.Directory); err != nil {
		return nil, err
	}
	return machine.MergeResults(ctx, s, &d.measured)
}

// finishPhase calls onNext with the time at which all machines begin the phase after this one,
// and with the machines that have not finished it.
func (d *driver) finishPhase(phase resultmerge.Phase, onNext func(at time.Duration, absent []int)) {
	if !d.shard.IsPartial() {
		onNext(d.backend.Now(), nil)
		return
	}
	if err := d.history.Flush(); err != nil {
		d.finish(fmt.Errorf("write history: %w", err))
		return
	}
	d.logProgress("waiting for the other machines after the %s", phase)
	results := make(chan func(), 1)
	go func() {
		opening, err := d.waitForPhase(phase)
		at := opening.Time.Sub(d.shard.Start)
		results <- func() {
			if err != nil {
				d.finish(err)
			} else {
				d.backend.After(max(0, at-d.backend.Now()), func() { onNext(at, opening.Absent) })
			}
		}
	}()
	var poll func()
	poll = func() {
		select {
		case handleResult := <-results:
			handleResult()
		default:
			d.backend.After(barrierPollInterval, poll)
		}
	}
	poll()
}
