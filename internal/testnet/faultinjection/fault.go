package faultinjection

import (
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// maxFaultLength is above the time after which a group reports a stall.
	maxFaultLength = 7 * heartbeat
	maxClockOffset = 72 * time.Hour
)

// fault is one kind of fault. inject reports whether it was possible.
type fault struct {
	name   string
	inject func(*run) bool
}

var allFaults = []fault{
	{"crash", (*run).crashPeer},
	{"leave", (*run).stopPeer},
	{"pause", (*run).pausePeer},
	{"power_cut", (*run).cutPower},
	{"erased_disk", (*run).eraseDisks},
	{"old_disk", (*run).restoreOldDisk},
	{"restored_files", (*run).restoreFiles},
	{"partition", (*run).partitionNetwork},
	{"divided_group", (*run).divideGroup},
	{"address_change", (*run).changeAddresses},
	{"filter", (*run).filterSteps},
	{"hidden_decision", (*run).withholdDecision},
	{"stall", (*run).stallGroup},
	{"held_handoff", (*run).holdHandoff},
	{"lost_checkpoints", (*run).loseCheckpoints},
	{"clock_step", (*run).stepClock},
	{"client_clock_step", (*run).stepClientClock},
	{"client_pause", (*run).pauseClient},
	{"supervisor_outage", (*run).suspendSupervisor},
	{"supervisor_crash", (*run).crashSupervisor},
	{"supervisor_restore", (*run).restoreSupervisor},
	{"resize", (*run).resizeRing},
	{"reset", (*run).resetRange},
	{"majority_loss", (*run).eraseMajority},
}

// injectFault injects a random fault, now or at the next occurrence of a random protocol step.
func (r *run) injectFault() {
	if len(r.faults) == 0 {
		return
	}
	chosen := pickRandom(r.random, r.faults...)
	inject := func() {
		if !r.haveFaultsEnded && chosen.inject(r) {
			r.log("fault injected", "kind", chosen.name)
			r.result.FaultCounts[chosen.name]++
		}
	}
	if r.random.IntN(3) == 0 {
		inject()
		return
	}
	steps := pickRandom(r.random, stepSaved, stepSaved, stepPrevote, stepPrecommit, stepReady, stepRetire, stepPromise|stepReady, stepReset)
	r.triggers = append(r.triggers, trigger{steps, inject})
}

func (r *run) drawFaultLength() time.Duration {
	return r.drawDuration(pickRandom(r.random, heartbeat/8, heartbeat, maxFaultLength))
}

func (r *run) repairLater(repair func()) { r.repairAfter(r.drawFaultLength(), repair) }

// repairAfter calls repair after delay, or when the faults end if that is sooner.
func (r *run) repairAfter(delay time.Duration, repair func()) {
	repair = sync.OnceFunc(repair)
	r.pendingRepairs = append(r.pendingRepairs, repair)
	r.network.After(delay, repair)
}

func (r *run) repairAll() {
	r.log("faults end")
	r.haveFaultsEnded = true
	for _, repair := range r.pendingRepairs {
		repair()
	}
}

// withHonest calls inject for a random running honest machine, and reports whether there is one.
func (r *run) withHonest(inject func(*machine)) bool {
	m := r.pickHonest()
	if m != nil {
		inject(m)
	}
	return m != nil
}

func (r *run) crashAndRestart(m *machine) {
	r.crash(m)
	r.repairLater(func() { r.start(m) })
}

func (r *run) crashPeer() bool { return r.withHonest(r.crashAndRestart) }

func (r *run) stopPeer() bool {
	return r.withHonest(func(m *machine) {
		m.peer.Node.Leave()
		r.crashAndRestart(m)
	})
}

func (r *run) pausePeer() bool {
	return r.withHonest(func(m *machine) {
		host := m.peer.Host
		pickRandom(r.random, host.Pause, host.Suspend)()
		host.Logger().Info("paused")
		r.repairLater(host.Resume)
	})
}

// cutPower crashes all honest peers at once, and restarts them together.
func (r *run) cutPower() bool {
	victims := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.isColluder || m.peer == nil })
	for _, m := range victims {
		r.crash(m)
	}
	r.repairLater(func() {
		for _, m := range victims {
			r.start(m)
		}
	})
	return true
}

// eraseDisks replaces a few peers by new identities, as far as every group keeps an honest majority.
func (r *run) eraseDisks() (isInjected bool) {
	r.monitor.Sweep()
	for range 1 + r.random.IntN(r.groupSize/2) {
		m := r.pickHonest()
		if m == nil || r.isNeededForMajority(m) {
			continue
		}
		r.eraseDisk(m)
		isInjected = true
	}
	return isInjected
}

// eraseMajority erases as many peers as a reset from the survivors allows. It does so only near the end of the faults,
// because the range then waits for the operator.
func (r *run) eraseMajority() (isInjected bool) {
	if r.network.Now() < faultDuration*3/4 {
		return false
	}
	r.monitor.Sweep()
	for range r.groupSize {
		if m := r.pickHonest(); m != nil && len(r.listDependentConfigs(m.id, (*ring.Config).MinPromises)) == 0 {
			r.eraseDisk(m)
			isInjected = true
		}
	}
	return isInjected
}

