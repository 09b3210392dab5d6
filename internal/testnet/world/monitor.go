package world

import (
	"time"

	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/report"
)

const (
	progressInterval = 30 * time.Second
	// statusTimeout is long, because a late status is still a valid sample.
	statusTimeout = time.Minute
)

// getPollInterval returns the time between two status requests to one peer.
func (d *driver) getPollInterval() time.Duration {
	switch duration := d.scenario.Duration; {
	case duration > time.Hour:
		return time.Minute
	case duration >= time.Minute:
		return 10 * time.Second
	default:
		return 2 * time.Second
	}
}

// startMonitor polls the peers at multiples of the poll interval, and at the end of the
// measurement. Memory and CPU time are expensive to read, so only the first and last poll of the
// measurement include them.
func (d *driver) startMonitor() {
	interval, duration := d.getPollInterval(), d.scenario.Duration
	for next := -d.scenario.Warmup.Truncate(interval); next < duration+interval; next += interval {
		at := min(next, duration)
		d.scheduleAt(at, func() {
			d.pollPeers(interval, at == 0 || at == duration, func() {
				if health := d.observeRing(); at >= 0 {
					health.Time = at
					d.measured.Health = append(d.measured.Health, health)
					d.logMeasurement(health)
				}
			})
		})
	}
}

// pollPeers spreads status requests over the first quarter of interval, so that they do not delay
// lookups, and calls onPolled after half of it.
func (d *driver) pollPeers(interval time.Duration, measureResources bool, onPolled func()) {
	peers := d.filterProcesses(func(p *process) bool { return p.spec.Kind == KindPeer && p.isOnline() })
	for index, p := range peers {
		d.backend.After(scaleDuration(interval/4, float64(index)/float64(len(peers))), func() {
			if !p.isOnline() {
				return
			}
			d.sendRequest(&operation{client: p, start: d.backend.Now(), onDone: func(reply *Reply) {
				if reply.isOK() {
					d.recordStatus(p, reply.Status)
				}
			}}, Request{Action: ActionStatus, Timeout: statusTimeout, MeasureResources: measureResources})
		})
	}
	d.backend.After(interval/2, onPolled)
}

// recordStatus accounts for what p did since its previous status.
func (d *driver) recordStatus(p *process, status *Status) {
	previous, elapsed := p.status, d.backend.Now()-p.statusAt
	p.status, p.statusAt = *status, d.backend.Now()
	for strategy, count := range status.AttackActions {
		d.measured.AttackActions[strategy] += count - previous.AttackActions[strategy]
	}
	if p.isColluder() {
		return
	}
	d.recordResources(p, status)
	midpoint := d.getTime() - elapsed/2
	if d.phase == history.PhasePreload || midpoint < 0 || midpoint >= d.scenario.Duration {
		return
	}
	d.measured.Uploads = append(d.measured.Uploads, report.Upload{
		Peer: int(p.spec.ID), Midpoint: midpoint, Elapsed: elapsed, Tags: d.getClientTags(p), UplinkRate: p.spec.Profile.UplinkRate,
		Traffic: report.Traffic{Bytes: status.Link.SentBytes - previous.Link.SentBytes, Datagrams: status.Link.SentPackets - previous.Link.SentPackets},
	})
	for name, traffic := range status.Messages {
		total := d.measured.Messages[name]
		total.Bytes += traffic.Bytes - previous.Messages[name].Bytes
		total.Datagrams += traffic.Datagrams - previous.Messages[name].Datagrams
		d.measured.Messages[name] = total
	}
	d.measured.PeakNATMappings = max(d.measured.PeakNATMappings, status.Link.PeakMappings)
}

// recordResources keeps the CPU time of the first poll as a baseline, and samples the last poll.
func (d *driver) recordResources(p *process, status *Status) {
	if status.MemoryBytes == 0 && status.CPUTime == 0 {
		return
	}
	if d.phase != history.PhaseAudit {
		p.baselineCPU, p.baselineAt = status.CPUTime, d.backend.Now()
		return
	}
	d.measured.Resources = append(d.measured.Resources, report.Resources{
		SlotCount: p.countSlots(), MemoryBytes: status.MemoryBytes,
		CPUShare: (status.CPUTime - p.baselineCPU).Seconds() / (d.backend.Now() - p.baselineAt).Seconds(),
	})
}

func (d *driver) logMeasurement(health report.Health) {
	if d.backend.Now() < d.nextProgressAt {
		return
	}
	lookups := report.SummarizeLookups(d.measured.Operations[d.loggedCount:])
	d.loggedCount = len(d.measured.Operations)
	d.logPeriodically("t=%v: %d peers; %v; %d groups, %d with a quorum, %d full; %d reconfigurations",
		health.Time, health.Peers, lookups, health.Groups, health.WithQuorum, health.Full, d.measured.Transitions.Reconfigurations)
}

// logPeriodically logs at most one line in each progressInterval, or about 100 in a long scenario.
func (d *driver) logPeriodically(format string, arguments ...any) {
	if now := d.backend.Now(); now >= d.nextProgressAt {
		d.nextProgressAt = now + max(progressInterval, d.scenario.Duration/100) - time.Second
		d.logProgress(format, arguments...)
	}
}
