package driver

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	// routeSnapshotCount is the number of peers whose routes cold clients start with.
	routeSnapshotCount = 8
	// retryDelay separates the attempts of a join probe or an audit lookup.
	retryDelay = time.Second
)

// loadState holds the outstanding operations and the modifiers of the background load.
type loadState struct {
	operations     map[uint64]*operation
	operationCount uint64
	routeSnapshots [][]byte
	loadFactor     float64
	// ownerCrashShare is the share of the writes during which the writer is killed.
	ownerCrashShare float64
}

func (d *driver) startLoad() {
	load, from, until := &d.scenario.Load, -d.scenario.Warmup, d.scenario.Duration
	for _, p := range d.clients {
		d.startWatches(p)
	}
	d.repeatForClients(from, until, func() float64 { return load.LookupRate * d.loadFactor }, func(p *process, at time.Duration) {
		if d.drawBernoulli(load.ColdClientShare) {
			d.issueColdLookup(d.chooseLookupKey(), d.origin+at)
		} else {
			d.issueLookup(p, d.chooseLookupKey(), d.origin+at, 0, load.ApplicationRetries)
		}
	})
	d.repeatForClients(from, until, func() float64 { return load.WriteRate * d.loadFactor }, func(p *process, at time.Duration) {
		k := d.chooseWriteKey(p)
		d.issueWrite(p, k, d.origin+at)
		if secondDevice := d.chooseClient(p); p.isMultiDevice && secondDevice != nil {
			d.issueWrite(secondDevice, k, d.origin+at)
		}
	})
}

// repeatForClients runs a Poisson process for each online honest peer.
func (d *driver) repeatForClients(from, until time.Duration, getRate func() float64, fire func(p *process, at time.Duration)) {
	d.repeatPoisson(from, until, func() float64 { return getRate() * float64(len(d.clients)) }, func(at time.Duration) {
		if p := d.chooseClient(nil); p != nil {
			fire(p, at)
		}
	})
}

func (d *driver) getClientTags(p *process) report.Tag {
	isCutOff := slices.ContainsFunc(d.partitions, func(partition link.Partition) bool {
		return partition.Region == d.topology.Region(p.spec.Profile.Site.Host)
	})
	return report.TagAffected.If(isCutOff || d.backend.Now() < p.affectedUntil) | report.TagHardNAT.If(p.hasHardNAT())
}

func (d *driver) getKeyTags(k *key) report.Tag {
	return report.TagFlashCrowd.If(k.isFlashCrowd) | report.TagAttackTarget.If(k.isTarget) | report.TagPopular.If(k.isPopular) |
		report.TagOwnerOffline.If(k.owner.home != nil && !k.owner.home.isOnline()) |
		report.TagTargetGroup.If(d.setup.TargetKeys[0].Prefix(d.setup.Network.GenesisDepth).Contains(k.position))
}

func (d *driver) sendLookup(o *operation) {
	o.tags |= d.getClientTags(o.client) | d.getKeyTags(o.keys[0]) | report.TagAbsent.If(!o.keys[0].isSaved)
	isTraced := d.operationCount%traceInterval == 0
	d.sendRequest(o, Request{Action: ActionGet, Key: o.keys[0].position, Timeout: d.scenario.Load.LookupTimeout, IsTraced: isTraced})
}

// issueLookup starts a scored lookup, and up to retryCount more while it is unavailable.
func (d *driver) issueLookup(p *process, k *key, start time.Duration, tags report.Tag, retryCount int) {
	if d.phase == history.PhaseAudit {
		return
	}
	d.sendLookup(&operation{client: p, keys: []*key{k}, start: start, isScored: true, tags: tags, onDone: func(reply *Reply) {
		if retryCount > 0 && !reply.isAnswer() && p.isOnline() {
			d.issueLookup(p, k, d.backend.Now(), tags, retryCount-1)
		}
	}})
}

// issueFollowingLookup reads k from another peer than writer. Its start is strictly after the
// present, so that the checker orders it after a write that has just ended.
func (d *driver) issueFollowingLookup(writer *process, k *key) {
	if reader := d.chooseClient(writer); reader != nil {
		d.issueLookup(reader, k, d.backend.Now()+time.Nanosecond, 0, d.scenario.Load.ApplicationRetries)
	}
}

// issueColdLookup starts a new client process for one lookup.
func (d *driver) issueColdLookup(k *key, start time.Duration) {
	p := d.addHomeProcess(KindClient, "")
	if d.scenario.Load.ColdState.Choose(d.random.Float64()) == scenario.ColdWarmupSnapshot && len(d.routeSnapshots) > 0 {
		p.spec.Routes = d.routeSnapshots[d.random.IntN(len(d.routeSnapshots))]
	}
	d.startProcess(p)
	d.sendLookup(&operation{client: p, keys: []*key{k}, start: start, isScored: true, tags: report.TagCold, onDone: func(*Reply) {
		d.stopColdClient(p)
	}})
}

// stopColdClient accounts for the traffic of p, and then stops it.
func (d *driver) stopColdClient(p *process) {
	if !p.isRunning || d.isFinished {
		return
	}
	d.sendRequest(&operation{client: p, start: d.backend.Now(), onDone: func(reply *Reply) {
		if reply.isOK() {
			d.recordStatus(p, reply.Status)
		}
		d.stopProcess(p, true)
	}}, Request{Action: ActionStatus, Timeout: writeTimeout})
}

