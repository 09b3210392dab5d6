package faultinjection

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// registrationDelay is the time that a peer needs to register and pass its probation.
	registrationDelay = 2 * heartbeat
)

// productSupervisor is one of the product's supervisors, across its restarts. They sample fairly, so a run
// with them has no more colluders in all than one group tolerates.
type productSupervisor struct {
	index int
	key   *identity.Key
	host  *virtual.Host
	disk  *store.MemoryDisk
	// oldImage is a copy of the disk from after the creation of the ring, or nil.
	oldImage *store.Snapshot
	// abandoned is the directory that the latest restore has replaced, or nil.
	abandoned   *store.Snapshot
	wasRestored bool
	// process is the latest one, and store its store.
	process *coordinator.Supervisor
	store   *store.Store
}

// addProductSupervisors lists the supervisors in the network file. The first has key.
func (r *run) addProductSupervisors(key *identity.Key) {
	r.products = []*productSupervisor{{index: supervisorIndex, key: key, disk: store.NewMemoryDisk(r.control)}}
	for offset := range r.supervisorCount - 1 {
		p := &productSupervisor{index: firstExtraSupervisorIndex + offset, key: identity.GenerateKey(r.random), disk: store.NewMemoryDisk(r.control)}
		r.products = append(r.products, p)
		r.ring.ExtraSupervisors = append(r.ring.ExtraSupervisors, ring.Contact{ID: p.key.ID(), Address: virtual.MakeAddress(p.index)})
	}
}

// createProductRing starts the product's supervisors, and runs without faults until the ring exists.
func (r *run) createProductRing() {
	r.startProductSupervisor(r.products[0], coordinator.AllowGenesis)
	for _, p := range r.products[1:] {
		r.startProductSupervisor(p, func(*store.Store) {})
	}
	r.haveFaultsEnded = true
	r.waitUntil(convergenceTimeout, func() bool { return len(r.monitor.ListCurrent()) == 1<<r.genesisDepth })
	r.haveFaultsEnded = false
}

func (r *run) startProductSupervisor(p *productSupervisor, prepare func(*store.Store)) {
	p.host = r.network.AddHost(fmt.Sprint("supervisor-", slices.Index(r.products, p)), virtual.MakeAddress(p.index))
	p.disk.SetEnv(p.host)
	opened, err := store.Open(p.disk)
	if err != nil {
		panic(fmt.Sprintf("open the disk of the supervisor: %v", err))
	}
	prepare(opened)
	started, err := coordinator.New(coordinator.Options{
		Env: p.host, Network: r.loadNetworkFile(), OnNetworkUpdate: func() {}, Key: p.key, Store: opened,
	})
	if err != nil {
		panic(fmt.Sprintf("start the supervisor: %v", err))
	}
	p.host.SetReceiver(started.Receive)
	p.process, p.store = started, opened
}

// pickProductSupervisor returns nil in a run without them.
func (r *run) pickProductSupervisor() *productSupervisor {
	if len(r.products) == 0 {
		return nil
	}
	return pickRandom(r.random, r.products...)
}

// namesLostStore reports whether config names a store of a supervisor that a restore has replaced.
func (r *run) namesLostStore(config *ring.Config) bool {
	orderer, _ := config.Orderer()
	hasStore := func(p *productSupervisor) bool {
		return bytes.HasSuffix(p.store.State("supervisor/store-id"), orderer.Store[:])
	}
	wasRestored := slices.ContainsFunc(r.products, func(p *productSupervisor) bool { return p.wasRestored })
	return wasRestored && !orderer.IsArbiter() && !slices.ContainsFunc(r.products, hasStore)
}

// confirmRestoredSupervisors follows the advice of the status if no range accepts writes.
// The reset has no flag, so it must lose nothing.
func (r *run) confirmRestoredSupervisors() {
	var advised []keyspace.Prefix
	for _, p := range r.products {
		for _, g := range p.process.Status().Groups {
			if g.Health == coordinator.HealthOK || g.Health == coordinator.HealthDegraded {
				return
			}
			if strings.Contains(g.Cause, "grants no write lease") {
				advised = append(advised, g.Ref.Prefix)
			}
		}
	}
	if len(advised) > 0 && len(r.commands) == 0 {
		r.result.OutcomeCounts["reset_to_confirm"]++
		r.startCommand(loader.Request{Prefixes: advised[:1]})
	}
}

// recordListSize notes the group size that the faults explain for a short list of the product's supervisor. A group may
// shrink to the number of peers that run. A partition is no reason to shrink.
func (r *run) recordListSize(m message.Message) {
	assignment, isAssignment := m.(*message.Assignment)
	if !isAssignment || !r.hasProductSupervisor || assignment.List == nil || int(assignment.List.Size) >= r.groupSize || assignment.List.Verify(r.ring) != nil {
		return
	}
	r.monitor.AllowShortList(assignment.List.Number, max(int(assignment.List.Size), min(r.groupSize, len(r.listStable()))))
}

// listStable returns the machines that have run for long enough to register.
func (r *run) listStable() []*machine {
	return slices.DeleteFunc(r.listRunning(), func(m *machine) bool { return r.network.Now() < m.downUntil+registrationDelay })
}

// recordDownMachines updates downUntil.
func (r *run) recordDownMachines() {
	for _, m := range r.machines {
		if !m.isRunning() {
			m.downUntil = max(m.downUntil, r.network.Now())
		}
	}
}

// crashSupervisor restarts one of the product's supervisors from its disk, or from its key alone.
func (r *run) crashSupervisor() bool {
	p := r.pickProductSupervisor()
	return p != nil && r.restartSupervisor(p, func() {
		if r.random.IntN(4) == 0 {
			p.abandon()
			p.disk.Restore(store.Snapshot{})
		}
	})
}

// restoreSupervisor restarts one of the product's supervisors from an earlier copy of its directory, or returns it to the
// directory that it has left.
func (r *run) restoreSupervisor() bool {
	p := r.pickProductSupervisor()
	return p != nil && p.oldImage != nil && r.restartSupervisor(p, func() {
		original := p.abandoned
		p.abandon()
		if original != nil && r.random.IntN(2) == 0 {
			r.result.FaultCounts["supervisor_return"]++
			p.disk.Restore(*original)
		} else {
			p.disk.RestoreFiles(*p.oldImage)
		}
	})
}

// abandon keeps the present directory for a later return.
func (p *productSupervisor) abandon() { p.abandoned, p.wasRestored = new(p.disk.Snapshot()), true }

func (r *run) restartSupervisor(p *productSupervisor, changeDisk func()) bool {
	if !p.host.IsRunning() {
		return false
	}
	p.host.Kill()
	p.disk.Crash()
	changeDisk()
	r.repairLater(func() { r.startProductSupervisor(p, func(*store.Store) {}) })
	return true
}
