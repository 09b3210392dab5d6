package world

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/shard"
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

// finishPhase calls onNext with the time at which all machines begin the phase after this one.
func (d *driver) finishPhase(phase shard.Phase, onNext func(at time.Duration)) {
	if !d.shard.IsPartial() {
		onNext(d.backend.Now())
		return
	}
	d.logProgress("waiting for the other machines after the %s", phase)
	results := make(chan func(), 1)
	go func() {
		at, err := d.waitForPhase(phase)
		results <- func() {
			if err != nil {
				d.finish(err)
			} else {
				d.backend.After(max(0, at-d.backend.Now()), func() { onNext(at) })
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
