package group

import (
	"math/bits"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/overload"
)

// reportBurst is the number of ticks by which the reports of a member may exceed their rate.
const reportBurst = 2

// publishReport pushes the member's view if it differs from the last report, or from what the
// configuration already implies.
func (m *membership) publishReport() {
	self := m.config.Members[m.slot]
	previous := &ring.Statement{Report: &ring.Report{ListNumber: m.config.ListNumber, Endpoint: self.Endpoint()}}
	if held := m.pool.Get(ring.ClaimReport, m.slot); held != nil {
		previous = held
	}
	if contact, determined := m.getContact(); determined {
		self = contact.ToMember()
	}
	report := &ring.Report{
		Suspects:         m.listReportedSuspects(),
		ListNumber:       max(m.config.ListNumber, m.findList().GetNumber()),
		FailedCandidates: m.invitations.ListFailed(),
		Endpoint:         self.Endpoint(),
		Stall:            m.stall,
	}
	if m.awaitsReturn() || m.hasPartitionHealed() {
		report.FailedCandidates = nil
	}
	m.addResignation(report)
	hash, known := report.Hash(), *previous.Report
	// A new list alone needs no report once enough monitors offer it.
	if monitors := m.config.Monitors(); !monitors.Has(m.slot) && 4*(m.listAdvertisers()&monitors).Count() > monitors.Count() && len(report.FailedCandidates) == 0 {
		known.ListNumber = report.ListNumber
	}
	if hash == known.Hash() {
		return
	}
	// A report costs every member a datagram and a signature check. When suspicions flap because
	// peers are overloaded, more reports would add to the load.
	now := m.env.Now()
	if m.stall != nil && !m.hasReportedStall {
		// A recovery waits for this report, and the failures before it have used up the burst.
		m.hasReportedStall, m.reportBucket, m.reportedAt = true, 0, 0
	}
	if wait := m.reportBucket.GetBacklog(now) - reportBurst*m.timing.Tick; wait > 0 {
		m.scheduleTick(wait)
		return
	}
	if m.watcher.IsSearching() || !m.tryStartInterval(&m.reportedAt, 2*m.timing.Debounce) {
		m.scheduleTick(m.timing.Debounce)
		return
	}
	interval := m.timing.Tick / 2
	if previous.Report.Suspects&^report.Suspects != 0 || m.SuspectsPartition() {
		interval = 2 * m.timing.Tick
	}
	m.reportBucket.Charge(now, overload.ExtendTimeout(m.transport, interval, overload.Fallback))
	claim := ring.Claim{Kind: ring.ClaimReport, Round: m.buildCounter(previous.Round), Subject: hash}
	statement := ring.SignStatement(m.key, m.hash, m.slot, claim)
	statement.Report = report
	// The other members evaluate the report, probe and report in turn.
	m.channel.Publish(statement, m.timing.Probe)
	m.scheduleTick(m.timing.Debounce)
}

// listReportedSuspects returns the member's suspects if they are worth an epoch, or if one is coming
// anyway. Until then, only the monitors know of a failure, and it costs no report.
func (m *membership) listReportedSuspects() ring.Slots {
	if m.hasPartitionHealed() {
		return 0
	}
	suspects, batchSize := m.detector.ListSuspects(m.config)&^m.listDeferredSuspects()&^m.awaited, detector.GetBatchSize(m.config)
	own := m.pool.Get(ring.ClaimReport, m.slot)
	// A member that is merely late in its takeover would start a further epoch for a single failure.
	isInTransition := m.isBusy() && (m.stalled || m.state.Has(lifecycle.CaughtUp))
	isEpochComing := own != nil && own.Report.Suspects != 0 || m.pendingSince != 0 || isInTransition || suspects&m.getReports().ListAccused() != 0
	// After a mass failure, some of its victims are found late, and some were candidates.
	followsMassFailure := m.env.Now()-m.createdAt < 2*m.timing.Batch && m.listNewMembers().Count() > 2*batchSize
	if isEpochComing || followsMassFailure || suspects.Count() >= batchSize || m.detector.ListOldSuspects(m.config, m.timing.Vacancy) != 0 {
		return suspects
	}
	return 0
}

// hasPartitionHealed reports whether the member has recently regained its quorum, with at least half of the slack. It then
// withdraws its whole report. One that named the last suspects would change with each return, and cause an epoch in every group.
func (m *membership) hasPartitionHealed() bool {
	return m.isSettling() && !m.getReports().HasManySuspects()
}

// isReportOpen reports whether the member's own report has yet to take effect. A resignation needs no other
// signer, so only the next epoch shows that it has arrived. A new address is repeated for some heartbeats.
func (m *membership) isReportOpen(own *ring.Report) bool {
	hasMoved := own.Endpoint.Address != m.config.Members[m.slot].Address && m.env.Now()-m.reportedAt < 3*m.timing.Heartbeat
	isAboutItself := own.Suspects.Has(m.slot) || hasMoved
	return isAboutItself || !m.getReports().HasTakenEffect(own, m.findList())
}

// listAdvertisers returns the members that report the member's list, if that is newer than the configuration's.
func (m *membership) listAdvertisers() ring.Slots {
	listNumber := m.findList().GetNumber()
	return m.getReports().ListReporters(func(r *ring.Report) bool { return r.ListNumber == listNumber && listNumber > m.config.ListNumber })
}

// SummarizeReports implements gossip.Host. While the quorum is in danger, every report counts.
func (m *membership) SummarizeReports() (summary uint64) {
	reports, all, monitorCount := m.getReports(), m.config.AllSlots(), m.config.Monitors().Count()
	conclusions := []uint64{
		uint64(reports.ListAccused()), uint64(reports.TallySuspects(all, 1+2*monitorCount/3)), uint64(reports.ListVacant()),
		uint64(len(reports.ListFailedCandidates(m.findList()))), uint64(len(reports.ListMoves())),
		uint64(bits.Len(uint(min(m.listAdvertisers().Count(), 1+monitorCount/2)))),
	}
	if m.stalled || reports.HasManySuspects() {
		for statement := range m.pool.All(ring.ClaimReport) {
			conclusions = append(conclusions, statement.Round)
		}
	}
	for _, conclusion := range conclusions {
		summary = 1000003*summary + conclusion
	}
	return summary
}

// buildCounter returns a counter above previous. It follows the wall clock, so that it is
// usually above the counters from before a restart; otherwise a pull returns those.
func (s *services) buildCounter(previous uint64) uint64 {
	return max(previous+1, uint64(max(0, s.env.WallTime().Unix())))
}
