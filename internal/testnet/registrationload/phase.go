package registrationload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/supervisor"
)

const (
	samplesPerLease = 60
	// maxPhaseLists is the timeout of a phase, in list intervals.
	maxPhaseLists = 3
	// minRegisteredShare of the online peers must hold a lease when a phase ends.
	minRegisteredShare = 0.99
)

// Phase holds the measurements until every group has a new list.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// ListedCount is the number of groups that have received a list in this phase.
	ListedCount int `json:"listed_count"`
	// MaxListGapSeconds is the longest time between two lists of one group.
	MaxListGapSeconds float64 `json:"max_list_gap_seconds"`
	// RegisteredShare is the lowest share of the online peers that one supervisor counts in all shards.
	RegisteredShare float64 `json:"registered_share"`
	// OutageCount is the most ranges for which one supervisor has recorded an outage. No emulated range has one.
	OutageCount int `json:"outage_count"`
	// MaxUnknownCount is the most ranges whose health one supervisor did not know, after their first probes were due.
	MaxUnknownCount int `json:"max_unknown_count"`
	// MaxGeneratorLagMS shows whether the emulated peers were short of CPU time themselves.
	MaxGeneratorLagMS int64 `json:"max_generator_lag_ms"`
	// Supervisors has the load of each. That of one that does not run is zero.
	Supervisors []Load `json:"supervisors"`

	startedAt time.Time
}

// Load is what one supervisor uses in a phase. Rates are per second, and peaks are those of a sixtieth of a lease.
type Load struct {
	MeanCores        float64 `json:"mean_cores"`
	PeakCores        float64 `json:"peak_cores"`
	MaxResidentBytes uint64  `json:"max_resident_bytes"`
	MaxStatusMS      int64   `json:"max_status_ms"`
	// PeakDatagramRate counts both directions. Like the next two, it omits the traffic between processes.
	PeakDatagramRate float64 `json:"peak_datagram_rate"`
	PeakUploadRate   float64 `json:"peak_upload_bytes_rate"`
	PeakDownloadRate float64 `json:"peak_download_bytes_rate"`
	// DropCount counts the datagrams that overflowed the receive buffer.
	DropCount             int                  `json:"drop_count"`
	Admission             supervisor.Admission `json:"admission"`
	CountersignatureCount uint64               `json:"countersignature_count"`

	cpuSeconds float64
	// sampledAt is the time of the latest sample since the start of the phase, in seconds.
	sampledAt float64
}

// runPhase returns once every group has a new list and the peers hold leases.
func (g *generator) runPhase(ctx context.Context, name string) (phase Phase, err error) {
	phase = Phase{Name: name, Supervisors: make([]Load, len(g.supervisors)), startedAt: time.Now()}
	g.visitShards(func(s *shard) { clear(s.traffic.supervisors[:]) }) // No supervisor may have received them.
	timing := g.network.Timing
	timeout := max(maxPhaseLists*timing.ListInterval, time.Minute)
	for time.Since(phase.startedAt) < timeout && ctx.Err() == nil {
		time.Sleep(timing.Lease / samplesPerLease)
		g.sampleShards(&phase)
		phase.RegisteredShare, err = 1, nil
		for index, child := range g.supervisors {
			if child.command != nil {
				err = errors.Join(err, g.sampleSupervisor(ctx, &phase, index))
				phase.RegisteredShare = min(phase.RegisteredShare, g.computeRegisteredShare(phase.Supervisors[index].Admission))
			}
		}
		if err != nil {
			continue // A supervisor may still be starting.
		}
		g.options.OnProgress(phase)
		if phase.ListedCount == g.groupCount && phase.RegisteredShare >= minRegisteredShare {
			return phase, nil
		}
	}
	return phase, errors.Join(fmt.Errorf("phase %q did not end within %s: %d of %d groups have a list, a share of %.3f of the peers is registered",
		name, timeout, phase.ListedCount, g.groupCount, phase.RegisteredShare), err)
}

