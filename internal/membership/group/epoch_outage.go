package group

import (
	"time"

	"pollen.example/pollen/internal/format/ring"
)

// massCopyRate is the bytes per second of a fast learner while many copy from members with home uplinks.
const massCopyRate = 100_000

// outageWait postpones the reports about many members that have fallen silent together. A successor
// serves no better until learners have copied the range, and would exclude members that return with it.
type outageWait struct {
	// awaited are the suspects that the member does not report. It invites their candidates nevertheless.
	awaited ring.Slots
	// The latest check invited invitedCount candidates, of which copiedCount had copied the range.
	invitedCount, copiedCount int
	// pausesCopies is set for the rest of the wait once the processor is busy. No copy would end in time
	// then, and the returning members would find no capacity.
	pausesCopies bool
}

// updateOutageWait starts, continues or ends the wait.
func (m *membership) updateOutageWait() {
	_, byteCount := m.store.Usage(m.config.Prefix)
	// The reports and the agreement or the recovery take about a heartbeat, and should end with the copies.
	spareTime := time.Duration(byteCount/massCopyRate)*time.Second - m.timing.Heartbeat
	suspects, faultLimit := m.detector.ListSuspects(m.config), m.config.FaultLimit()
	timeout := min(2*m.timing.Batch, 2*spareTime)
	if 3*suspects.Count() > 2*faultLimit {
		// Few further failures would cost the quorum.
		timeout = min(m.timing.Outage, spareTime)
	}
	if suspects.Count() > faultLimit && !m.pausesCopies {
		// A recovery serves with partial votes, so the wait only shows whether the copies overload the processor.
		timeout = min(timeout, m.timing.Heartbeat*3/4)
		if !m.isNetworkWideOutage() && m.transport.GetRetryDelay() == 0 {
			timeout = 0
		}
	}
	silent := m.detector.ListSimultaneouslySilent(m.config, timeout) &^ m.listStartedEvictions()
	isOutage := m.awaited&silent != 0 || silent.Count() > (faultLimit+1)/3 && 3*silent.Count() > 2*suspects.Count()
	if !isOutage || 2*m.copiedCount > m.invitedCount || m.isBusy() {
		silent = 0
	}
	if m.awaited != 0 && silent == 0 && suspects.Count() <= (faultLimit+1)/3 {
		// The candidates have probably returned with the members.
		m.invitations.ForgetFailures()
	}
	m.awaited, m.pausesCopies = silent, silent != 0 && (m.pausesCopies || m.transport.GetRetryDelay() > 0)
}

// isNetworkWideOutage reports whether many of the invited candidates, which are a sample of all peers, are silent too.
// Many groups then copy at once.
func (m *membership) isNetworkWideOutage() bool {
	return 5*len(m.invitations.ListOverdue()) > m.invitations.Count()
}

// listDeferredSuspects returns the members that have recently fallen silent together, while most of the slack is left.
// They are not reported either, and their candidates are not invited: such an outage often ends by itself.
func (m *membership) listDeferredSuspects() ring.Slots {
	silent := m.detector.ListSimultaneouslySilent(m.config, m.timing.Outage)
	// In a storm, several suspicions are always recent.
	isStorm := silent != m.detector.ListRecentlySilent(m.config, m.timing.Outage)
	silent &^= m.listStartedEvictions()
	if isStorm || silent.Count() < 2 || m.isBusy() || m.getReports().HasManySuspects() {
		return 0
	}
	return silent
}

// listStartedEvictions returns the members that the monitors' reports or the member's own accuse.
func (m *membership) listStartedEvictions() ring.Slots {
	if own := m.pool.Get(ring.ClaimReport, m.slot); own != nil {
		return m.getReports().ListAccused() | own.Report.Suspects
	}
	return m.getReports().ListAccused()
}

// awaitsReturn reports whether the next epoch waits for the end of the outage.
func (m *membership) awaitsReturn() bool {
	return m.awaited != 0 && m.getReports().ListVacant() == 0 && !m.config.IsListExhausted()
}
