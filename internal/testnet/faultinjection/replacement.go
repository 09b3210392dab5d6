package faultinjection

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
)

// replaceAllPeers gives each honest machine an empty disk, one at a time and the spare ones first. No list is due meanwhile,
// so the product's supervisors must notice that the candidates have left. Each group must be full again after each step.
func (r *run) replaceAllPeers() {
	r.log("replacement starts")
	// A list of fewer than two groups is short from the start.
	for len(r.machines) < 2*r.groupSize+r.colluderSlots {
		r.addMachine()
	}
	r.runFor(registrationDelay + 2*r.listInterval)
	r.ring.Timing.ListInterval = 24 * time.Hour
	for _, p := range r.products {
		p.host.Kill()
		p.disk.Crash()
		r.startProductSupervisor(p, func(*store.Store) {})
	}
	r.runFor(2 * r.ring.Timing.Lease)

	isMember := func(m *machine) bool {
		return slices.ContainsFunc(r.monitor.ListCurrent(), func(config *ring.Config) bool { return config.FindSlot(m.id) >= 0 })
	}
	pending := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.isColluder })
	for len(pending) > 0 && r.monitor.Findings().IsEmpty() {
		index := max(0, slices.IndexFunc(pending, func(m *machine) bool { return !isMember(m) }))
		m := pending[index]
		pending = slices.Delete(pending, index, index+1)
		wasMember := isMember(m)
		r.eraseDisk(m)
		if wasMember {
			r.reportUnavailability("no replacement", r.waitForConvergence())
			r.countSuccess("member_replaced", nil)
		}
	}
	r.checkService()
}

// addMachine starts an honest machine with an empty disk.
func (r *run) addMachine() {
	added := &machine{index: len(r.machines), disk: store.NewMemoryDisk(r.control)}
	r.machines = append(r.machines, added)
	r.start(added)
}
