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

// operatorInterval is the time between two looks of the operator at the status.
const operatorInterval = 10 * heartbeat

// productSupervisor is the durable state of the product's supervisor. It samples fairly, so a run
// with it has no more colluders in all than one group tolerates.
type productSupervisor struct {
	key  *identity.Key
	disk *store.MemoryDisk
	// oldImage is a copy of the disk from after the creation of the ring, or nil.
	oldImage    *store.Snapshot
	minListSize int
	// restoredListNumber is above the numbers of the lists from before the latest restore. It is zero without one.
	restoredListNumber uint64
}

// createProductRing starts the product's supervisor, and runs without faults until the ring exists.
func (r *run) createProductRing(key *identity.Key) {
	r.product = &productSupervisor{key: key, disk: store.NewMemoryDisk(r.control), minListSize: r.groupSize}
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
// out the groups that have taken a list since the restore, whatever the status says.
func (r *run) recoverAfterRestore(supervisor *coordinator.Supervisor) {
	for _, group := range supervisor.Status().Groups {
		predatesRestore := func(config *ring.Config) bool {
			return config.Prefix.Overlaps(group.Ref.Prefix) && config.ListNumber < r.product.restoredListNumber
		}
		if strings.Contains(group.NextStep, "The supervisor was restored") && slices.ContainsFunc(r.monitor.ListCurrent(), predatesRestore) {
			supervisor.Recover(group.Ref.Prefix, 0, func(successor ring.Ref, err error) {
				r.log("operator ran ring recover", "successor", successor, "error", err)
			})
		}
	}
}

// recordListSize notes a list for which faults have left the product's supervisor fewer peers than a group. It cannot
// tell that from a small network, in which the colluders' share is beyond the assumptions.
func (r *run) recordListSize(m message.Message) {
	assignment, isAssignment := m.(*message.Assignment)
	if !isAssignment || r.product == nil || assignment.List == nil || assignment.List.Verify(r.ring) != nil {
		return
	}
	r.product.minListSize = min(r.product.minListSize, int(assignment.List.Size))
	r.monitor.SetGroupLimits(r.product.minListSize, r.colluderSlots)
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
