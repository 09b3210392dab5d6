package driver

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/scenario"
)

// affectedDuration is how long a peer stays affected after the end of an event that selected it.
const affectedDuration = 180 * time.Second

func (d *driver) scheduleEvents() {
	for index := range d.scenario.Events {
		event := &d.scenario.Events[index]
		start := d.prepareEvent(event)
		d.scheduleAt(event.At, func() {
			d.logProgress("event at %v: %s", event.At, event.Kind)
			start(event)
		})
	}
}

// prepareEvent schedules what must precede an event, and returns the function that starts it.
func (d *driver) prepareEvent(event *scenario.Event) func(*scenario.Event) {
	switch event.Kind {
	case scenario.EventSupervisorOutage:
		return d.prepareSupervisorOutage(event)
	case scenario.EventStateRestore:
		return d.prepareStateRestore(event)
	}
	return map[string]func(*scenario.Event){
		scenario.EventStorm:             d.startStorm,
		scenario.EventBootstrapOutage:   d.startBootstrapOutage,
		scenario.EventPartition:         d.startPartition,
		scenario.EventLinkStall:         d.startLinkStall,
		scenario.EventSuspend:           d.startSuspend,
		scenario.EventClockStep:         d.startClockStep,
		scenario.EventAddressChange:     d.startAddressChange,
		scenario.EventOwnerCrash:        d.startOwnerCrash,
		scenario.EventPopulationRamp:    d.startPopulationRamp,
		scenario.EventUplinkSaturation:  d.startUplinkSaturation,
		scenario.EventFlashCrowd:        d.startFlashCrowd,
		scenario.EventRequestFlood:      d.startRequestFlood,
		scenario.EventLoadSurge:         d.startLoadSurge,
		scenario.EventClientSurge:       d.startClientSurge,
		scenario.EventSupervisorSuspend: d.startSupervisorSuspend,
	}[event.Kind]
}

// getEnd returns the end of a lasting event. Without duration_s, it lasts until the audit.
func (d *driver) getEnd(event *scenario.Event) time.Duration {
	if event.Duration == 0 {
		return d.scenario.Duration
	}
	return event.End()
}

// listCandidates returns the online peers that event.Select names, in order of selection.
func (d *driver) listCandidates(event *scenario.Event) []*process {
	candidates := slices.Clone(d.clients)
	switch event.Select {
	case scenario.SelectRegion:
		candidates = slices.DeleteFunc(candidates, func(p *process) bool { return d.getRegion(p.spec.Profile.Site) != event.Region })
	case scenario.SelectColluders:
		candidates = d.filterProcesses(func(p *process) bool { return p.isOnline() && p.isColluder() })
	case scenario.SelectGroup:
		candidates = slices.DeleteFunc(d.listTargetMembers(), func(p *process) bool { return event.SpareColluders && p.isColluder() })
	}
	d.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	slices.SortStableFunc(candidates, compareColludersFirst)
	if event.Select == scenario.SelectLongestUptime {
		slices.SortStableFunc(candidates, func(a, b *process) int { return cmp.Compare(a.onlineSince, b.onlineSince) })
	}
	return candidates
}

func (d *driver) countSelected(event *scenario.Event, candidateCount int) int {
	return min(candidateCount, cmp.Or(event.MemberCount, d.shard.Round(event.Share*float64(candidateCount))))
}

// selectPeers returns the peers to which an event applies, and marks them as affected until end.
func (d *driver) selectPeers(event *scenario.Event, end time.Duration) []*process {
	candidates := d.listCandidates(event)
	selected := candidates[:d.countSelected(event, len(candidates))]
	d.markAffected(end, selected...)
	return selected
}

func (d *driver) markAffected(end time.Duration, peers ...*process) {
	for _, p := range peers {
		p.affectedUntil = max(p.affectedUntil, d.origin+end+affectedDuration)
	}
}

// spreadSteps runs stepCount steps at equal intervals over the duration of event.
func (d *driver) spreadSteps(event *scenario.Event, stepCount int, step func(index int)) {
	for index := range stepCount {
		d.scheduleAt(event.At+scaleDuration(event.Duration, (float64(index)+d.shard.Dither())/float64(stepCount)), func() { step(index) })
	}
}

