package scale

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

// batchResult holds the measurements of sampled groups that ran together.
type batchResult struct {
	measured, hot, first, login *tally
	messages                    report.TrafficByName
	// busiestUploads has one value for each group, and loginMappings one for each login behind NAT.
	busiestUploads, loginMappings []float64
	// cpuPercents has one value for each core.
	cpuPercents []float64
}

func newBatchResult() *batchResult {
	return &batchResult{measured: newTally(), hot: newTally(), first: newTally(), login: newTally()}
}

func (b *batchResult) merge(other *batchResult) {
	b.measured.mergeLatencies(other.measured)
	b.hot.mergeLatencies(other.hot)
	b.first.mergeLatencies(other.first)
	b.login.mergeLatencies(other.login)
	b.messages.Merge(other.messages)
	b.busiestUploads = append(b.busiestUploads, other.busiestUploads...)
	b.cpuPercents = append(b.cpuPercents, other.cpuPercents...)
	b.loginMappings = append(b.loginMappings, other.loginMappings...)
}

func (t *tally) mergeLatencies(other *tally) {
	report.AddCounts(t.withRoute.milliseconds, other.withRoute.milliseconds)
	report.AddCounts(t.withoutRoute.milliseconds, other.withoutRoute.milliseconds)
	t.entries.merge(&other.entries)
}

// runBatches adds the results of batches to b. Each has its own seed, from firstIndex plus its index.
func (b *batchResult) runBatches(
	ctx context.Context, loaded *scenario.Scenario, batches []RateOptions, firstIndex, workerCount int,
) error {
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for index, batch := range batches {
		reseeded := *loaded
		reseeded.Seed += uint64(firstIndex+index) << 32
		workers.Go(func() error {
			result, err := runBatch(ctx, &reseeded, batch)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				b.merge(result)
			}
			return err
		})
	}
	return workers.Wait()
}

// runBatch runs all samples of options at the same time.
func runBatch(ctx context.Context, loaded *scenario.Scenario, options RateOptions) (*batchResult, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s := newStudy(ctx, loaded, Options{Groups: options.Groups})
	s.hasWholeLoad = true
	s.createCores(options)
	w := newWorkload(s, options)
	for _, g := range w.samples {
		g.sendHeartbeats()
	}
	s.runFor(heartbeatLead)
	s.defaultAccount = new(report.Traffic)
	s.startCharging(options.MachineOptions, options.computeLoadDuration())
	s.runFor(options.Warmup)
	for _, p := range w.crashingMembers {
		p.ensureRunning()
		p.host.Suspend()
	}
	if options.Duration > 0 {
		w.measureTraffic()
	}
	s.runFor(options.computeLoadDuration() - options.Warmup - options.Duration + s.getSessionDuration())
	for _, client := range w.loginClients {
		if mappingCount := client.link.Stats().PeakMappings; mappingCount > 0 {
			w.result.loginMappings = append(w.result.loginMappings, float64(mappingCount))
		}
	}
	return w.result, cmp.Or(ctx.Err(), s.checkLookups())
}

// measureTraffic runs for Duration. It records what all peers and the busiest members sent, and the CPU time.
func (w *workload) measureTraffic() {
	before, sentBytes := w.study.sumMessages(), map[*peer]uint64{}
	for _, g := range w.samples {
		for _, p := range g.members {
			sentBytes[p] = p.link.Stats().SentBytes
		}
	}
	busyTimes := w.study.listBusyTimes()
	w.study.runFor(w.Duration)
	for index, busyTime := range w.study.listBusyTimes() {
		w.result.cpuPercents = append(w.result.cpuPercents, 100*float64(busyTime-busyTimes[index])/float64(w.Duration))
	}
	for _, g := range w.samples {
		var maxBytes uint64
		for _, p := range g.members {
			if p.profile.Role == link.Honest {
				maxBytes = max(maxBytes, p.link.Stats().SentBytes-sentBytes[p])
			}
		}
		w.result.busiestUploads = append(w.result.busiestUploads, float64(maxBytes)/w.Duration.Seconds())
	}
	w.result.messages = report.TrafficByName(w.study.sumMessages().subtract(before))
}

// runFor advances virtual time by duration, or until the run has failed or is cancelled.
func (s *study) runFor(duration time.Duration) {
	const step = 10 * time.Millisecond
	for end := s.clock.Now() + duration; s.clock.Now() < end && s.ctx.Err() == nil && s.err == nil; {
		s.clock.RunFor(min(step, end-s.clock.Now()))
	}
}
