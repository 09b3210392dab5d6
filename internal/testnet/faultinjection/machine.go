package faultinjection

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/invariant"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Each endpoint has an index below 64, which selects its address and its bit in an endpointSet.
// Peers come first.
const (
	firstClientIndex          = 48
	firstExtraSupervisorIndex = 56
	firstCommandIndex         = 60
	supervisorIndex           = 62
	controlIndex              = 63

	// spareCount is the number of honest peers beyond those that one group needs.
	spareCount     = 3
	bootstrapCount = 3
	// uploadLimit, in bytes per second, allows for a heartbeat that is five times the default rate.
	uploadLimit = 1 << 20
	// slowUploadLimit is too low for a leader to send the largest record to six members by itself.
	slowUploadLimit = 48_000
)

// machine is the disk and the address of one peer.
type machine struct {
	index      int
	isColluder bool
	disk       *store.MemoryDisk
	// router is nil if the machine declares its address.
	router *router
	// oldImage is a copy of the disk from earlier in the run, or nil.
	oldImage *store.Snapshot
	// id is the identity of the latest run.
	id identity.ID
	// peer is nil while the machine is down.
	peer *simulate.Peer
	// downUntil is the end of the latest time in which the machine was down, paused or only a client.
	downUntil time.Duration
}

func (m *machine) isRunning() bool { return m.peer != nil && m.peer.Host.IsRunning() }

func (m *machine) getAddress() netip.AddrPort { return virtual.MakeAddress(m.index) }

func (m *machine) getContact() ring.Contact {
	if m.router != nil {
		return m.peer.Node.Status().Contact
	}
	return ring.Contact{ID: m.peer.ID(), Address: m.getAddress()}
}

