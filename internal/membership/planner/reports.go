package planner

import (
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/gossip"
)

// Reports counts the signed reports of the members of Config, as the member in Slot sees them.
type Reports struct {
	Config *ring.Config
	Slot   int
	Pool   *gossip.Pool
	// Suspects are the members whose probes by the local member have failed.
	Suspects ring.Slots
	// HasLongLackedQuorum lowers the threshold of reports, because fewer than a majority may be left to plan a recovery.
	HasLongLackedQuorum bool
}

// ListReporters returns the members whose report satisfies condition.
func (r Reports) ListReporters(condition func(*ring.Report) bool) (reporters ring.Slots) {
	for statement := range r.Pool.All(ring.ClaimReport) {
		if condition(statement.Report) {
			reporters = reporters.With(int(statement.Slot))
		}
	}
	return reporters
}

// TallySuspects returns the members that at least threshold of reporters accuse.
func (r Reports) TallySuspects(reporters ring.Slots, threshold int) (accused ring.Slots) {
	var counts [ring.MaxGroupSize]int
	for reporter := range (reporters & r.Pool.ListPresent(ring.ClaimReport)).All() {
		for slot := range (r.Pool.Get(ring.ClaimReport, reporter).Report.Suspects & r.Config.AllSlots()).All() {
			counts[slot]++
			if counts[slot] >= threshold {
				accused = accused.With(slot)
			}
		}
	}
	return accused
}

// ListAccused returns the members that as many reports accuse as a third of the running monitors, which is more than the
// colluders normally hold. A report that accuses the local member does not count.
func (r Reports) ListAccused() ring.Slots {
	credible := r.ListReporters(func(report *ring.Report) bool { return !report.Suspects.Has(r.Slot) })
	return r.TallySuspects(credible, max(1, (r.Config.Monitors()&^r.Suspects).Count()/3))
}

// ListMassAccusers returns the other members whose reports accuse the local one among more than FaultLimit. They have no
// quorum and receive nothing from it, although their own datagrams may arrive.
func (r Reports) ListMassAccusers() ring.Slots {
	return r.ListReporters(func(report *ring.Report) bool {
		return report.Suspects.Has(r.Slot) && report.Suspects.Count() > r.Config.FaultLimit()
	}).Without(r.Slot)
}

// listCountedReporters returns the members whose reports choose vacancies and candidates. It omits those that may be on
// another side of a partition: their reports can be relayed, and accuse all of this side.
func (r Reports) listCountedReporters() ring.Slots {
	reporters := r.Config.AllSlots() &^ r.ListMassAccusers()
	if r.Suspects.Count() > r.Config.FaultLimit() {
		reporters &^= r.Suspects
	}
	return reporters
}

// getThreshold returns the number of reports that make a slot vacant or skip a candidate.
func (r Reports) getThreshold() int {
	if r.HasLongLackedQuorum {
		return r.Config.MinPromises()
	}
	return r.Config.Majority()
}

// ListFailed returns the members that enough reports accuse.
func (r Reports) ListFailed() ring.Slots {
	return r.TallySuspects(r.listCountedReporters(), r.getThreshold())
}

// ListResigned returns the members whose latest reports accuse themselves.
func (r Reports) ListResigned() (resigned ring.Slots) {
	for statement := range r.Pool.All(ring.ClaimReport) {
		if slot := int(statement.Slot); statement.Report.Suspects.Has(slot) {
			resigned = resigned.With(slot)
		}
	}
	return resigned
}

// ListVacant returns the members that have failed or resigned.
func (r Reports) ListVacant() ring.Slots { return r.ListFailed() | r.ListResigned() }

// ListFailedCandidates returns the indexes of the candidates of list, which may be nil, that enough reports name as failed.
func (r Reports) ListFailedCandidates(list *ring.CandidateList) (failed []uint16) {
	if list == nil {
		return nil
	}
	reporters := make([]ring.Slots, len(list.Candidates))
	for statement := range r.Pool.All(ring.ClaimReport) {
		for _, index := range statement.Report.FailedCandidates {
			if statement.Report.ListNumber == list.Number && int(index) < len(reporters) {
				reporters[index] = reporters[index].With(int(statement.Slot))
			}
		}
	}
	threshold, counted := r.getThreshold(), r.listCountedReporters()
	for index, slots := range reporters {
		if (slots & counted).Count() >= threshold {
			failed = append(failed, uint16(index))
		}
	}
	return failed
}

// ListMoves returns the endpoints that members have reported for themselves, and that the configuration lacks.
func (r Reports) ListMoves() (moves []ring.Move) {
	for statement := range r.Pool.All(ring.ClaimReport) {
		if endpoint := statement.Report.Endpoint; endpoint != r.Config.Members[statement.Slot].Endpoint() {
			moves = append(moves, ring.Move{Slot: statement.Slot, Endpoint: endpoint})
		}
	}
	return moves
}

// HasTakenEffect reports whether enough reports share all accusations of report, against members and the candidates of list.
func (r Reports) HasTakenEffect(report *ring.Report, list *ring.CandidateList) bool {
	return report.Suspects&^r.ListVacant() == 0 && isSubset(report.FailedCandidates, r.ListFailedCandidates(list))
}

// HasManySuspects reports whether the local member suspects more than half of the fault limit.
func (r Reports) HasManySuspects() bool { return 2*r.Suspects.Count() > r.Config.FaultLimit() }