// spreadDepartures calls depart for the first count candidates that are still running at their turn.
func (d *driver) spreadDepartures(event *scenario.Event, candidates []*process, count int, depart func(*process)) {
	d.markAffected(event.End(), candidates[:count]...)
	d.spreadSteps(event, count, func(int) {
		if index := slices.IndexFunc(candidates, func(p *process) bool { return p.isRunning }); index >= 0 {
			p := candidates[index]
			candidates = candidates[index+1:]
			depart(p)
			d.resetRefills()
			d.balanceColluders()
		}
	})
}

func (d *driver) startStorm(event *scenario.Event) {
	candidates := d.listCandidates(event)
	d.spreadDepartures(event, candidates, d.countSelected(event, len(candidates)), func(p *process) {
		willReturn := d.departPeer(p, d.drawBernoulli(event.CrashShare), event.ReturnShare)
		returnAt := event.End()
		if willReturn {
			returnAt = d.getTime() + d.drawSeconds(event.DowntimeSeconds)
		}
		isBalanced := p.isColluder() && !p.isSeeded
		if isBalanced {
			d.withheldCount++
		}
		d.scheduleAt(returnAt, func() {
			if willReturn {
				d.markAffected(returnAt, p)
				d.returnPeer(p, d.combineDiskFaults(event))
			}
			if isBalanced {
				d.withheldCount--
				d.colluders = append(d.colluders, p)
			}
			d.balanceColluders()
		})
	})
}

// combineDiskFaults returns the disk faults of a storm, which default to those of the churn.
func (d *driver) combineDiskFaults(event *scenario.Event) scenario.Departure {
	if event.DiskLossShare+event.DiskCorruptShare+event.DiskFullShare == 0 {
		return d.scenario.Churn.Departure
	}
	return event.Departure
}

// startPopulationRamp changes the number of honest peers linearly. Peers that it removes keep
// their disks, and a later ramp may bring them back.
func (d *driver) startPopulationRamp(event *scenario.Event) {
	peerCount := float64(d.shard.CountItems(d.scenario.PeerCount()))
	targetCount := event.TargetShare*peerCount - float64(d.initialColluderCount)
	if d.scenario.Attack.ShareBasis == scenario.BasisOnline {
		targetCount = event.TargetShare * peerCount * (1 - d.scenario.Attack.Share)
	}
	change := d.shard.Round(targetCount) - d.honestCount
	if change < 0 {
		candidates := slices.DeleteFunc(d.listCandidates(event), func(p *process) bool { return p.isBootstrap })
		d.spreadDepartures(event, candidates, min(-change, len(candidates)), func(p *process) {
			d.departPeer(p, d.drawBernoulli(d.scenario.Churn.CrashShare), 1)
			d.rampedOut = append(d.rampedOut, p)
		})
		return
	}
	d.spreadSteps(event, change, func(int) {
		if len(d.rampedOut) == 0 || d.drawBernoulli(event.NewIdentityShare) {
			d.markAffected(event.End(), d.addArrival(event.Region))
		} else {
			d.markAffected(event.End(), d.rampedOut[0])
			d.returnPeer(d.rampedOut[0], d.scenario.Churn.Departure)
			d.rampedOut = d.rampedOut[1:]
		}
		d.balanceColluders()
	})
}

func (d *driver) startOwnerCrash(event *scenario.Event) {
	d.ownerCrashShare += event.WriteShare
	d.scheduleAt(d.getEnd(event), func() { d.ownerCrashShare -= event.WriteShare })
}

func (d *driver) startLoadSurge(event *scenario.Event) {
	d.loadFactor *= event.Factor
	d.scheduleAt(d.getEnd(event), func() { d.loadFactor /= event.Factor })
}

// startClientSurge adds lookups at the first bootstrap peer, which has no background churn. It
// takes the keys of a kind in turn, because concurrent lookups of one key would share a read.
func (d *driver) startClientSurge(event *scenario.Event) {
	if d.shard.WorkerIndex() != 0 {
		return
	}
	p, kind, rank := d.processes[SupervisorID+1], d.scenario.Records.FindKind(event.Keys), 0
	d.markAffected(d.getEnd(event), p)
	d.repeatPoisson(event.At, d.getEnd(event), func() float64 { return event.LookupRate }, func(at time.Duration) {
		if p.isOnline() {
			rank = (rank + 1) % d.catalogs[kind].size()
			d.issueLookup(p, d.getKey(kind, rank), d.origin+at, 0, d.scenario.Load.ApplicationRetries)
		}
	})
}
