package faultinjection

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// operatorInterval is the time between two looks of the operator at the status.
	operatorInterval = 10 * heartbeat
	// operatorDelay is the time after the faults for which the operator waits for an automatic recovery, as the status advises.
	operatorDelay = 3 * time.Minute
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
	// restoredListNumber is above the numbers of the lists from before the latest restore. It is zero without one.
	restoredListNumber uint64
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
	started, err := coordinator.New(coordinator.Options{Env: r.supervisorHost, Network: r.ring, Key: r.product.key, Store: opened})
	if err != nil {
		panic(fmt.Sprintf("start the supervisor: %v", err))
	}
	r.supervisorHost.SetReceiver(started.Receive)
	env.Repeat(r.supervisorHost, operatorInterval, func() { r.recoverAfterRestore(started) })
}

// recoverAfterRestore is the operator's part in a recovery that a restored supervisor does not order by itself. It leaves
// out the groups that have taken a list since the restore, whatever the status says. It also acts beside an arbiter without a majority.
func (r *run) recoverAfterRestore(supervisor *coordinator.Supervisor) {
	for _, group := range supervisor.Status().Groups {
		predatesRestore := func(config *ring.Config) bool {
			return config.Prefix.Overlaps(group.Ref.Prefix) && config.ListNumber < r.product.restoredListNumber
		}
		isLeftByRestore := strings.Contains(group.NextStep, "The supervisor was restored") && slices.ContainsFunc(r.monitor.ListCurrent(), predatesRestore)
		lacksArbiter := r.network.Now() > faultDuration+operatorDelay && strings.Contains(group.NextStep, "ring recover") && r.lacksMajority(group.Ref.Prefix.NextKey())
		if isLeftByRestore || lacksArbiter {
			supervisor.Recover(group.Ref.Prefix, 0, func(successor ring.Ref, err error) {
				r.log("operator ran ring recover", "successor", successor, "error", err)
			})
		}
	}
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
			disk.Restore(store.Snapshot{})
			r.recordRestore()
		}
	})
}

// restoreSupervisor restarts the product's supervisor from an earlier copy of its directory.
func (r *run) restoreSupervisor() bool {
	return r.product != nil && r.product.oldImage != nil && r.restartSupervisor(func(disk *store.MemoryDisk) {
		disk.RestoreFiles(*r.product.oldImage)
		r.recordRestore()
	})
}

// recordRestore relies on list numbers that follow the clock in milliseconds. Lists of the same moment can be a little ahead.
func (r *run) recordRestore() {
	r.product.restoredListNumber = uint64(r.network.WallTime().Add(time.Second).UnixMilli())
}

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
