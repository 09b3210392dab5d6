package group

import (
	"math"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// sampleSize is the number of random members that one overdue probe causes to be probed.
	sampleSize = 8
	// stormSize is the number of overdue probes that cause all members to be probed.
	stormSize = 3
)

// watching is a member's state in searching for many simultaneous failures. Each step runs at
// most once per heartbeat.
type watching struct {
	sampledMembersAt, sweptAt, alarmedAt time.Duration
}

// watchMembers chooses the members to probe. Anchors notice silence, because every member sends
// them heartbeats; the others probe a member once enough reports accuse it.
func (m *membership) watchMembers() {
	anchors, accused := m.config.Anchors(), m.listAccused()|m.listSilentNewcomers()
	maxSilence := time.Duration(math.MaxInt64)
	if anchors.Has(m.slot) {
		maxSilence = m.load.scaleTimeout(m.timing.silence)
	}
	for slot := range m.config.AllSlots().Without(m.slot).All() {
		m.detector.watch(m.config, slot, maxSilence, accused.Has(slot))
	}
}

func (m *membership) listAccused() ring.Slots {
	anchors, suspects := m.config.Anchors(), m.detector.listSuspects(m.config)
	switch {
	case suspects.Count() <= anchors.Count()/3:
		// A third of the anchors is more than the colluders hold, so they cannot trigger probes.
		return m.tallySuspects(max(1, anchors.Count()/3))
	case anchors&^suspects != 0:
		// Too few anchors may be left to reach that count.
		return m.tallySuspects(1)
	default:
		return m.config.AllSlots()
	}
}

// listSilentNewcomers returns the members that got their slot in this epoch and have sent nothing
// since. They probably failed as candidates.
func (m *membership) listSilentNewcomers() ring.Slots {
	if len(m.predecessors) == 0 || m.env.Now()-m.createdAt < m.timing.overdue {
		return 0
	}
	return listNewcomers(m.predecessors[0].config, m.config) &^ m.listHeardSince(m.config, m.createdAt)
}

// listHeardSince returns the members of config from which a datagram has arrived after since.
func (g *Manager) listHeardSince(config *ring.Config, since time.Duration) (heard ring.Slots) {
	for slot, member := range config.Members {
		if g.transport.GetLink(member.ID).LastReceived > max(since, 0) {
			heard = heard.With(slot)
		}
	}
	return heard
}

// searchForStorms widens the probing while probes are overdue, so that simultaneous failures are
// found within one timeout and fit in one report.
func (g *Manager) searchForStorms() {
	if g.load.isOverloaded() {
		return
	}
	for _, m := range g.memberships {
		if m.isActive() && !m.isReplaced() {
			m.searchForStorm()
		}
	}
}

func (m *membership) searchForStorm() {
	overdue := m.detector.listOverdue(m.config)
	unsuspected := m.config.AllSlots().Without(m.slot) &^ m.detector.listSuspects(m.config)
	switch {
	case overdue.Count() >= stormSize && m.isDue(&m.sweptAt, m.timing.heartbeat):
		m.probeMembers(unsuspected, ring.MaxGroupSize)
		if m.isDue(&m.alarmedAt, m.timing.heartbeat) {
			m.sendToMembers([]*ring.Config{m.config}, &message.Alarm{Tag: m.tag, Overdue: overdue})
		}
	case overdue&^m.listAccused() != 0 && m.isDue(&m.sampledMembersAt, m.timing.heartbeat):
		m.probeMembers(unsuspected&^overdue, sampleSize)
	}
}

// isSweeping reports whether the results of probing all members may still be on their way.
func (m *membership) isSweeping() bool {
	return env.IsRecent(m.sweptAt, m.env.Now(), m.timing.probe+2*m.timing.overdue)
}

// handleAlarm verifies the claim of another member with a few probes of its own.
func (g *Manager) handleAlarm(request *rpc.Request, alarm *message.Alarm) {
	m := g.findMembership(alarm.Tag)
	if m != nil && m.config.FindSlot(request.From) >= 0 && !g.load.isOverloaded() && m.isDue(&m.alarmedAt, m.timing.heartbeat) {
		m.probeMembers(alarm.Overdue&m.config.AllSlots(), stormSize)
	}
}

// probeMembers probes up to count random elements of slots.
func (m *membership) probeMembers(slots ring.Slots, count int) {
	for ; count > 0 && slots != 0; count-- {
		slot := m.pickSlot(slots)
		slots = slots.Without(slot)
		m.detector.probe(m.config.Contact(slot))
	}
}
