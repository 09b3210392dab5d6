package driver

import (
	"fmt"
	"math"
	"time"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/shard"
)

const (
	// A network has minBootstrapPeers, unless it is very small, or one for each peersPerBootstrapPeer.
	minBootstrapPeers     = 12
	peersPerBootstrapPeer = 750
	// minPeersPerWorker makes it all but certain that some peer of each machine gets a slot.
	minPeersPerWorker  = 16
	minLargeRingGroups = 64
	// genesisShare is the share of the peers that must register before the first groups are sampled.
	genesisShare = 0.98
	// workersPerEarlyLoss limits how far the allowance for lost machines lowers that share.
	workersPerEarlyLoss = 50
	// The initial peers start at intervals of startInterval, but all within maxStartDuration.
	startInterval    = 5 * time.Millisecond
	maxStartDuration = 90 * time.Second
	// ringTimeout limits the wait for active groups, in addition to the probation.
	ringTimeout = 15 * time.Minute
	// stragglerTimeout limits the wait for the last members once every group has a quorum.
	stragglerTimeout  = 30 * time.Second
	setupPollInterval = 4 * time.Second
	// assignmentTimeout is the time without a new slot after which a machine expects no more.
	assignmentTimeout = 7 * time.Second
)

// countInitialPeers returns the numbers of peers with which a machine starts.
func (d *driver) countInitialPeers(machine shard.Shard) (honestCount, colluderCount int) {
	peerCount := machine.CountItems(d.scenario.PeerCount())
	colluderCount = machine.Round(d.scenario.Attack.Share * float64(peerCount))
	return peerCount - colluderCount, colluderCount
}

func (d *driver) countBootstrapPeers() int {
	peerCount := d.scenario.PeerCount()
	return max(min(minBootstrapPeers, peerCount/4), peerCount/peersPerBootstrapPeer)
}

// createPopulation adds the supervisors, which only machine 0 starts, and the initial peers. The
// first peers of the workers are the bootstrap peers, and are public.
func (d *driver) createPopulation() {
	d.addProcess(ProcessSpec{
		Kind: KindSupervisor, AllowGenesis: true, Profile: link.Profile{Site: d.allocateSite(""), Role: link.Supervisor},
	})
	var honestCount int
	honestCount, d.initialColluderCount = d.countInitialPeers(d.shard)
	for index := range honestCount {
		p := d.addHomeProcess(KindPeer, "")
		if index < d.shard.CountItems(d.countBootstrapPeers()) {
			p.isBootstrap, p.spec.Profile.NAT = true, link.NAT{}
		}
	}
	for range d.initialColluderCount {
		d.colluders = append(d.colluders, d.addColluder())
	}
	for index := 1; index < d.scenario.Pollen.SupervisorCount && d.shard.Index == 0; index++ {
		d.addProcess(ProcessSpec{Kind: KindSupervisor, SupervisorIndex: index, Profile: link.Profile{Site: d.allocateSite(""), Role: link.Supervisor}})
	}
}

// listSupervisors returns the supervisor with index, or all if that is nil. Only machine 0 has any.
func (d *driver) listSupervisors(index *int) []*process {
	return d.filterProcesses(func(p *process) bool {
		return p.spec.Kind == KindSupervisor && d.shard.Index == 0 && (index == nil || *index == p.spec.SupervisorIndex)
	})
}

func (d *driver) getSupervisorContact(index int) ring.Contact {
	// Of several machines, the first has no peers.
	site := link.Site{Host: index * d.shard.MachineCount()}
	if d.shard.Index == 0 {
		site = d.listSupervisors(&index)[0].spec.Profile.Site
	}
	return ring.Contact{ID: d.setup.DeriveSupervisorKey(index).ID(), Address: site.Address(0)}
}

func (d *driver) buildNetwork() *ring.Network {
	options := d.scenario.Pollen
	network := &ring.Network{
		ID:         deriveSeed("network", d.scenario.Seed, 0),
		Supervisor: d.getSupervisorContact(0),
		GroupSize:  options.GroupSize,
		Timing: ring.Timing{
			ListInterval: options.ListInterval, Lease: options.Lease, Probation: options.Probation,
			ResizeDelay: options.ResizeDelay, Heartbeat: options.Heartbeat,
		},
	}
	for index := 1; index < options.SupervisorCount; index++ {
		network.ExtraSupervisors = append(network.ExtraSupervisors, d.getSupervisorContact(index))
	}
	for index := range d.countBootstrapPeers() {
		worker := d.shard.SelectWorker(index % d.shard.WorkerCount())
		site := link.Site{Host: worker.Globalize(1 + index/worker.WorkerCount())}
		network.Bootstrap = append(network.Bootstrap, ring.Contact{Address: site.Address(0)})
	}
	connectedShare := 1 - d.scenario.Network.NAT[string(link.UDPBlocked)]
	if d.shard.IsPartial() {
		lostCount := min(d.scenario.Expect.MaxMissingMachines, 1+d.shard.WorkerCount()/workersPerEarlyLoss, d.shard.WorkerCount()/4)
		connectedShare *= 1 - float64(lostCount)/float64(d.shard.WorkerCount())
	}
	network.GenesisPeers = int(math.Ceil(genesisShare * connectedShare * float64(d.scenario.PeerCount())))
	network.GenesisDepth = chooseGenesisDepth(d.scenario.PeerCount(), options.GroupSize)
	if options.GenesisDepth != nil {
		network.GenesisDepth = uint8(*options.GenesisDepth)
	}
	return network
}

