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
	// Without new samples the estimate of an overload would expire, and a sweep would find false suspects.
	if m.load.isOverloaded() && m.isDue(&m.sampledMembersAt, m.timing.heartbeat) {
		m.probeMembers(m.config.AllSlots().Without(m.slot)&^m.detector.listSuspects(m.config), sampleSize)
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
	// Agreement waits for a sweep, so at least half of the time must be free of sweeps.
	case overdue.Count() >= stormSize && m.isDue(&m.sweptAt, max(m.timing.heartbeat, 2*m.timing.sweep)):
		m.probeMembers(unsuspected, ring.MaxGroupSize)
		m.scheduleTick(m.timing.overdue + m.timing.debounce/2)
		if m.isDue(&m.alarmedAt, m.timing.heartbeat) {
			m.sendToMembers([]*ring.Config{m.config}, &message.Alarm{Tag: m.tag, Overdue: overdue})
		}
	case overdue&^m.listAccused() != 0 && m.isDue(&m.sampledMembersAt, m.timing.heartbeat):
		m.probeMembers(unsuspected&^overdue, sampleSize)
	}
}

// listStormLosses returns the members that are overdue or suspects, if a sweep has found so many
// that the group may lose its quorum. Their candidates are invited before the probes time out.
// Without prompt answers from a majority, the cause is more likely a slow network.
func (m *membership) listStormLosses() ring.Slots {
	missing := m.detector.listOverdue(m.config) | m.detector.listSuspects(m.config)
	isStorm := 2*missing.Count() > m.config.FaultLimit() && m.config.Size()-missing.Count() >= m.config.Majority()
	if !isStorm || !m.isSweeping() || m.env.Now()-m.sweptAt <= m.timing.overdue || m.load.isOverloaded() {
		return 0
	}
	return missing
}

// getSweepBacklog returns the time until the probes of the latest sweep have ended, or zero.
func (m *membership) getSweepBacklog() time.Duration {
	if m.sweptAt == 0 || m.detector.listOverdue(m.config) == 0 {
		return 0
	}
	return max(0, m.sweptAt+m.timing.probe+m.timing.debounce-m.env.Now())
}

// isSweeping reports whether the results of probing all members may still be on their way.
func (m *membership) isSweeping() bool {
	return env.IsRecent(m.sweptAt, m.env.Now(), m.timing.sweep)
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
