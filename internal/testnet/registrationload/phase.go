package registrationload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/supervisor"
)

const (
	samplesPerLease = 60
	// maxPhaseLists is the timeout of a phase, in list intervals.
	maxPhaseLists = 3
	// minRegisteredShare of the online peers must hold a lease when a phase ends.
	minRegisteredShare = 0.99
)

// Phase holds the supervisor's load from its start until every group has a list from it. Rates are per second.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// ListedCount is the number of groups that have received a list in this phase.
	ListedCount int `json:"listed_count"`
	// MaxListGapSeconds is the longest time between two lists of one group.
	MaxListGapSeconds float64 `json:"max_list_gap_seconds"`
	// OutageCount is the number of ranges for which the supervisor has recorded an outage. No emulated range has one.
	OutageCount int `json:"outage_count"`
	// MaxUnknownCount is the most ranges whose health was unknown at once, after their first probes were due.
	MaxUnknownCount int `json:"max_unknown_count"`
	// DropCount and PeakDropRate count the datagrams that overflowed the supervisor's receive buffer.
	DropCount    int     `json:"drop_count"`
	PeakDropRate float64 `json:"peak_drop_rate"`
	// PeakCores is the highest CPU usage in a sixtieth of a lease.
	MeanCores        float64 `json:"mean_cores"`
	PeakCores        float64 `json:"peak_cores"`
	MaxResidentBytes uint64  `json:"max_resident_bytes"`
	MaxStatusMS      int64   `json:"max_status_ms"`
	// PeakDatagramRate counts both directions.
	PeakDatagramRate      float64              `json:"peak_datagram_rate"`
	PeakUploadRate        float64              `json:"peak_upload_bytes_rate"`
	Admission             supervisor.Admission `json:"admission"`
	CountersignatureCount uint64               `json:"countersignature_count"`
	EndorsementCount      int                  `json:"endorsement_count"`
	// MaxUnendorsedCount is the most members of one group whose keys awaited an endorsement.
	MaxUnendorsedCount int `json:"max_unendorsed_count"`
	// MaxGeneratorLagMS shows whether the emulated peers were short of CPU time themselves.
	MaxGeneratorLagMS int64 `json:"max_generator_lag_ms"`

	startedAt  time.Time
	cpuSeconds float64
}

// runPhase starts a supervisor, and kills it once every group has a new list and the peers hold leases.
func (g *generator) runPhase(ctx context.Context, name string) (Phase, error) {
	phase, timing := Phase{Name: name, startedAt: time.Now()}, g.network.Timing
	child, err := startSupervisor(ctx, g.options.Executable, g.options.Directory)
	if err != nil {
		return phase, err
	}
	defer child.kill()
	g.visitShards(func(s *shard) { s.traffic.datagramCount = 0 }) // No supervisor has received them.
	timeout := max(maxPhaseLists*timing.ListInterval, time.Minute)
	for time.Since(phase.startedAt) < timeout && ctx.Err() == nil {
		time.Sleep(timing.Lease / samplesPerLease)
		if err = g.samplePhase(ctx, &phase, child); err != nil {
			continue // The supervisor may still be starting.
		}
		g.options.OnProgress(phase)
		if phase.ListedCount == g.groupCount && float64(phase.Admission.PeerCount) >= minRegisteredShare*float64(g.options.PeerCount) {
			return phase, nil
		}
	}
	return phase, errors.Join(fmt.Errorf("phase %q did not end within %s: %d of %d groups have a list, %d peers are registered",
		name, timeout, phase.ListedCount, g.groupCount, phase.Admission.PeerCount), err)
}

func (g *generator) samplePhase(ctx context.Context, phase *Phase, child *supervisorProcess) error {
	requestedAt := time.Now()
	status, err := child.getStatus(ctx)
	if phase.MaxStatusMS = max(phase.MaxStatusMS, time.Since(requestedAt).Milliseconds()); err != nil {
		return err
	}
	cpuSeconds, residentBytes, err := child.measureUsage()
	if err != nil {
		return err
	}
	dropCount, err := countSocketDrops(g.network.Supervisor.Address)
	if err != nil {
		return err
	}
	interval := time.Since(phase.startedAt).Seconds() - phase.Seconds
	datagramCount, uploadBytes := g.sampleShards(phase)
	phase.Seconds += interval
	phase.PeakCores = max(phase.PeakCores, (cpuSeconds-phase.cpuSeconds)/interval)
	phase.cpuSeconds, phase.MeanCores = cpuSeconds, cpuSeconds/phase.Seconds
	phase.MaxResidentBytes = max(phase.MaxResidentBytes, residentBytes)
	phase.PeakDatagramRate = max(phase.PeakDatagramRate, float64(datagramCount)/interval)
	phase.PeakUploadRate = max(phase.PeakUploadRate, float64(uploadBytes)/interval)
	phase.PeakDropRate, phase.DropCount = max(phase.PeakDropRate, float64(dropCount-phase.DropCount)/interval), dropCount
	phase.recordHealth(status.Groups, g.network.Timing.Heartbeat)
	phase.Admission, phase.CountersignatureCount = status.Admission, status.CountersignatureCount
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

// sampleShards updates what the shards know of phase, and returns the traffic since the last call.
func (g *generator) sampleShards(phase *Phase) (datagramCount, uploadBytes int) {
	phase.ListedCount = 0
	g.visitShards(func(s *shard) {
		for _, emulated := range s.groups {
			if emulated.listedAt.After(phase.startedAt) {
				phase.ListedCount++
			}
		}
		phase.MaxListGapSeconds = max(phase.MaxListGapSeconds, s.traffic.maxListGap.Seconds())
		phase.MaxGeneratorLagMS = max(phase.MaxGeneratorLagMS, s.traffic.maxLag.Milliseconds())
		phase.EndorsementCount += s.traffic.endorsementCount
		phase.MaxUnendorsedCount = max(phase.MaxUnendorsedCount, s.traffic.maxUnendorsedCount)
		datagramCount, uploadBytes = datagramCount+s.traffic.datagramCount, uploadBytes+s.traffic.receivedBytes
		s.traffic = traffic{}
	})
	return datagramCount, uploadBytes
}