// chooseGenesisDepth returns the depth to which a supervisor would have grown a large ring.
// A small ring gets about one slot for each peer, so that it has several groups.
func chooseGenesisDepth(peerCount, groupSize int) uint8 {
	groupCount := float64(peerCount) / float64(groupSize)
	if groupCount >= minLargeRingGroups {
		return uint8(math.Ceil(math.Log2(coordinator.SplitSlotsPerPeer * groupCount)))
	}
	return uint8(max(0, math.Round(math.Log2(groupCount))))
}

// startNetwork starts the initial processes and calls onReady when the ring is active.
func (d *driver) startNetwork(onReady func()) {
	d.logProgress("starting %d peers, %d of them colluders, for %d groups of %d",
		len(d.processes)-max(1, len(d.listSupervisors(nil))), d.initialColluderCount, 1<<d.setup.Network.GenesisDepth, d.setup.Network.GroupSize)
	interval := min(startInterval, maxStartDuration/time.Duration(d.scenario.PeerCount()))
	for _, p := range d.processes {
		delay := time.Duration(p.number) * interval
		if p.isColluder() && d.setup.Network.GenesisPeers < d.scenario.PeerCount() {
			// They have the highest numbers, and genesis does not wait for the last peers.
			delay /= 2
		}
		if p.spec.Kind == KindSupervisor {
			delay = 0
		}
		if p.spec.Kind != KindSupervisor || d.shard.Index == 0 {
			d.backend.After(delay, func() { d.startProcess(p) })
		}
	}
	d.backend.After(time.Duration(d.shard.Globalize(len(d.processes)))*interval, func() { d.waitForRing(onReady) })
}

// assessGenesis reports whether every key has a group that serves it, and whether all members are
// active. One of several machines knows only the slots of its own peers.
func (d *driver) assessGenesis() (isServing, isComplete bool, summary string) {
	registered := d.filterProcesses(func(p *process) bool { return p.status.Registered })
	if !d.shard.IsPartial() {
		health := d.observeRing()
		return d.isRingCovered() && health.WithQuorum == health.Groups, health.Full == health.Groups, fmt.Sprintf(
			"%d peers registered, %d groups, %d with a quorum, %d full", len(registered), health.Groups, health.WithQuorum, health.Full)
	}
	slotCount, activeCount := 0, 0
	for _, p := range registered {
		for _, membership := range p.status.Memberships {
			slotCount++
			if membership.Active {
				activeCount++
			}
		}
	}
	if slotCount > d.genesisSlotCount {
		d.genesisSlotCount, d.lastAssignedAt = slotCount, d.backend.Now()
	}
	isAssigned := d.backend.Now()-d.lastAssignedAt >= assignmentTimeout
	return isAssigned && 3*activeCount > 2*slotCount || d.shard.WorkerIndex() < 0, activeCount == slotCount, fmt.Sprintf(
		"%d peers registered, %d slots, %d active", len(registered), slotCount, activeCount)
}

// waitForRing polls the peers until every key has an active group.
func (d *driver) waitForRing(onReady func()) {
	deadline := d.backend.Now() + d.scenario.Pollen.Probation + ringTimeout
	lastIncompleteAt := d.backend.Now()
	var poll func()
	poll = func() {
		d.pollPeers(setupPollInterval, false, d.recordStatus, func() {
			now := d.backend.Now()
			isServing, isComplete, summary := d.assessGenesis()
			if !isServing {
				lastIncompleteAt = now
			}
			switch {
			case lastIncompleteAt < now && (isComplete || now-lastIncompleteAt > stragglerTimeout):
				d.logProgress("ring ready: %s", summary)
				onReady()
			case now > deadline:
				d.finish(fmt.Errorf("the ring is not active after %v: %s", now.Round(time.Second), summary))
			default:
				d.logPeriodically("waiting for the ring: %s", summary)
				d.backend.After(setupPollInterval/2, poll)
			}
		})
	}
	poll()
}
