package driver

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/report"
)

// ringState is the ring as the statuses of this machine's peers describe it.
type ringState struct {
	ring report.Ring
	// followsDeparture is set from a departure that an event caused until the next poll.
	followsDeparture  bool
	machineMeasuredAt time.Duration
}

func (p *process) countSlots() (slotCount int) {
	for _, membership := range p.status.Memberships {
		if membership.Ready && !membership.Retired {
			slotCount++
		}
	}
	return slotCount
}

// describeState returns the stage of m, with the properties that the stage does not imply.
func (m *Membership) describeState(isColluder bool) string {
	state := m.Stage
	if m.Stage == "catching_up" && m.Active {
		state += "+activated"
	}
	if m.Stage != "catching_up" && !m.Ready {
		state += "+incomplete"
	}
	if m.IsStalled {
		state += "+stalled"
	}
	if isColluder {
		state += "+colluder"
	}
	return state
}

func (p *process) isOnlinePeer() bool { return p.spec.Kind == KindPeer && p.isOnline() }

// collectPoll counts the slots in the last status of each online peer.
func (d *driver) collectPoll(at time.Duration) report.Poll {
	peers := d.filterProcesses((*process).isOnlinePeer)
	poll := report.Poll{
		Time: at, Peers: len(peers), SlotsByNAT: map[string]int{}, FollowsDeparture: d.followsDeparture,
		MachineCount: 1, IsAudit: at > d.scenario.Duration,
	}
	d.followsDeparture = false
	for _, p := range peers {
		for _, membership := range p.status.Memberships {
			isActive := membership.Active && !membership.Retired
			poll.Slots = append(poll.Slots, report.Slot{
				Ref: membership.Ref, GroupSize: uint8(membership.GroupSize), IsActive: isActive, IsReadyColluder: membership.Ready && p.isColluder(),
				IsWorking: membership.Stage == "active" && !membership.IsStalled, Peer: p.number, State: membership.describeState(p.isColluder()),
				SuspectCount: uint8(membership.SuspectCount), RecordCount: membership.RecordCount,
			})
			if isActive && !p.isColluder() {
				poll.SlotsByNAT[p.getNATName()]++
			}
		}
	}
	return poll
}

func (d *driver) observePoll(poll report.Poll) report.Health {
	network := d.setup.Network
	d.measured.Ring = report.RingParameters{FullSize: min(network.GroupSize, network.GenesisPeers), TargetKey: d.setup.TargetKeys[0]}
	d.ring.RingParameters = d.measured.Ring
	return d.ring.Observe(poll)
}

// observeRing updates the groups before the warm-up.
func (d *driver) observeRing() report.Health { return d.observePoll(d.collectPoll(-1)) }

// recordPoll updates the groups, and keeps the poll for the report.
func (d *driver) recordPoll(at time.Duration) report.Health {
	poll := d.collectPoll(at)
	d.measured.Polls = append(d.measured.Polls, poll)
	return d.observePoll(poll)
}

func (d *driver) resetRefills() { d.followsDeparture = true }

func (d *driver) isRingCovered() bool { return d.ring.IsCovered() }

// listTargetMembers returns the online peers that are ready in the group of the first target key.
func (d *driver) listTargetMembers() []*process {
	ref, isKnown := d.ring.FindTarget()
	return d.filterProcesses(func(p *process) bool {
		return isKnown && p.isOnlinePeer() && slices.ContainsFunc(p.status.Memberships, func(m Membership) bool { return m.Ref == ref && m.Ready })
	})
}
