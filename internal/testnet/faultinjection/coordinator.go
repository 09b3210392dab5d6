package faultinjection

import (
	"bytes"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// registrationDelay is the time that a peer needs to register and pass its probation.
	registrationDelay = 2 * heartbeat
)

// productSupervisor is the durable state of the product's supervisor. It samples fairly, so a run
// with it has no more colluders in all than one group tolerates.
type productSupervisor struct {
	key  *identity.Key
	disk *store.MemoryDisk
	// oldImage is a copy of the disk from after the creation of the ring, or nil.
	oldImage *store.Snapshot
	// abandoned is the directory that the latest restore has replaced, or nil.
	abandoned   *store.Snapshot
	wasRestored bool
	// store is that of the running process.
	store *store.Store
}

// createProductRing starts the product's supervisor, and runs without faults until the ring exists.
func (r *run) createProductRing(key *identity.Key) {
	r.product = &productSupervisor{key: key, disk: store.NewMemoryDisk(r.control)}
	r.startProductSupervisor(coordinator.AllowGenesis)
	r.isCalm = true
	r.waitUntil(convergenceTimeout, func() bool { return len(r.monitor.ListCurrent()) == 1<<r.genesisDepth })
	r.isCalm = false
}

func (r *run) startProductSupervisor(prepare func(*store.Store)) {
	r.supervisorHost = r.network.AddHost("supervisor", virtual.MakeAddress(supervisorIndex))
	r.product.disk.SetEnv(r.supervisorHost)
	opened, err := store.Open(r.product.disk)
	if err != nil {
		panic(fmt.Sprintf("open the disk of the supervisor: %v", err))
	}
	prepare(opened)
	started, err := coordinator.New(coordinator.Options{
		Env: r.supervisorHost, Network: r.loadNetworkFile(), OnNetworkUpdate: func() {}, Key: r.product.key, Store: opened,
	})
	if err != nil {
		panic(fmt.Sprintf("start the supervisor: %v", err))
	}
	r.supervisorHost.SetReceiver(started.Receive)
	r.product.store = opened
}

// namesLostStore reports whether config names a store of the supervisor that a restore has replaced.
func (r *run) namesLostStore(config *ring.Config) bool {
	orderer, _ := config.Orderer()
	return r.product != nil && r.product.wasRestored && !orderer.IsArbiter() &&
		!bytes.HasSuffix(r.product.store.State("supervisor/store-id"), orderer.Store[:])
}

// recordListSize notes the group size that the faults explain for a short list of the product's supervisor. A group may
// shrink to the number of peers that run. A partition is no reason to shrink.
func (r *run) recordListSize(m message.Message) {
	assignment, isAssignment := m.(*message.Assignment)
	if !isAssignment || r.product == nil || assignment.List == nil || int(assignment.List.Size) >= r.groupSize || assignment.List.Verify(r.ring) != nil {
		return
	}
	r.monitor.AllowShortList(assignment.List.Number, max(int(assignment.List.Size), min(r.groupSize, len(r.listSettled()))))
}

// listSettled returns the machines that have run for long enough to register.
func (r *run) listSettled() []*machine {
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

// crashSupervisor restarts the product's supervisor from its disk, or from its key alone.
func (r *run) crashSupervisor() bool {
	return r.restartSupervisor(func(disk *store.MemoryDisk) {
		if r.random.IntN(4) == 0 {
			r.product.abandon()
			disk.Restore(store.Snapshot{})
		}
	})
}

// restoreSupervisor restarts the product's supervisor from an earlier copy of its directory, or returns it to the directory
// that it has left.
func (r *run) restoreSupervisor() bool {
	return r.product != nil && r.product.oldImage != nil && r.restartSupervisor(func(disk *store.MemoryDisk) {
		original := r.product.abandoned
		r.product.abandon()
		if original != nil && r.random.IntN(2) == 0 {
			r.result.FaultCounts["supervisor_return"]++
			disk.Restore(*original)
		} else {
			disk.RestoreFiles(*r.product.oldImage)
		}
	})
}

// abandon keeps the present directory for a later return.
func (p *productSupervisor) abandon() { p.abandoned, p.wasRestored = new(p.disk.Snapshot()), true }

func (r *run) restartSupervisor(changeDisk func(*store.MemoryDisk)) bool {
	if r.product == nil || !r.supervisorHost.IsRunning() {
		return false
	}
	r.supervisorHost.Kill()
	r.product.disk.Crash()
	changeDisk(r.product.disk)
	r.repairLater(func() { r.startProductSupervisor(func(*store.Store) {}) })
	return true
}
