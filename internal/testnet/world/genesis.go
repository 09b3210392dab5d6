package world

import (
	"fmt"
	"math"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/link"
)

const (
	maxBootstrapPeers = 12
	// genesisShare is the share of the peers that must register before the first groups are sampled.
	genesisShare = 0.98
	// The initial peers start at intervals of startInterval, but all within maxStartDuration.
	startInterval    = 5 * time.Millisecond
	maxStartDuration = 5 * time.Minute
	// ringTimeout limits the wait for active groups, in addition to the probation.
	ringTimeout = 15 * time.Minute
	// stragglerTimeout limits the wait for the last members once every group has a quorum.
	stragglerTimeout  = 30 * time.Second
	setupPollInterval = 4 * time.Second
)

// createPopulation adds the supervisor and the initial peers. Bootstrap peers are public.
func (d *driver) createPopulation() {
	d.addProcess(ProcessSpec{
		Kind: KindSupervisor, AllowGenesis: true, Profile: link.Profile{Site: d.allocateSite(""), Role: link.Supervisor},
	})
	peerCount := d.scenario.PeerCount()
	d.initialColluderCount = int(math.Round(d.scenario.Attack.Share * float64(peerCount)))
	for index := range peerCount - d.initialColluderCount {
		p := d.addHomeProcess(KindPeer, "")
		if index < min(maxBootstrapPeers, peerCount/4) {
			p.isBootstrap, p.spec.Profile.NAT = true, link.NAT{}
		}
	}
	for range d.initialColluderCount {
		d.colluders = append(d.colluders, d.addColluder())
	}
}

func (d *driver) buildNetwork() *ring.Network {
	options := d.scenario.Pollen
	network := &ring.Network{
		ID: deriveSeed("network", d.scenario.Seed, 0),
		Supervisor: ring.Contact{
			ID: identity.NewKey(d.setup.SupervisorSeed).ID(), Address: d.processes[SupervisorID].spec.Profile.Site.Address(0),
		},
		GroupSize: options.GroupSize,
		Timing: ring.Timing{
			ListInterval: options.ListInterval, Lease: options.Lease, Probation: options.Probation,
			ResizeDelay: options.ResizeDelay, Heartbeat: options.Heartbeat,
		},
	}
	connectedCount := 0
	for _, p := range d.processes {
		if p.isBootstrap {
			network.Bootstrap = append(network.Bootstrap, ring.Contact{Address: p.spec.Profile.Site.Address(0)})
		}
		if p.spec.Kind == KindPeer && p.spec.Profile.NAT.Type != link.UDPBlocked {
			connectedCount++
		}
	}
	network.GenesisPeers = int(math.Ceil(genesisShare * float64(connectedCount)))
	network.GenesisDepth = uint8(max(0, math.Round(math.Log2(float64(d.scenario.PeerCount())/float64(options.GroupSize)))))
	if options.GenesisDepth != nil {
		network.GenesisDepth = uint8(*options.GenesisDepth)
	}
	return network
}

// startNetwork starts the initial processes and calls onReady when the ring is active.
func (d *driver) startNetwork(onReady func()) {
	d.logProgress("starting %d peers, %d of them colluders, for %d groups of %d",
		d.scenario.PeerCount(), d.initialColluderCount, 1<<d.setup.Network.GenesisDepth, d.setup.Network.GroupSize)
	interval := min(startInterval, maxStartDuration/time.Duration(len(d.processes)))
	for index, p := range d.processes {
		d.backend.After(time.Duration(index)*interval, func() { d.startProcess(p) })
	}
	d.backend.After(time.Duration(len(d.processes))*interval, func() { d.waitForRing(onReady) })
}

// waitForRing polls the peers until every key has an active group.
func (d *driver) waitForRing(onReady func()) {
	deadline := d.backend.Now() + d.scenario.Pollen.Probation + ringTimeout
	lastIncompleteAt := d.backend.Now()
	var poll func()
	poll = func() {
		d.pollPeers(setupPollInterval, false, func() {
			health, now := d.observeRing(), d.backend.Now()
			registeredCount := len(d.filterProcesses(func(p *process) bool { return p.status.Registered }))
			summary := fmt.Sprintf("%d peers registered, %d groups, %d with a quorum, %d full",
				registeredCount, health.Groups, health.WithQuorum, health.Full)
			if !d.isRingCovered() || health.WithQuorum < health.Groups {
				lastIncompleteAt = now
			}
			switch {
			case lastIncompleteAt < now && (health.Full == health.Groups || now-lastIncompleteAt > stragglerTimeout):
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
