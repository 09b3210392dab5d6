package driver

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
	// The statuses from before the warm-up are the baseline of the transitions.
	d.recordPoll(-d.scenario.Warmup - interval)
	for next := -d.scenario.Warmup.Truncate(interval); next < duration+interval; next += interval {
		at := min(next, duration)
		d.scheduleUnlessDown(at, func() {
			d.measureMachine()
			d.pollSupervisor()
			d.pollPeers(interval, at == 0 || at == duration, d.recordStatus, func() {
				if health := d.recordPoll(at); at >= 0 {
					d.logMeasurement(health)
				}
			})
		})
	}
	d.scheduleAuditPoll(duration + interval)
}

// scheduleAuditPoll polls only the memberships, from at until the run ends.
func (d *driver) scheduleAuditPoll(at time.Duration) {
	interval := d.getPollInterval()
	d.scheduleAt(at, func() {
		recordMemberships := func(p *process, status *Status) { p.status.Memberships = status.Memberships }
		d.pollPeers(interval, false, recordMemberships, func() {
			d.measured.Polls = append(d.measured.Polls, d.collectPoll(at))
			d.scheduleAuditPoll(at + interval)
		})
	})
}

// pollPeers spreads status requests over the first quarter of interval, so that they do not delay
// lookups, and calls onPolled after half of it.
func (d *driver) pollPeers(interval time.Duration, measureResources bool, record func(*process, *Status), onPolled func()) {
	peers := d.filterProcesses((*process).isOnlinePeer)
	for index, p := range peers {
		d.backend.After(scaleDuration(interval/4, float64(index)/float64(len(peers))), func() {
			d.requestStatus(p, measureResources, record)
		})
	}
	d.backend.After(interval/2, onPolled)
}

func (d *driver) requestStatus(p *process, measureResources bool, record func(*process, *Status)) {
	if !p.isOnline() {
		return
	}
	d.sendRequest(&operation{client: p, start: d.backend.Now(), onDone: func(reply *Reply) {
		if reply.isOK() {
			record(p, reply.Status)
		}
	}}, Request{Action: ActionStatus, Timeout: statusTimeout, MeasureResources: measureResources})
}

// MachineMeter is implemented by a Backend whose processes load a real or simulated machine.
type MachineMeter interface {
	// MeasureMachines describes the time since its previous call. Only a simulation has several machines.
	MeasureMachines() []MachineUsage
}

// MachineUsage has the fields of the same names in report.Usage.
type MachineUsage struct {
	CPUShare, BusyShare float64
	MemoryBytes         uint64
}

func (d *driver) measureMachine() {
	if meter, hasMeter := d.backend.(MachineMeter); hasMeter {
		// The first sample ends before the measurement starts, so it is never reported.
		elapsed := d.backend.Now() - d.machineMeasuredAt
		d.machineMeasuredAt = d.backend.Now()
		for index, usage := range meter.MeasureMachines() {
			d.measured.Machine = append(d.measured.Machine, report.Usage{
				SimulatedIndex: index, Midpoint: d.getTime() - elapsed/2, Elapsed: elapsed,
				CPUShare: usage.CPUShare, BusyShare: usage.BusyShare, MemoryBytes: usage.MemoryBytes,
			})
		}
	}
}

func (d *driver) pollSupervisor() {
	for _, supervisor := range d.filterProcesses(func(p *process) bool { return p.spec.Kind == KindSupervisor }) {
		d.requestStatus(supervisor, true, func(p *process, status *Status) {
			elapsed := max(1, d.backend.Now()-p.statusAt)
			d.measured.Supervisor = append(d.measured.Supervisor, report.Usage{
				Midpoint: d.getTime() - elapsed/2, Elapsed: elapsed, CPUShare: float64(status.CPUTime-p.status.CPUTime) / float64(elapsed),
				MemoryBytes: status.MemoryBytes, SentBytes: status.Link.SentBytes - p.status.Link.SentBytes,
			})
			p.status, p.statusAt = *status, d.backend.Now()
		})
	}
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
	for _, freeze := range status.Freezes {
		if d.phase != history.PhasePreload {
			d.measured.Freezes = append(d.measured.Freezes, report.Operation{Start: d.getTime() - freeze.Age, Latency: freeze.Length, Succeeded: true})
		}
	}
	midpoint := d.getTime() - elapsed/2
	if d.phase == history.PhasePreload || midpoint < 0 || midpoint >= d.scenario.Duration {
		return
	}
	upload := report.Upload{
		Peer: int(p.spec.ID), Midpoint: midpoint, Tags: d.getClientTags(p), UplinkRate: p.spec.Profile.UplinkRate,
		Traffic:         report.Traffic{Bytes: status.Link.SentBytes - previous.Link.SentBytes, Datagrams: status.Link.SentPackets - previous.Link.SentPackets},
		BacklogIntegral: status.Link.BacklogIntegral - previous.Link.BacklogIntegral,
	}
	if p.spec.Kind == KindPeer { // A cold client reads in place of a peer, so it adds bytes but no time.
		upload.Elapsed = elapsed
	}
	d.measured.Uploads = append(d.measured.Uploads, upload)
	for name, traffic := range status.Messages {
		earlier := previous.Messages[name]
		d.measured.CountSent(midpoint, name,
			report.Traffic{Bytes: traffic.Bytes - earlier.Bytes, Datagrams: traffic.Datagrams - earlier.Datagrams})
	}
	d.measured.PeakStoredBytes = max(d.measured.PeakStoredBytes, status.StoredBytes)
	d.measured.PeakNATMappings = max(d.measured.PeakNATMappings, status.Link.PeakMappings)
}

// recordResources keeps the CPU time of the first poll as a baseline, and samples the last poll.
func (d *driver) recordResources(p *process, status *Status) {
	if d.phase == history.PhaseAudit && p.countSlots() == 1 {
		d.measured.State.Add(status.State)
	}
	if status.MemoryBytes == 0 && status.CPUTime == 0 {
		return
	}
	if d.phase != history.PhaseAudit {
		p.baselineCPU, p.baselineAt = status.CPUTime, d.backend.Now()
		return
	}
	d.measured.GCPercent = status.GCPercent
	d.measured.Resources = append(d.measured.Resources, report.Resources{
		SlotCount: p.countSlots(), MemoryBytes: status.MemoryBytes,
		CPUShare: (status.CPUTime - p.baselineCPU).Seconds() / (d.backend.Now() - p.baselineAt).Seconds(),
	})
}

func (d *driver) logMeasurement(health report.Health) {
	if d.backend.Now() < d.nextProgressAt || d.shard.WorkerIndex() < 0 {
		return
	}
	lookups := report.SummarizeLookups(d.measured.Operations[d.loggedCount:])
	d.loggedCount = len(d.measured.Operations)
	d.logPeriodically("t=%v: %d peers; %v; %d groups, %d with a quorum, %d full; %d reconfigurations",
		health.Time, health.Peers, lookups, health.Groups, health.WithQuorum, health.Full, d.ring.Transitions.Reconfigurations)
}

// logPeriodically logs at most one line in each progressInterval, or about 100 in a long scenario.
func (d *driver) logPeriodically(format string, arguments ...any) {
	if now := d.backend.Now(); now >= d.nextProgressAt {
		d.nextProgressAt = now + max(progressInterval, d.scenario.Duration/100) - time.Second
		d.logProgress(format, arguments...)
	}
}