// restoreFiles restarts a few peers from file-by-file backups, as far as every group keeps an honest
// majority. A peer detects that and takes a new identity, so it does not count against f.
func (r *run) restoreFiles() (isInjected bool) {
	r.monitor.Sweep()
	for range 1 + r.random.IntN(r.groupSize/2) {
		m := r.pickHonest()
		if m == nil || m.oldImage == nil || r.isNeededForMajority(m) {
			continue
		}
		r.log("files restored", "peer", m.index)
		r.crashAndRestart(m)
		m.disk.RestoreFiles(*m.oldImage)
		r.eraseIdentity(m.id)
		isInjected = true
	}
	return isInjected
}

func (r *run) eraseDisk(m *machine) {
	r.log("disk erased", "peer", m.index)
	r.eraseIdentity(m.id)
	r.crashAndRestart(m)
	m.disk.Restore(store.Snapshot{})
}

// restoreOldDisk restarts a peer from an earlier image of its disk. The disk counts against f,
// but only after a sweep: a peer that votes before it has caught up is never excused. A run with
// f colluders does this only near the end of its faults, because it then leaves the assumptions.
func (r *run) restoreOldDisk() bool {
	m := r.pickHonest()
	isWithinLimit := r.colluderSlots+r.oldDiskCount < r.getFaultLimit()
	// A group that has not grown yet tolerates fewer.
	if m == nil || r.isGrowing || m.oldImage == nil || !isWithinLimit && r.network.Now() < faultDuration-2*heartbeat {
		return false
	}
	r.monitor.Sweep() // The new fault must excuse nothing that happened before it.
	r.crash(m)
	m.disk.Restore(*m.oldImage)
	r.start(m)
	r.oldDiskCount++
	r.monitor.MarkOldDisk(m.id)
	return true
}

// saveDiskImage replaces the old image of a random peer, and sometimes that of the supervisor.
func (r *run) saveDiskImage() {
	for _, p := range r.products {
		if p.oldImage == nil || r.random.IntN(8) == 0 {
			p.oldImage = new(p.disk.Snapshot())
		}
	}
	r.withHonest(func(m *machine) {
		// A disk without the member key would be an erased disk, not an old one.
		if image := m.disk.Snapshot(); m.disk.Size() > 0 {
			m.oldImage = &image
		}
	})
}

func (r *run) addFilter(added *filter) bool { return r.addFilterFor(r.drawFaultLength(), added) }

func (r *run) addFilterFor(duration time.Duration, added *filter) bool {
	r.filters = append(r.filters, added)
	r.repairAfter(duration, func() { r.filters = slices.DeleteFunc(r.filters, func(f *filter) bool { return f == added }) })
	return true
}

// filterSteps drops or delays one or two protocol steps, at some or all endpoints.
func (r *run) filterSteps() bool {
	steps := pickRandom(r.random, messageSteps...)
	steps |= pickRandom(r.random, messageSteps...)
	return r.addFilter(&filter{
		matches:   steps.matches,
		receivers: pickRandom(r.random, allEndpoints, endpointSet(r.random.Uint64())),
		delay:     pickRandom(r.random, 0, 0, r.drawDuration(2*heartbeat)),
	})
}

// withholdDecision lets only one peer see the first precommits of each agreement, and nobody learn a
// decision from it. The others go on to later rounds with a new candidate list, and so with
// another value to propose: their locks alone protect the decision.
func (r *run) withholdDecision() bool {
	withheldRounds := map[message.Tag]uint64{}
	isWithheld := func(m message.Message) bool {
		update, isUpdate := m.(*message.Update)
		if !isUpdate {
			return classifyMessage(m) == stepConfiguration
		}
		return slices.ContainsFunc(listClaims(update), func(claim ring.Claim) bool {
			if claim.Kind == ring.ClaimPrecommit && withheldRounds[update.Tag] == 0 {
				withheldRounds[update.Tag] = claim.Round
				if r.supervisor != nil {
					clear(r.supervisor.lists)
				}
			}
			return claim.Kind == ring.ClaimPrecommit && claim.Round <= withheldRounds[update.Tag]
		})
	}
	return r.withHonest(func(m *machine) { r.addFilter(&filter{matches: isWithheld, receivers: allEndpoints.Without(m.index)}) })
}

func (r *run) stepClock() bool {
	if r.hasExpiry && (r.isGrowing || r.colluderSlots+r.wrongClockCount >= r.getFaultLimit()) {
		return false
	}
	r.wrongClockCount++
	return r.withHonest(func(m *machine) { m.peer.Host.SetClockOffset(r.drawDuration(2*maxClockOffset) - maxClockOffset) })
}

func (r *run) suspendSupervisor() bool {
	var host *virtual.Host
	if r.hasProductSupervisor {
		host = r.pickProductSupervisor().host
	} else {
		host = r.supervisor.host
	}
	host.Suspend()
	r.repairLater(host.Resume)
	return true
}

func (r *run) resizeRing() bool {
	if r.supervisor == nil {
		return false
	}
	r.supervisor.targetDepth = uint8(r.random.IntN(maxDepth + 1))
	return true
}

// ListFaults returns the names of all kinds of fault.
func ListFaults() (names []string) { return listFaultNames(allFaults) }

func listFaultNames(faults []fault) (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}
