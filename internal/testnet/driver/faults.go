package driver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
)

// faultState holds the state that events share.
type faultState struct {
	partitions []link.Partition
	imageCount int
	// rampedOut holds the peers that a population ramp removed.
	rampedOut []*process
}

var directions = map[string]link.Direction{
	"": link.Both, scenario.DirectionBoth: link.Both, scenario.DirectionInbound: link.Inbound, scenario.DirectionOutbound: link.Outbound,
}

// removeFirst returns a copy of items without the first occurrence of item.
func removeFirst[T comparable](items []T, item T) []T {
	index := slices.Index(items, item)
	return slices.Concat(items[:index], items[index+1:])
}

// scheduleImage saves the disks of the processes that choose returns, state_age_s before event.
func (d *driver) scheduleImage(event *scenario.Event, choose func() []*process) (image int) {
	if oldestAge := event.At + d.scenario.Warmup; event.StateAge > oldestAge {
		d.measured.Notes = append(d.measured.Notes, fmt.Sprintf(
			"%s at %v: the disk image is %v old instead of %v, because it was saved when the warm-up started",
			event.Kind, event.At, oldestAge, event.StateAge))
	}
	d.imageCount++
	image = d.imageCount
	d.scheduleAt(event.At-event.StateAge, func() {
		for _, p := range choose() {
			d.backend.SaveDisk(p.spec.ID, image)
		}
	})
	return image
}

func (d *driver) prepareSupervisorOutage(event *scenario.Event) func(*scenario.Event) {
	supervisors, image := d.listSupervisors(event.SupervisorIndex), 0
	if event.State == scenario.StateBackup && len(supervisors) > 0 {
		image = d.scheduleImage(event, func() []*process { return supervisors })
	}
	return func(*scenario.Event) {
		for _, supervisor := range supervisors {
			d.stopProcess(supervisor, true)
			switch event.State {
			case scenario.StateBackup:
				d.backend.RestoreDisk(supervisor.spec.ID, image)
			case scenario.StateKeyOnly:
				d.backend.DamageDisk(supervisor.spec.ID, DiskErased)
			}
			d.scheduleAt(d.getEnd(event), func() { d.startProcess(supervisor) })
		}
	}
}

func (d *driver) prepareStateRestore(event *scenario.Event) func(*scenario.Event) {
	var selected []*process
	image := d.scheduleImage(event, func() []*process {
		candidates := d.listCandidates(event)
		selected = candidates[:d.countSelected(event, len(candidates))]
		return selected
	})
	return func(*scenario.Event) {
		d.markAffected(event.End(), selected...)
		d.spreadSteps(event, len(selected), func(index int) {
			if p := selected[index]; p.isRunning {
				d.stopProcess(p, true)
				d.backend.RestoreDisk(p.spec.ID, image)
				d.startProcess(p)
			}
		})
	}
}

func (d *driver) startBootstrapOutage(event *scenario.Event) {
	peers := d.filterProcesses(func(p *process) bool { return p.isBootstrap && p.isRunning })
	for _, p := range peers[:d.countSelected(event, len(peers))] {
		d.markAffected(d.getEnd(event), p)
		d.stopProcess(p, true)
		d.scheduleAt(d.getEnd(event), func() { d.startProcess(p) })
	}
}

func (d *driver) startPartition(event *scenario.Event) {
	partition := link.Partition{
		Region: d.findRegion(event.Region), Direction: directions[event.Direction],
		ColludersBridge: event.ColludersBridge, SupervisorInside: event.SupervisorSide == scenario.SideRegion,
	}
	setPartitions := func(partitions []link.Partition) {
		d.partitions = partitions
		for _, p := range d.processes {
			d.changeConditions(p, func(conditions *link.Conditions) { conditions.Partitions = partitions })
			if d.topology.Region(p.spec.Profile.Site.Host) == partition.Region {
				d.markAffected(d.getEnd(event), p)
			}
		}
	}
	setPartitions(append(slices.Clone(d.partitions), partition))
	d.scheduleAt(d.getEnd(event), func() { setPartitions(removeFirst(d.partitions, partition)) })
}

