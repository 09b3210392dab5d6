// Package faultinjection tests the protocol with random faults. Each seed builds a ring of small groups
// on virtual time, with colluders at the fault limit and a hostile scheduler, injects faults under
// load while the invariant monitor runs, and then requires convergence and an audit.
//
// Some rings grow from four peers, and a third have NAT and address changes. Most faults start at a protocol step.
//
//   - Clients read, watch, put, delete and revoke. Bursts on one name mix puts, conditional writes and external
//     signers. Writes are cancelled, time out or lose their record, and clients pause and have wrong clocks.
//   - The faults are crashes, power cuts, pauses, clock steps, resizes, one-way and bridged partitions, outages and
//     restores of one to four supervisors, and disks that are erased, old or restored file by file.
//   - The operator resets any range, with the command killed at random steps, its state lost, or two at once. After
//     the faults, it resets each range that has lost its majority or its orderer. It discards no records of a lost range.
//   - Every second seed ends with overlapping calls: Gets of one key in one client, changes of an inbox's limits, or changes of an
//     account with unsaved control records, and reads during its deletion.
//   - One seed in nine has large values and slow uplinks, unless its groups have the minimum size.
//   - One seed in twenty ends with a rolling replacement of all honest peers, while no list is due.
//   - One seed in eight ends with a discard or a rollback of a group whose members return during the command's wait.
//   - Another seed in eight ends with an export and a restore on new machines. The old members then return in isolation.
//
// A seed that ends in an open bug is counted separately. The campaign also fails if the excused seeds and those with a
// successor without a majority exceed 1% by more than six, or those with a group that shrinks beyond its fault limit 1% by more than three.
package faultinjection

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/memo"
	"pollen.example/pollen/internal/testnet/report"
)

// Options select the seeds of a campaign.
type Options struct {
	FirstSeed, SeedCount uint64
	WorkerCount          int
	// OnResult, if set, receives each result, one at a time, in the order of completion.
	OnResult func(Result)
}

// Summary adds up the results of a campaign.
type Summary struct {
	SeedCount int
	// Failures are the runs that broke an invariant within the assumptions, and Excused those that
	// did so only in ranges that had left them. OpenBugs are the other runs with Findings.OpenBug. All are sorted.
	Failures, Excused, OpenBugs []uint64
	// ShrunkGroups are the runs with Findings.ShrunkGroup that have not failed, sorted. They are in no other list.
	ShrunkGroups []uint64
	// OutsideCount is the number of runs that left the assumptions.
	OutsideCount                             int
	ReadCount, WriteCount                    int
	ConfigCounts                             map[ring.Origin]int
	TacticCounts, FaultCounts, OutcomeCounts map[string]uint64
	MaxConvergenceTime                       time.Duration
}

