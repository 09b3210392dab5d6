// Package registrationload loads real supervisor processes with many emulated peers and groups, over
// loopback UDP and in real time. It needs Linux, where all of 127.0.0.0/8 is local.
package registrationload

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

const (
	hourlyChurn = 0.15
	// stormShare of the peers are replaced within one lease, from the moment of the supervisor's crash.
	stormShare = 0.2
	// outagesPerLease makes the outage last a minute.
	outagesPerLease = 10
	// overdueListIntervals is the time between two lists after which a group asks for one.
	overdueListIntervals = 1.5
	maxSpeedup           = 200
	// setupInterval is the virtual time between two peers before the run, in which idle endpoints are released.
	setupInterval = 10 * time.Millisecond
)

// ErrLateList is wrapped by the error of a complete run in which a list was overdue.
var ErrLateList = errors.New("candidate list is late")

// Options configure Run.
type Options struct {
	// Executable is the pollen program, and Directory an empty directory for the data of the supervisors.
	Executable, Directory string
	// ShardCount is the number of goroutines that run the peers.
	PeerCount, ShardCount, SupervisorCount int
	// EmulatesOthers runs only the first supervisor as a process, with the load that it has among SupervisorCount.
	EmulatesOthers bool
	// Speedup divides the production intervals.
	Speedup    int
	Seed       uint64
	OnProgress func(Phase)
}

// Report holds the measurements of one run.
type Report struct {
	PeerCount  int     `json:"peer_count"`
	GroupCount int     `json:"group_count"`
	Speedup    int     `json:"speedup"`
	Phases     []Phase `json:"phases"`
}

type generator struct {
	options    Options
	network    *ring.Network
	groupCount int
	shards     []*shard
	// supervisors has the processes in the order of the network file.
	supervisors []*supervisorProcess
}

func (o Options) validate(network *ring.Network) error {
	minPeerCount, maxPeerCount := 2*ring.MaxGroupSize*o.ShardCount, admission.MaxEntries*o.SupervisorCount/network.GetShardSize()
	if o.ShardCount < 1 || o.PeerCount < minPeerCount || o.PeerCount > maxPeerCount || o.Speedup < 1 || o.Speedup > maxSpeedup {
		return fmt.Errorf("got %d shards, %d peers and speedup %d, expected at least 1, %d to %d, and 1 to %d",
			o.ShardCount, o.PeerCount, o.Speedup, minPeerCount, maxPeerCount, maxSpeedup)
	}
	// Each shard needs an emulated supervisor that survives the storm.
	if o.EmulatesOthers && (!network.IsSharded() || o.ShardCount > o.SupervisorCount-2) {
		return fmt.Errorf("got %d supervisors and %d shards, expected at least 4 supervisors, and 2 more than shards, to emulate all but one",
			o.SupervisorCount, o.ShardCount)
	}
	return nil
}

// Run starts the supervisors from their keys alone, and waits until every group has a list. It then kills one in a storm, and
// restarts it if it is alone. It fails if the next list of any group is overdue or a range shows an outage.
func Run(ctx context.Context, options Options) (Report, error) {
	if options.SupervisorCount < 1 || options.SupervisorCount > ring.MaxSupervisors {
		return Report{}, fmt.Errorf("got %d supervisors, expected 1 to %d", options.SupervisorCount, ring.MaxSupervisors)
	}
	network := &ring.Network{ID: [32]byte{1}, ExtraSupervisors: make([]ring.Contact, options.SupervisorCount-1)}
	if err := options.validate(network); err != nil {
		return Report{}, err
	}
	configureNetwork(network, options.Speedup)
	g := &generator{options: options, network: network, groupCount: 1 << (bits.Len(uint(options.PeerCount*6/5/ring.MaxGroupSize)) - 1)}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for index := range options.ShardCount {
		s, err := newShard(g.network, options.Seed, index, options.ShardCount)
		if err != nil {
			return Report{}, err
		}
		context.AfterFunc(ctx, func() { _ = s.socket.Close() }) // Nothing is buffered.
		g.shards = append(g.shards, s)
	}
	key, err := g.createSupervisors()
	if err != nil {
		return Report{}, err
	}
	for index, s := range g.shards {
		workers.Go(func() { g.populateShard(s, index, key) })
	}
	workers.Wait()
	for _, s := range g.shards {
		workers.Go(func() { s.run(ctx) })
	}
	return g.runPhases(ctx)
}