// computeRegisteredShare ignores the shards of emulated supervisors, whose counts are invented.
func (g *generator) computeRegisteredShare(counts supervisor.Admission) float64 {
	if !g.options.EmulatesOthers {
		return float64(counts.PeerCount) / float64(g.options.PeerCount)
	}
	expectedCount := 0
	g.visitShards(func(s *shard) { expectedCount += s.registeringCount })
	return float64(counts.EntryCount) / float64(expectedCount)
}

func (g *generator) sampleSupervisor(ctx context.Context, phase *Phase, index int) error {
	child, load, requestedAt := g.supervisors[index], &phase.Supervisors[index], time.Now()
	status, err := child.getStatus(ctx)
	load.MaxStatusMS = max(load.MaxStatusMS, time.Since(requestedAt).Milliseconds())
	if err != nil {
		return err
	}
	cpuSeconds, residentBytes, usageErr := child.measureUsage()
	dropCount, dropErr := countSocketDrops(child.address)
	if err := errors.Join(usageErr, dropErr); err != nil {
		return err
	}
	now := time.Since(phase.startedAt).Seconds()
	load.PeakCores = max(load.PeakCores, (cpuSeconds-child.cpuSeconds)/(now-load.sampledAt))
	load.cpuSeconds, load.DropCount = load.cpuSeconds+cpuSeconds-child.cpuSeconds, load.DropCount+dropCount-child.dropCount
	load.MeanCores, load.MaxResidentBytes = load.cpuSeconds/now, max(load.MaxResidentBytes, residentBytes)
	load.Admission, load.CountersignatureCount = status.Admission, status.CountersignatureCount
	child.cpuSeconds, child.dropCount, load.sampledAt = cpuSeconds, dropCount, now
	phase.recordHealth(status.Groups, g.network.Timing.Heartbeat)
	return nil
}

func (p *Phase) recordHealth(groups []supervisor.Group, heartbeat time.Duration) {
	outageCount, unknownCount := 0, 0
	for _, group := range groups {
		if group.OutageSeconds != nil {
			outageCount++
		}
		if group.Health == coordinator.HealthUnknown && p.Seconds > 2*heartbeat.Seconds() {
			unknownCount++
		}
	}
	p.OutageCount, p.MaxUnknownCount = max(p.OutageCount, outageCount), max(p.MaxUnknownCount, unknownCount)
}

// sampleShards adds what the shards have measured since the last call to phase.
func (g *generator) sampleShards(phase *Phase) {
	var totals [ring.MaxSupervisors]supervisorTraffic
	phase.ListedCount = 0
	g.visitShards(func(s *shard) {
		for _, emulated := range s.groups {
			if emulated.listedAt.After(phase.startedAt) {
				phase.ListedCount++
			}
		}
		phase.MaxListGapSeconds = max(phase.MaxListGapSeconds, s.traffic.maxListGap.Seconds())
		phase.MaxGeneratorLagMS = max(phase.MaxGeneratorLagMS, s.traffic.maxLag.Milliseconds())
		for index, counters := range s.traffic.supervisors {
			totals[index].datagramCount += counters.datagramCount
			totals[index].uploadBytes += counters.uploadBytes
			totals[index].downloadBytes += counters.downloadBytes
		}
		s.traffic = traffic{}
	})
	interval := time.Since(phase.startedAt).Seconds() - phase.Seconds
	phase.Seconds += interval
	for index, child := range g.supervisors {
		if load := &phase.Supervisors[index]; child.command != nil {
			load.PeakDatagramRate = max(load.PeakDatagramRate, float64(totals[index].datagramCount)/interval)
			load.PeakUploadRate = max(load.PeakUploadRate, float64(totals[index].uploadBytes)/interval)
			load.PeakDownloadRate = max(load.PeakDownloadRate, float64(totals[index].downloadBytes)/interval)
		}
	}
}