func (d *driver) saveRouteSnapshots() {
	for range min(routeSnapshotCount, len(d.clients)) {
		d.sendRequest(&operation{client: d.chooseClient(nil), start: d.backend.Now(), onDone: func(reply *Reply) {
			if reply.isOK() {
				d.routeSnapshots = append(d.routeSnapshots, reply.Routes)
			}
		}}, Request{Action: ActionRoutes, Timeout: writeTimeout})
	}
}

func (d *driver) issueLoginLookups(p *process) {
	for range int(math.Round(d.scenario.Load.LoginLookups.Draw(d.random))) {
		d.issueLookup(p, d.chooseLookupKey(), d.backend.Now(), report.TagLogin, d.scenario.Load.ApplicationRetries)
	}
}

// sendWrite starts a put. onDone runs after the key's state is updated.
func (d *driver) sendWrite(o *operation) {
	k := o.keys[0]
	k.isWritten = true
	o.tags = d.getClientTags(o.client) | d.getKeyTags(k)
	d.sendRequest(o, Request{Action: ActionPut, Drafts: []Draft{d.drawDraft(k)}, Timeout: writeTimeout})
}

// issueWrite starts a scored write, with its read-after-write lookup.
func (d *driver) issueWrite(p *process, k *key, start time.Duration) {
	o := &operation{client: p, keys: []*key{k}, start: start, isScored: true, onDone: func(reply *Reply) {
		if reply.isOK() && d.drawBernoulli(d.scenario.Load.ReadAfterWriteShare) {
			d.issueFollowingLookup(p, k)
		}
	}}
	if !p.isBootstrap && d.drawBernoulli(d.ownerCrashShare) {
		o.onAttempt = func() { d.crashWriter(p, k) }
	}
	d.sendWrite(o)
}

// crashWriter kills p within one median round trip of sending a record, and reads the key.
func (d *driver) crashWriter(p *process, k *key) {
	runCount, medianRTT := p.runCount, d.scenario.Network.RTTMilliseconds.Quantile(0.5)
	d.backend.After(scaleDuration(time.Millisecond, medianRTT*d.random.Float64()), func() {
		if p.isRunning && p.runCount == runCount {
			d.replacePeer(p, true)
			d.issueFollowingLookup(p, k)
		}
	})
}

// measureJoin writes a probe from a peer that has just started and reads it back, until both succeed.
func (d *driver) measureJoin(p *process) {
	if d.phase != history.PhaseMeasure {
		return
	}
	k, runCount, start := d.addKey(p, probeKind), p.runCount, d.backend.Now()
	join := &report.Operation{Start: d.getTime(), Tags: d.getClientTags(p)}
	d.measured.Joins = append(d.measured.Joins, join)
	var probe func()
	probe = func() {
		if !p.isOnline() || p.runCount != runCount || d.hasOutageSince(start) {
			join.IsAborted = true
			return
		}
		isRead := k.isSaved
		o := &operation{client: p, keys: []*key{k}, start: d.backend.Now(), onDone: func(reply *Reply) {
			switch {
			case d.isFinished:
			case !reply.isOK() || isRead && d.isRegistrationPending(p):
				d.backend.After(retryDelay, probe)
			case isRead:
				join.Succeeded, join.Latency = true, d.backend.Now()-start
			default:
				probe()
			}
		}}
		if isRead {
			d.sendLookup(o)
		} else {
			d.sendWrite(o)
		}
	}
	probe()
}

// startFlashCrowd adds lookups and writes on a few keys. With create_after_s, the keys are absent
// until then.
func (d *driver) startFlashCrowd(event *scenario.Event) {
	keys, end := d.chooseFlashCrowdKeys(event), d.getEnd(event)
	write := func(k *key, at time.Duration) {
		writer := k.owner.home
		if !writer.isOnline() || writer.isColluder() {
			writer = d.chooseClient(nil)
		}
		if writer != nil && at < d.scenario.Duration {
			d.issueWrite(writer, k, d.origin+at)
		}
	}
	createAt := event.At + event.CreateAfter
	for _, k := range keys {
		k.isFlashCrowd = true
		if k.owner.home == nil {
			continue
		}
		if !k.isSaved {
			d.scheduleAt(createAt, func() { write(k, createAt) })
		}
		d.repeatPoisson(createAt, end, func() float64 { return event.WriteRate }, func(at time.Duration) { write(k, at) })
	}
	d.repeatForClients(event.At, end, func() float64 { return event.LookupRate }, func(p *process, at time.Duration) {
		if k := keys[d.random.IntN(len(keys))]; event.ColdClientShare > 0 && d.drawBernoulli(event.ColdClientShare) {
			d.issueColdLookup(k, d.origin+at)
		} else {
			d.issueLookup(p, k, d.origin+at, 0, d.scenario.Load.ApplicationRetries)
		}
	})
}

func (d *driver) chooseFlashCrowdKeys(event *scenario.Event) (keys []*key) {
	kind := d.scenario.Records.FindKind(event.Keys)
	if kind < 0 && event.KeyCount == 0 {
		return d.targets
	}
	if kind < 0 {
		return d.targets[:min(event.KeyCount, len(d.targets))]
	}
	keyCount := max(1, event.KeyCount)
	for rank := 0; event.CreateAfter == 0 && rank < min(keyCount, d.catalogs[kind].size()); rank++ {
		keys = append(keys, d.getKey(kind, rank))
	}
	for honestCount, _ := d.countInitialPeers(d.shard); len(keys) < keyCount && honestCount > 0; {
		keys = append(keys, d.addKey(d.processes[1+d.random.IntN(honestCount)], kind))
	}
	return keys
}
