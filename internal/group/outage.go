package group

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
)

// massCopyRate is the bytes per second of a fast learner while many copy from members with home uplinks.
const massCopyRate = 100_000

// outageWait postpones the replacement of many members that have fallen silent together. A successor or
// a recovery serves no better until learners have copied the range, and would exclude members that return with it.
type outageWait struct {
	// manyVacanciesSince is when hasManyVacancies began to hold, or zero.
	manyVacanciesSince time.Duration
	awaitsReturn       bool
	// pausesCopies is set for the rest of the wait once the processor is busy. No copy would end in time
	// then, and the returning members would find no capacity.
	pausesCopies bool
}

// reviewOutage sets awaitsReturn. laggingCount of the chosenCount candidates have not copied the range.
func (m *membership) reviewOutage(proposal *message.Proposal, chosenCount, laggingCount int) {
	// The reports about returned members are withdrawn one by one, and the wait lasts until the last.
	m.trackCondition(&m.manyVacanciesSince, m.hasManyVacancies(proposal) || m.awaitsReturn || m.areVacanciesStale(proposal))
	_, byteCount := m.store.Usage(m.config.Prefix)
	copyDuration, suspects := time.Duration(byteCount/massCopyRate)*time.Second, m.detector.ListSuspects(m.config)
	timeout, areCopied := min(2*m.timing.batch, 2*(copyDuration-m.timing.heartbeat)), 2*laggingCount <= chosenCount
	if 3*suspects.Count() > 2*m.config.FaultLimit() {
		// Reads may be failing. The agreement or the recovery takes up to a heartbeat, and should end with the first copies.
		timeout, areCopied = min(m.timing.outage, copyDuration-m.timing.heartbeat), 8*laggingCount <= 7*chosenCount
	}
	lost := suspects&^m.detector.ListSimultaneouslySilent(m.config, timeout) | m.listResignedSlots()
	m.awaitsReturn = timeout > 0 && env.IsRecent(m.manyVacanciesSince, m.env.Now(), timeout+m.timing.heartbeat) && !areCopied &&
		3*(lost&proposal.Vacant).Count() < proposal.Vacant.Count() && !m.config.IsListExhausted() && m.ordered == nil
	m.pausesCopies = m.awaitsReturn && (m.pausesCopies || m.transport.GetRetryDelay() > 0)
}

// areVacanciesStale reports whether most of the vacant members answer, so that their reports will probably be withdrawn.
func (m *membership) areVacanciesStale(proposal *message.Proposal) bool {
	return 2*(proposal.Vacant&^m.detector.ListSuspects(m.config)&^m.listResignedSlots()).Count() > proposal.Vacant.Count()
}
