package driver

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/link"
)

// process is one peer, client or supervisor, across its restarts.
type process struct {
	spec ProcessSpec
	// number is unique among all machines, unlike the ProcessID. It is also the index of an owner.
	number int
	// runCount is the number of starts so far.
	runCount            int
	isRunning, isPaused bool
	isBootstrap         bool
	// isSeeded marks a colluder that was placed in the target group, outside attack.share.
	isSeeded bool
	// hasDiskFault is set during a run that may fail because of an injected disk fault.
	hasDiskFault bool
	// onlineSince is negative for a session that began before the run.
	onlineSince   time.Duration
	affectedUntil time.Duration
	cancelSession env.Cancel
	// clientIndex is the index in population.clients, while the process is in that list.
	clientIndex int
	operations  []*operation
	watches     []*watch

	// status is the last status of this run, and statusAt its time or else the start time.
	status   Status
	statusAt time.Duration
	// baselineCPU is the CPU time at baselineAt: the start of the measurement or of this run.
	baselineCPU, baselineAt time.Duration

	isMultiDevice bool
	// ownedKeys holds the keys of the owner whose home this is, by kind.
	ownedKeys map[int][]*key
}

func (p *process) isColluder() bool { return p.spec.Profile.Role == link.Colluder }

func (p *process) isOnline() bool { return p.isRunning && !p.isPaused }

func (p *process) isHonestPeer() bool { return p.spec.Kind == KindPeer && !p.isColluder() }

// getClientName names the current run, because a client forgets its reads when it restarts.
func (p *process) getClientName() string {
	if p.runCount == 1 {
		return fmt.Sprintf("p%d", p.number)
	}
	return fmt.Sprintf("p%d.%d", p.number, p.runCount)
}

// population holds the processes of a run.
type population struct {
	// processes is indexed by ProcessID.
	processes []*process
	// clients are the honest peers that are online.
	clients []*process
	// honestCount is the number of running honest peers, paused ones included.
	honestCount int
	hostCount   int
	// returning holds the departed peers that a later arrival may bring back.
	returning []returningPeer
}

func (d *driver) addProcess(spec ProcessSpec) *process {
	spec.ID = ProcessID(len(d.processes))
	p := &process{spec: spec, number: d.shard.Globalize(len(d.processes))}
	d.processes = append(d.processes, p)
	return p
}

func (d *driver) filterProcesses(accept func(*process) bool) (accepted []*process) {
	for _, p := range d.processes {
		if accept(p) {
			accepted = append(accepted, p)
		}
	}
	return accepted
}

// chooseClient returns a random online honest peer other than excluded, or nil.
func (d *driver) chooseClient(excluded *process) *process {
	if len(d.clients) == 0 || (len(d.clients) == 1 && d.clients[0] == excluded) {
		return nil
	}
	for {
		if p := d.clients[d.random.IntN(len(d.clients))]; p != excluded {
			return p
		}
	}
}

// setState records a start, stop, pause or resume in the lists of the population.
func (d *driver) setState(p *process, isRunning, isPaused bool) {
	wasOnline, wasRunning := p.isOnline(), p.isRunning
	p.isRunning, p.isPaused = isRunning, isPaused
	if !p.isHonestPeer() {
		return
	}
	if isRunning && !wasRunning {
		d.honestCount++
	} else if wasRunning && !isRunning {
		d.honestCount--
	}
	if p.isOnline() && !wasOnline {
		p.clientIndex, d.clients = len(d.clients), append(d.clients, p)
	} else if wasOnline && !p.isOnline() {
		last := d.clients[len(d.clients)-1]
		d.clients[p.clientIndex], last.clientIndex = last, p.clientIndex
		d.clients = d.clients[:len(d.clients)-1]
	}
}

func (d *driver) startProcess(p *process) {
	if p.isRunning {
		return
	}
	p.runCount++
	p.status, p.statusAt, p.onlineSince = Status{}, d.backend.Now(), d.backend.Now()
	p.baselineCPU, p.baselineAt = 0, d.backend.Now()
	d.setState(p, true, false)
	p.spec.Conditions.Partitions = d.partitions
	d.backend.Start(p.spec)
	p.spec.AllowGenesis, p.spec.Routes = false, nil
	if p.isHonestPeer() && d.phase != history.PhasePreload {
		d.scheduleDeparture(p, d.drawUptime())
		d.issueLoginLookups(p)
		d.startWatches(p)
		d.measureJoin(p)
	}
}

func (d *driver) stopProcess(p *process, isCrash bool) {
	if !p.isRunning {
		return
	}
	if isCrash || p.isPaused {
		d.backend.Kill(p.spec.ID)
	} else {
		d.backend.Stop(p.spec.ID)
	}
	d.markStopped(p)
}

func (d *driver) markStopped(p *process) {
	d.setState(p, false, false)
	p.hasDiskFault = false
	p.cancelSession.Stop()
	d.abortOperations(p)
	p.watches = nil
}

// changeConditions applies change to the link faults of p, which outlast restarts.
func (d *driver) changeConditions(p *process, change func(*link.Conditions)) {
	p.spec.Conditions.Stalls = slices.Clone(p.spec.Conditions.Stalls)
	change(&p.spec.Conditions)
	if p.isRunning {
		d.backend.SetConditions(p.spec.ID, p.spec.Conditions)
	}
}

// OnFailure implements Listener.
func (d *driver) OnFailure(id ProcessID, err error) {
	p := d.processes[id]
	err = fmt.Errorf("process %s failed: %w", p.getClientName(), err)
	switch {
	case d.phase == history.PhasePreload:
		d.finish(err)
	case p.hasDiskFault:
		d.measured.Population.DiskFaultExits++
	default:
		d.logProgress("%v", err)
		d.measured.ProcessFailures = append(d.measured.ProcessFailures, err.Error())
	}
	if p.isRunning {
		d.stopProcess(p, true)
	}
}
