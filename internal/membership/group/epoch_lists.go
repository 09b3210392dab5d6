package group

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// findList returns the newest candidate list that the member may use, or nil.
func (m *membership) findList() *ring.CandidateList { return m.manager.lists.Find(m.config) }

// awaitsList reports whether the configuration has exhausted its list, and the member holds no newer one. A newer one
// suffices, because the epoch that uses it may have to wait minutes for copies, and changes only a few members.
func (m *membership) awaitsList() bool {
	return m.config.IsListExhausted() && m.findList().GetNumber() <= m.config.ListNumber
}

func (g *Manager) acceptList(list *ring.CandidateList) {
	if g.lists.Accept(list, g.listConfigs()) {
		g.scheduleTicks()
	}
}

// DropRevokedLists removes the candidate lists of a supervisor key that is no longer accepted.
func (g *Manager) DropRevokedLists() { g.lists.DropRevoked() }

// deferList holds a pushed list back until the decision, if learners of the current one are about to
// replace failed members. Other candidates would have to copy the range anew. It reports whether it
// did. A group that has no candidates, or does not decide, asks the supervisor for the list itself.
func (g *Manager) deferList(list *ring.CandidateList) bool {
	for _, m := range g.memberships {
		isReplacing := m.isOpen() && m.findList() != nil && !m.lacksCandidates && !m.stalled && (m.listReportedSuspects()|m.awaited&^m.listDeferredSuspects()).Count() > 1
		if list != nil && list.Prefix == m.config.Prefix && isReplacing && !m.config.IsListExhausted() {
			m.deferredList = list
			return true
		}
	}
	return false
}

// fetchList copies the list from a member that reports a newer one, or from any member if the local one has none.
func (m *membership) fetchList() {
	list, reports := m.findList(), m.getReports()
	holders := reports.ListReporters(func(r *ring.Report) bool { return r.ListNumber > max(list.GetNumber(), m.config.ListNumber) })
	if holders == 0 && list == nil {
		holders = m.config.AllSlots()
	}
	m.listFetcher.Fetch(holders.Without(m.slot)&^reports.Suspects, m.manager.acceptList)
}

func (g *Manager) handleListRequest(request *rpc.Request, listRequest *message.ListRequest) {
	reply := &message.ListReply{}
	if m := g.findMembership(listRequest.Tag); m != nil && (m.config.FindSlot(request.From) >= 0 || g.network.IsSupervisor(request.From)) {
		if list := m.findList(); list.GetNumber() > listRequest.HeldNumber || listRequest.HeldNumber == 0 {
			reply.List = list
		}
	}
	request.Reply(reply)
}

// SampleCandidates returns up to count random reachable candidates of the peer's groups. In a small ring,
// they are the only peers that a group knows beside its own members.
func (g *Manager) SampleCandidates(count int) (sample []ring.Contact) {
	for _, m := range g.memberships {
		if list := m.findList(); list != nil {
			for _, relay := range m.config.SelectStandbyRelays(list.Candidates) {
				sample = append(sample, relay.ToContact())
			}
		}
	}
	g.env.Random().Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample[:min(count, len(sample))]
}
