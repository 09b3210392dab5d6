package group

import (
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/ring"
)

// A member that backs off sends one report per tick, plus reportBurst. After each reportsPerStep
// such reports in one epoch the interval grows by a tick, up to a heartbeat.
const (
	reportBurst    = 2
	reportsPerStep = 3
)

// tallySuspects returns the members that at least threshold reports accuse.
func (m *membership) tallySuspects(threshold int) (accused ring.Slots) {
	var counts [ring.MaxGroupSize]int
	for statement := range m.pool.All(ring.ClaimReport) {
		for slot := range (statement.Report.Suspects & m.config.AllSlots()).All() {
			if counts[slot]++; counts[slot] >= threshold {
				accused = accused.With(slot)
			}
		}
	}
	return accused
}

// listVacantSlots returns the members that enough reports accuse, or that have resigned.
func (m *membership) listVacantSlots() ring.Slots {
	return m.tallySuspects(m.getReportThreshold()) | m.listResignedSlots()
}

// listFailedCandidates returns the candidates of list that enough reports name as failed.
func (m *membership) listFailedCandidates(list *ring.CandidateList) (failed []uint16) {
	reporters := map[uint16]ring.Slots{}
	for statement := range m.pool.All(ring.ClaimReport) {
		if statement.Report.ListNumber == getListNumber(list) {
			for _, index := range statement.Report.FailedCandidates {
				reporters[index] = reporters[index].With(int(statement.Slot))
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(reporters)) {
		if reporters[index].Count() >= m.getReportThreshold() {
			failed = append(failed, index)
		}
	}
	return failed
}

// publishReport pushes the member's view if it differs from the last report, or from what the
// configuration already implies.
func (m *membership) publishReport() {
	self := m.config.Members[m.slot]
	previous := &ring.Statement{Report: &ring.Report{ListNumber: m.config.ListNumber, Address: self.Address, IsTranslated: self.IsTranslated}}
	if held := m.pool.Get(ring.ClaimReport, m.slot); held != nil {
		previous = held
	}
	if contact, determined := m.getContact(); determined {
		self = contact.ToMember()
	}
	report := &ring.Report{
		Suspects:         m.detector.ListSuspects(m.config),
		ListNumber:       max(m.config.ListNumber, getListNumber(m.findList())),
		FailedCandidates: m.listCandidates((*candidateState).hasFailed),
		Address:          self.Address,
		IsTranslated:     self.IsTranslated,
		Stall:            m.stall,
	}
	m.addResignation(report)
	hash := report.Hash()
	if hash == previous.Report.Hash() {
		return
	}
	// A report costs every member a datagram and a signature check. When suspicions flap because
	// peers are overloaded, more reports would add to the load.
	now := m.env.Now()
	if m.stall != nil && !m.hasReportedStall {
		// A recovery waits for this report, and the failures before it have used up the burst.
		m.hasReportedStall, m.reportBucket, m.reportCount = true, 0, 0
	}
	if wait := max(m.reportBucket.GetBacklog(now)-reportBurst*m.timing.tick, m.getFullProbeBacklog()); wait > 0 {
		m.scheduleTick(wait)
		return
	}
	if !m.tryStartInterval(&m.reportedAt, 2*m.timing.debounce) {
		m.scheduleTick(m.timing.debounce)
		return
	}
	m.chargeReport(previous.Report, report)
	claim := ring.Claim{Kind: ring.ClaimReport, Round: m.buildCounter(previous.Round), Subject: hash}
	statement := ring.SignStatement(m.key, m.hash, m.slot, claim)
	statement.Report = report
	// The other members review the report, probe and report in turn.
	m.channel.Publish(statement, m.timing.probe+m.timing.tick)
	m.scheduleTick(m.timing.debounce)
}

// chargeReport delays the report after next. Under heavy churn a group that can still replace its
// members depends on prompt reports, and those retract nothing, so only the others back off.
func (m *membership) chargeReport(previous, next *ring.Report) {
	interval := m.timing.tick / 2
	if previous.Suspects&^next.Suspects != 0 || next.Suspects.Count() > m.config.FaultLimit() || m.stalled || m.load.isOverloaded() {
		interval = min(m.timing.tick*time.Duration(1+m.reportCount/reportsPerStep), m.timing.heartbeat)
		m.reportCount++
	}
	m.reportBucket.Charge(m.env.Now(), interval)
}

// buildCounter returns a counter above previous. It follows the wall clock, so that it is
// usually above the counters from before a restart; otherwise a pull returns those.
func (g *Manager) buildCounter(previous uint64) uint64 {
	return max(previous+1, uint64(max(0, g.env.WallTime().Unix())))
}
