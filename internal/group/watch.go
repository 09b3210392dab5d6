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
	// correlatedFailureSize is the number of overdue probes that cause all members to be probed.
	correlatedFailureSize = 3
)

// watching is a member's state in searching for many simultaneous failures. Each step runs at
// most once per heartbeat.
type watching struct {
	sampledMembersAt, fullProbeAt, failureNoticeAt time.Duration
}

// watchMembers chooses the members to probe. Monitors notice silence, because every member sends
// them heartbeats; the others probe a member once enough reports accuse it.
func (m *membership) watchMembers() {
	monitors, accused := m.config.Monitors(), m.listAccused()|m.listSilentNewcomers()
	maxSilence := time.Duration(math.MaxInt64)
	if monitors.Has(m.slot) {
		maxSilence = m.load.scaleTimeout(m.timing.silence)
	}
	for slot := range m.config.AllSlots().Without(m.slot).All() {
		m.detector.watch(m.config, slot, maxSilence, accused.Has(slot))
	}
	// Without new samples the estimate of an overload would expire, and a full probe would find false suspects.
	if m.load.isOverloaded() && m.tryStartInterval(&m.sampledMembersAt, m.timing.heartbeat) {
		m.probeMembers(m.config.AllSlots().Without(m.slot)&^m.detector.ListSuspects(m.config), sampleSize)
	}
}

func (m *membership) listAccused() ring.Slots {
	monitors, suspects := m.config.Monitors(), m.detector.ListSuspects(m.config)
	switch {
	case suspects.Count() <= monitors.Count()/3:
		// A third of the monitors is more than the colluders hold, so they cannot trigger probes.
		return m.tallySuspects(max(1, monitors.Count()/3))
	case monitors&^suspects != 0:
		// Too few monitors may be left to reach that count.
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
	unsuspected := m.config.AllSlots().Without(m.slot) &^ m.detector.ListSuspects(m.config)
	switch {
	// Agreement waits for a full probe, so at least half of the time must be free of full probes.
	case overdue.Count() >= correlatedFailureSize && m.tryStartInterval(&m.fullProbeAt, max(m.timing.heartbeat, 2*m.timing.fullProbe)):
		m.probeMembers(unsuspected, ring.MaxGroupSize)
		m.scheduleTick(m.timing.overdue + m.timing.debounce/2)
		if m.tryStartInterval(&m.failureNoticeAt, m.timing.heartbeat) {
			m.sendToMembers([]*ring.Config{m.config}, &message.FailureNotice{Tag: m.tag, Overdue: overdue})
		}
	case overdue&^m.listAccused() != 0 && m.tryStartInterval(&m.sampledMembersAt, m.timing.heartbeat):
		m.probeMembers(unsuspected&^overdue, sampleSize)
	}
}

// listCorrelatedFailures returns the members that are overdue or suspects, if a full probe has found so many
// that the group may lose its quorum. Their candidates are invited before the probes time out.
// Without prompt answers from a majority, the cause is more likely a slow network.
func (m *membership) listCorrelatedFailures() ring.Slots {
	missing := m.detector.listOverdue(m.config) | m.detector.ListSuspects(m.config)
	isCorrelatedFailure := 2*missing.Count() > m.config.FaultLimit() && m.config.Size()-missing.Count() >= m.config.Majority()
	if !isCorrelatedFailure || !m.isFullProbeRunning() || m.env.Now()-m.fullProbeAt <= m.timing.overdue || m.load.isOverloaded() {
		return 0
	}
	return missing
}

// getFullProbeBacklog returns the time until the probes of the latest full probe have ended, or zero.
func (m *membership) getFullProbeBacklog() time.Duration {
	if m.fullProbeAt == 0 || m.detector.listOverdue(m.config) == 0 {
		return 0
	}
	return max(0, m.fullProbeAt+m.timing.probe+m.timing.debounce-m.env.Now())
}

// isFullProbeRunning reports whether the results of probing all members may still be on their way.
func (m *membership) isFullProbeRunning() bool {
	return env.IsRecent(m.fullProbeAt, m.env.Now(), m.timing.fullProbe)
}

// handleFailureNotice verifies the claim of another member with a few probes of its own.
func (g *Manager) handleFailureNotice(request *rpc.Request, notice *message.FailureNotice) {
	m := g.findMembership(notice.Tag)
	if m != nil && m.config.FindSlot(request.From) >= 0 && !g.load.isOverloaded() && m.tryStartInterval(&m.failureNoticeAt, m.timing.heartbeat) {
		m.probeMembers(notice.Overdue&m.config.AllSlots(), correlatedFailureSize)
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