// applyConditions changes the link of p until the end of event.
func (d *driver) applyConditions(event *scenario.Event, p *process, apply, revert func(*link.Conditions)) {
	d.changeConditions(p, apply)
	d.scheduleAt(d.getEnd(event), func() { d.changeConditions(p, revert) })
}

// startLinkStall stalls the links continuously if the event has no period.
func (d *driver) startLinkStall(event *scenario.Event) {
	for _, p := range d.selectPeers(event, d.getEnd(event)) {
		stall := link.Stall{Direction: directions[event.Direction], Length: cmp.Or(event.Stall, time.Second), Period: cmp.Or(event.Period, time.Second)}
		stall.Phase = scaleDuration(stall.Period, d.random.Float64())
		d.applyConditions(event, p,
			func(conditions *link.Conditions) { conditions.Stalls = append(conditions.Stalls, stall) },
			func(conditions *link.Conditions) { conditions.Stalls = removeFirst(conditions.Stalls, stall) })
	}
}

func (d *driver) startUplinkSaturation(event *scenario.Event) {
	queue := scaleDuration(time.Millisecond, cmp.Or(event.QueueMilliseconds, d.scenario.Network.UplinkQueueMilliseconds))
	saturation := link.Saturation{Utilization: event.Utilization, Queue: queue}
	for _, p := range d.selectPeers(event, d.getEnd(event)) {
		d.applyConditions(event, p,
			func(conditions *link.Conditions) { conditions.Saturation = saturation },
			func(conditions *link.Conditions) {
				if conditions.Saturation == saturation {
					conditions.Saturation = link.Saturation{}
				}
			})
	}
}

func getStoppedClocks(event *scenario.Event) StoppedClocks {
	switch {
	case event.AllClocksStop:
		return AllClocksStop
	case event.MonotonicClockStops:
		return MonotonicClockStops
	default:
		return NoClockStops
	}
}

func (d *driver) startSuspend(event *scenario.Event) {
	d.suspendProcesses(event, d.selectPeers(event, d.getEnd(event)))
	d.resetRefills()
}

func (d *driver) startSupervisorSuspend(event *scenario.Event) {
	d.suspendProcesses(event, slices.DeleteFunc(d.listSupervisors(event.SupervisorIndex), func(p *process) bool { return !p.isOnline() }))
}

func (d *driver) suspendProcesses(event *scenario.Event, processes []*process) {
	for _, p := range processes {
		d.backend.Pause(p.spec.ID, getStoppedClocks(event))
		d.setState(p, true, true)
		d.abortOperations(p)
		d.scheduleAt(d.getEnd(event), func() {
			if !p.isPaused {
				return
			}
			if event.ChangeAddress {
				d.changeAddress(p)
			}
			d.backend.Resume(p.spec.ID)
			d.setState(p, true, false)
			if p.spec.Kind == KindPeer {
				d.issueLoginLookups(p)
			}
		})
	}
}

// startClockStep steps the wall clocks, and steps them back if the event has a duration.
func (d *driver) startClockStep(event *scenario.Event) {
	stepClock := func(p *process, step time.Duration) {
		p.spec.ClockOffset += step
		if p.isRunning {
			d.backend.SetClockOffset(p.spec.ID, p.spec.ClockOffset)
		}
	}
	for _, p := range d.selectPeers(event, event.End()) {
		step := d.drawSeconds(event.OffsetSeconds)
		stepClock(p, step)
		if event.Duration > 0 {
			d.scheduleAt(event.End(), func() { stepClock(p, -step) })
		}
	}
}

func (d *driver) startAddressChange(event *scenario.Event) {
	selected := d.selectPeers(event, event.End())
	d.spreadSteps(event, len(selected), func(index int) { d.changeAddress(selected[index]) })
}