func (r *run) startNetwork() {
	host := r.network.AddHost("supervisor", virtual.MakeAddress(supervisorIndex))
	key := identity.GenerateKey(host.Random())
	r.rootKey = identity.GenerateKey(host.Random())
	r.ring = &ring.Network{
		ID: key.ID(), RootKey: r.rootKey.ID(), Supervisor: ring.Contact{ID: key.ID(), Address: host.Address()},
		GroupSize: r.groupSize, Timing: ring.DefaultTiming(),
	}
	r.ring.Timing.Heartbeat, r.ring.Timing.ListInterval = heartbeat, r.listInterval
	r.ring.Timing.Lease, r.ring.Timing.Probation, r.ring.Timing.ResizeDelay = faultDuration, heartbeat, 5*heartbeat
	if r.keepsFullGroups {
		r.ring.MinGroupSize = r.groupSize
	}
	for index := range bootstrapCount {
		r.ring.Bootstrap = append(r.ring.Bootstrap, ring.Contact{Address: virtual.MakeAddress(index)})
	}
	// One spare colluder lets a colluder's slot rotate to another colluder.
	honestCount, colluderCount := r.groupSize-r.colluderSlots+spareCount, r.colluderSlots+min(1, r.colluderSlots)
	if r.hasProductSupervisor {
		colluderCount = r.colluderSlots
		r.addProductSupervisors(key)
	}
	r.ring.GenesisPeers, r.ring.GenesisDepth = honestCount, r.genesisDepth
	if r.isGrowing {
		r.ring.GenesisPeers = minGroupSize
	}
	for index := range honestCount + colluderCount {
		m := &machine{index: index, isColluder: index >= honestCount, disk: store.NewMemoryDisk(r.control)}
		m.disk.SyncDelay = pickRandom(r.random, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
		m.router = r.drawRouter(m)
		r.machines = append(r.machines, m)
	}
	r.startMachines(r.machines[:honestCount], r.machines[honestCount:])
	if r.hasProductSupervisor {
		r.createProductRing()
	} else {
		r.supervisor = startSupervisor(r, host, key)
	}
}

// startMachines starts all machines, or at first only minGroupSize honest ones in a growing ring. A colluder
// joins that as soon as every group has grown enough to tolerate it.
func (r *run) startMachines(honest, colluders []*machine) {
	for rank, m := range honest {
		if r.isGrowing && rank >= minGroupSize {
			r.repairAfter(2*heartbeat+r.drawDuration(faultDuration/2), func() { r.start(m) })
		} else {
			r.start(m)
		}
	}
	for rank, m := range colluders {
		if !r.isGrowing || rank == 0 {
			r.start(m)
			continue
		}
		env.Repeat(r.control, sweepInterval, func() {
			if configs := r.monitor.ListCurrent(); len(configs) > 0 && !slices.ContainsFunc(configs, func(c *ring.Config) bool { return c.Size() <= 3*(rank+1) }) {
				r.start(m)
			}
		})
	}
}

// start starts m unless it is up.
func (r *run) start(m *machine) {
	if m.peer != nil {
		return
	}
	name := fmt.Sprintf("peer-%d", m.index)
	if m.isColluder {
		name = fmt.Sprintf("colluder-%d", m.index)
	}
	options := r.buildPeerOptions(name, m.index)
	options.Disk, options.IsColluder = m.disk, m.isColluder
	if m.router == nil {
		options.Node.PublicAddress = m.getAddress()
	} else {
		options.Node.IsLocalAddress = func(netip.Addr) bool { return m.router.natType == link.Public }
	}
	m.peer = mustStartPeer(options)
	if m.id != m.peer.ID() {
		// A crash before the first sync loses the member key too.
		r.eraseIdentity(m.id)
		m.id, m.oldImage = m.peer.ID(), nil
	}
	m.peer.Host.Logger().Info("started", "id", m.id)
	r.checkRestart(m)
	if m.isColluder {
		m.peer.Colluder.SetPlan(adversary.Plan{
			Strategies: r.tactics, Seed: r.result.Seed, TargetKeys: listTargetKeys(), FloodShare: 0.005,
			DelayMilliseconds: scenario.Distribution{{Probability: 0, Value: 100}, {Probability: 1, Value: 5000}},
		})
	}
}

func (r *run) buildPeerOptions(name string, index int) simulate.PeerOptions {
	host := r.network.AddHost(name, virtual.MakeAddress(index))
	wrapTransport := func(transport rpc.Transport) rpc.Transport {
		return &scheduledTransport{Transport: transport, run: r, host: host, index: index}
	}
	limit := uploadLimit
	if r.hasLargeValues {
		limit = slowUploadLimit
	}
	return simulate.PeerOptions{
		Node: node.Options{Network: r.loadNetworkFile(), OnNetworkUpdate: func() {}, UploadLimit: limit, WrapTransport: wrapTransport},
		Host: host, Monitor: r.monitor,
	}
}

// loadNetworkFile returns the network for a new process, whose file has no resets.
func (r *run) loadNetworkFile() *ring.Network {
	network := *r.ring
	network.Resets = nil
	return &network
}

// mustStartPeer panics if a peer cannot start, which the run reports as a violation.
func mustStartPeer(options simulate.PeerOptions) *simulate.Peer {
	peer, err := simulate.StartPeer(options)
	if err != nil {
		panic(fmt.Sprintf("start %s: %v", options.Host.Name(), err))
	}
	return peer
}

// crash stops m, and loses its unsynced writes, unless it is down.
func (r *run) crash(m *machine) {
	if m.peer != nil {
		m.peer.Host.Logger().Info("crashed")
		r.collectTacticCounts(m)
		m.peer.Crash()
		m.peer = nil
	}
}

func (r *run) collectTacticCounts(m *machine) {
	if m.peer != nil && m.isColluder {
		for name, count := range m.peer.Colluder.Counts() {
			r.result.TacticCounts[name] += count
		}
	}
}

// listRunning returns the machines that are neither down nor paused.
func (r *run) listRunning() []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return !m.isRunning() })
}

// pickHonest returns a random running honest machine, or nil.
func (r *run) pickHonest() *machine {
	honest := slices.DeleteFunc(r.listRunning(), func(m *machine) bool { return m.isColluder })
	if len(honest) == 0 {
		return nil
	}
	return pickRandom(r.random, honest...)
}

// countSurvivors returns the number of honest members of config that still have their disk.
func (r *run) countSurvivors(config *ring.Config) int {
	return invariant.CountMembers(config, func(id identity.ID) bool { return !r.erasedIDs[id] && !r.monitor.IsColluder(id) })
}