// Run runs the seeds in parallel. It starts no further seed after ctx has ended.
func Run(ctx context.Context, options Options) *Summary {
	memo.Enable()
	summary := &Summary{ConfigCounts: map[ring.Origin]int{}, TacticCounts: map[string]uint64{}, FaultCounts: map[string]uint64{}, OutcomeCounts: map[string]uint64{}}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range max(1, options.WorkerCount) {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= options.SeedCount && ctx.Err() == nil; count = startedCount.Add(1) {
				result := RunSeed(options.FirstSeed+count-1, nil)
				mutex.Lock()
				summary.add(result)
				if options.OnResult != nil {
					options.OnResult(result)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.Sort(summary.Failures)
	slices.Sort(summary.Excused)
	slices.Sort(summary.OpenBugs)
	slices.Sort(summary.ShrunkGroups)
	return summary
}

func (s *Summary) add(result Result) {
	s.SeedCount++
	switch {
	case result.IsFailure():
		s.Failures = append(s.Failures, result.Seed)
	case result.ShrunkGroup != "":
		s.ShrunkGroups = append(s.ShrunkGroups, result.Seed)
	case result.OpenBug != "":
		s.OpenBugs = append(s.OpenBugs, result.Seed)
	case result.ExcusedViolation != "":
		s.Excused = append(s.Excused, result.Seed)
	default:
		s.MaxConvergenceTime = max(s.MaxConvergenceTime, result.ConvergenceTime)
	}
	if result.BrokenAssumption != "" {
		s.OutsideCount++
	}
	s.ReadCount += result.ReadCount
	s.WriteCount += result.WriteCount
	report.AddCounts(s.ConfigCounts, result.ConfigCounts)
	report.AddCounts(s.TacticCounts, result.TacticCounts)
	report.AddCounts(s.OutcomeCounts, result.OutcomeCounts)
	report.AddCounts(s.FaultCounts, result.FaultCounts)
}

// Check returns an error if a seed has failed, or if more seeds than chance explains have ended in an open bug or
// were excused. A defect can look like any of those. Each is at most 1 in 200 seeds of a correct build.
func (s *Summary) Check() error {
	switch limit, shrinkLimit := 6+s.SeedCount/100, 3+s.SeedCount/100; {
	case len(s.Failures) > 0:
		return fmt.Errorf("%d of %d seeds failed", len(s.Failures), s.SeedCount)
	case len(s.OpenBugs)+len(s.Excused) > limit:
		return fmt.Errorf("%d of %d seeds ended in the open bug and %d were excused, expected at most %d in all", len(s.OpenBugs), s.SeedCount, len(s.Excused), limit)
	case len(s.ShrunkGroups) > shrinkLimit:
		return fmt.Errorf("a group has shrunk beyond its fault limit in %d of %d seeds, expected at most %d", len(s.ShrunkGroups), s.SeedCount, shrinkLimit)
	}
	return nil
}

// Write prints the summary.
func (s *Summary) Write(output io.Writer) {
	fmt.Fprintf(output, "seeds: %d, failed: %d %v\n", s.SeedCount, len(s.Failures), s.Failures)
	fmt.Fprintf(output, "open bugs, a successor without a majority: %d %v\n", len(s.OpenBugs), s.OpenBugs)
	fmt.Fprintf(output, "open bugs, a group that shrinks beyond its fault limit: %d %v\n", len(s.ShrunkGroups), s.ShrunkGroups)
	fmt.Fprintf(output, "outside the assumptions: %d, of which broke an invariant: %d %v\n", s.OutsideCount, len(s.Excused), s.Excused)
	fmt.Fprintf(output, "reads: %d, saved writes: %d, longest convergence: %s\n", s.ReadCount, s.WriteCount, s.MaxConvergenceTime)
	fmt.Fprintf(output, "member changes: %d, split halves: %d, merges: %d, recoveries: %d\n", s.ConfigCounts[ring.OriginChange],
		s.ConfigCounts[ring.OriginSplit], s.ConfigCounts[ring.OriginMerge], s.ConfigCounts[ring.OriginRecovery])
	writeCounts(output, "results", s.OutcomeCounts)
	writeCounts(output, "faults", s.FaultCounts)
	writeCounts(output, "colluder actions", s.TacticCounts)
}

func writeCounts(output io.Writer, title string, counts map[string]uint64) {
	fmt.Fprintf(output, "%s:", title)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, " %s=%d", name, counts[name])
	}
	fmt.Fprintln(output)
}

// Describe returns the findings of the run and the command that reproduces them.
func (r Result) Describe() string {
	text := fmt.Sprintf("seed %d: %s\n", r.Seed, r.Parameters)
	if r.BrokenAssumption != "" {
		text += fmt.Sprintf("  left the assumptions %s\n", r.BrokenAssumption)
	}
	if r.ExcusedViolation != "" {
		text += fmt.Sprintf("  excused %s\n", r.ExcusedViolation)
	}
	for _, openBug := range []string{r.OpenBug, r.ShrunkGroup} {
		if openBug != "" {
			text += fmt.Sprintf("  open bug %s\n", openBug)
		}
	}
	if r.Violation != "" {
		text += fmt.Sprintf("  violation %s\n  reproduce: go run ./cmd/pollen-testnet campaign --seed %d\n", r.Violation, r.Seed)
	}
	return text
}