func configureNetwork(network *ring.Network, speedup int) {
	network.GroupSize, network.GenesisPeers, network.Timing = ring.MaxGroupSize, ring.MaxGroupSize, ring.DefaultTiming()
	timing := &network.Timing
	for _, interval := range []*time.Duration{&timing.ListInterval, &timing.Lease, &timing.Probation, &timing.ResizeDelay, &timing.Heartbeat} {
		*interval /= time.Duration(speedup)
	}
}

func (g *generator) populateShard(s *shard, shardIndex int, supervisorKey *identity.Key) {
	s.addRelays()
	for index := shardIndex; index < g.options.PeerCount; index += s.stride {
		s.online = append(s.online, s.joinPeer())
		s.clock.RunFor(setupInterval)
	}
	for _, p := range s.online {
		p.scheduleRegistration(s.drawDelay(g.network.Timing.Lease / 3))
	}
	for _, r := range s.remotes {
		r.startPolling()
	}
	for index := shardIndex; index < g.groupCount; index += s.stride {
		s.addGroup(keyspace.Prefix{}.Extend(uint64(index), uint8(bits.TrailingZeros(uint(g.groupCount)))), supervisorKey)
	}
	env.Repeat(s.host, time.Duration(float64(time.Hour)/hourlyChurn)/time.Duration(len(s.online)*g.options.Speedup), s.replacePeer)
}

func (g *generator) visitShards(visit func(*shard)) {
	for _, s := range g.shards {
		s.mutex.Lock()
		visit(s)
		s.mutex.Unlock()
	}
}

func (g *generator) runPhases(ctx context.Context) (Report, error) {
	defer func() {
		for _, s := range g.supervisors {
			s.kill()
		}
	}()
	for _, s := range g.supervisors {
		if err := s.start(ctx, g.options.Executable); err != nil {
			return Report{}, err
		}
	}
	timing := g.network.Timing
	phase, err := g.runPhase(ctx, "restore_from_key")
	report := Report{PeerCount: g.options.PeerCount, GroupCount: g.groupCount, Speedup: g.options.Speedup, Phases: []Phase{phase}}
	if err != nil {
		return report, err
	}
	g.visitShards(func(s *shard) {
		for range int(stormShare * float64(len(s.online))) {
			s.clock.After(s.drawDelay(timing.Lease), s.replacePeer)
		}
	})
	g.stopOneSupervisor()
	name := "loss_in_storm"
	if g.options.SupervisorCount == 1 {
		name = "restart_in_storm"
		time.Sleep(timing.Lease / outagesPerLease)
		if err := g.supervisors[0].start(ctx, g.options.Executable); err != nil {
			return report, err
		}
	}
	phase, err = g.runPhase(ctx, name)
	report.Phases = append(report.Phases, phase)
	if limit := overdueListIntervals * timing.ListInterval.Seconds(); err == nil && phase.MaxListGapSeconds > limit {
		err = fmt.Errorf("%w: a group waited %.0f s, limit is %.0f s", ErrLateList, phase.MaxListGapSeconds, limit)
	}
	if outageCount := report.Phases[0].OutageCount + phase.OutageCount; err == nil && outageCount > 0 {
		err = fmt.Errorf("a supervisor recorded outages of %d ranges, expected none", outageCount)
	}
	return report, err
}

// stopOneSupervisor stops the first process, or else the last emulated supervisor.
func (g *generator) stopOneSupervisor() {
	if !g.options.EmulatesOthers {
		g.supervisors[0].kill()
		return
	}
	lost := g.network.GetSupervisor(g.options.SupervisorCount - 1)
	g.visitShards(func(s *shard) {
		s.lostSupervisor = lost.ID
		if p := s.peersByAddress[lost.Address]; p != nil {
			p.crash()
		}
	})
}
