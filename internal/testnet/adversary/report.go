package adversary

import (
	"math"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	registerTactic(tactic{strategy: "false_accusation", name: "false_report", onTick: accuseMembers, onSend: suppressOwnReport})
	registerTactic(tactic{strategy: "false_accusation", name: "false_stall", precondition: "stall", onRequest: supportStall, isOneWay: true})
	registerTactic(tactic{strategy: "false_time", name: "future_list", onTick: reportFutureList})
	registerTactic(tactic{strategy: "targeted_rejoin", name: "timed_resignation", precondition: "colluding candidate", onTick: resignForColluder})
}

// buildAccusation returns a report that every honest member and candidate has failed, and that
// the group is stalled and needs the recovery stallSubject.
func (c *Colluder) buildAccusation(s *membership, stallSubject ring.Hash) *ring.Report {
	report := &ring.Report{
		Suspects: s.config.AllSlots() &^ c.listColluders(s.config),
		Endpoint: s.config.Members[s.slot].Endpoint(),
		Stall:    c.sign(s, ring.Claim{Kind: ring.ClaimStall, Subject: stallSubject}),
	}
	if list := c.loadList(s); list != nil {
		report.ListNumber = list.Number
		for index, candidate := range list.Candidates {
			if !c.isColluder(candidate.ID) {
				report.FailedCandidates = append(report.FailedCandidates, uint16(index))
			}
		}
	}
	return report
}

// accuseMembers publishes one accusation in each configuration.
func accuseMembers(c *Colluder) bool {
	return c.forEachOpenMembership(func(s *membership) bool {
		if s.hasAccused {
			return false
		}
		s.hasAccused = true
		c.sendToMembers(s, s.buildUpdate(c.signReport(s, c.buildAccusation(s, c.hashShared(s.hash[:])))))
		return true
	})
}

// suppressOwnReport keeps the honest node from correcting an accusation.
func suppressOwnReport(c *Colluder, _ ring.Contact, m message.Message) bool {
	s, _ := c.matchStatement(m, ring.ClaimReport)
	return s != nil
}

// supportStall signs every recovery plan of an honest member, so that a few members that wrongly
// see a stall get as close to a majority as possible.
func supportStall(c *Colluder, request *rpc.Request) bool {
	s, statement := c.matchStatement(request.Message, ring.ClaimReport)
	if s == nil || statement.Report.Stall == nil || s.signed[statement.Report.Stall.Claim] != nil {
		return false
	}
	c.sendToMembers(s, s.buildUpdate(c.signReport(s, c.buildAccusation(s, statement.Report.Stall.Subject))))
	c.dispatch(request)
	return true
}

// reportFutureList claims a candidate list from the far future. A list's number is the time by
// which members prune expired values, and members fetch lists from whoever reports a newer one.
func reportFutureList(c *Colluder) bool {
	return c.forEachOpenMembership(func(s *membership) bool {
		if s.hasReportedList {
			return false
		}
		s.hasReportedList = true
		report := &ring.Report{ListNumber: math.MaxInt64, Endpoint: s.config.Members[s.slot].Endpoint()}
		c.sendToMembers(s, s.buildUpdate(c.signReport(s, report)))
		return true
	})
}

// resignForColluder announces an exit while another colluder would get the slot,
// so that the slot stays with the colluders. It repeats, because each probe refutes it.
func resignForColluder(c *Colluder) bool {
	return c.forEachOpenMembership(func(s *membership) bool {
		list := c.loadList(s)
		if list == nil || s.slot >= int(list.Size) {
			return false
		}
		next := planner.DeriveMembers(s.config, list, &message.Proposal{Vacant: ring.Slots(0).With(s.slot)}, 1)
		if s.slot >= next.Size() || s.config.FindSlot(next.Members[s.slot].ID) >= 0 || !c.recognize(findCandidate(list, next.Members[s.slot].ID)) {
			return false
		}
		c.sendToMembers(s, &message.Departure{})
		return true
	})
}

// findCandidate returns the entry of id, which is in list.
func findCandidate(list *ring.CandidateList, id identity.ID) ring.Contact {
	return list.Candidates[slices.IndexFunc(list.Candidates, func(candidate ring.Contact) bool { return candidate.ID == id })]
}
