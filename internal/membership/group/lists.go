package group

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// fastListRequestCount is the number of failed list requests after which a member waits for its
// next tick. A new ring waits minutes for its first lists.
const fastListRequestCount = 4

// findList returns the newest candidate list that the member may use, or nil. After a split or
// merge, the list of a predecessor serves until the supervisor sends one for the new prefix.
func (m *membership) findList() (newest *ring.CandidateList) {
	for _, list := range m.manager.lists {
		if list.Prefix.Overlaps(m.config.Prefix) && list.Number >= m.config.ListNumber && list.Number > newest.GetNumber() {
			newest = list
		}
	}
	return newest
}

// acceptList keeps list if it is valid and newer than the list of some membership.
func (g *Manager) acceptList(list *ring.CandidateList) {
	isNewer := func(m *membership) bool {
		return list.Prefix.Overlaps(m.config.Prefix) && list.Number >= m.config.ListNumber && list.Number > m.findList().GetNumber()
	}
	if list == nil || !slices.ContainsFunc(g.memberships, isNewer) || list.Verify(g.network) != nil {
		return
	}
	g.lists = append(slices.DeleteFunc(g.lists, func(held *ring.CandidateList) bool { return held.Prefix == list.Prefix }), list)
	g.writeState(listStatePrefix+list.Prefix.String(), list)
	g.scheduleReviews()
}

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

func (g *Manager) collectLists() {
	var kept []*ring.CandidateList
	for _, list := range g.lists {
		if slices.ContainsFunc(g.memberships, func(m *membership) bool { return m.findList() == list }) {
			kept = append(kept, list)
		} else {
			g.store.SetState(listStatePrefix+list.Prefix.String(), nil)
		}
	}
	g.lists = kept
}

// fetchList copies the list from a member that reports a newer one, or from any member if the
// local one has none.
func (m *membership) fetchList() {
	list := m.findList()
	holders := m.getReports().ListReporters(func(r *ring.Report) bool { return r.ListNumber > max(list.GetNumber(), m.config.ListNumber) })
	if holders == 0 && list == nil {
		holders = m.config.AllSlots()
	}
	holders = holders.Without(m.slot) &^ m.detector.ListSuspects(m.config) &^ m.listFailures
	// Up to FaultLimit claims of a newer list may be false.
	retryInterval := m.timing.heartbeat
	if list != nil && m.listFailures.Count() <= m.config.FaultLimit() {
		retryInterval = m.timing.retention
	}
	if holders == 0 && m.tryStartInterval(&m.listFailuresResetAt, retryInterval) {
		m.listFailures = 0
	}
	if direct := holders & m.config.Reachable(); direct != 0 {
		holders = direct
	}
	// While few members hold the list, only a share asks, so that their uplinks are not flooded.
	if holders == 0 || m.fetchingList || m.env.Random().IntN(m.config.Size()) > 4*holders.Count() {
		return
	}
	m.fetchingList = true
	slot := m.pickSlot(holders)
	options := rpc.CallOptions{Timeout: callTimeout}
	rpc.Call(m.transport, m.config.Contact(slot), &message.ListRequest{Tag: m.tag}, options, func(reply *message.ListReply, err error) {
		m.fetchingList = false
		if err == nil {
			m.manager.acceptList(reply.List)
		}
		if m.findList() == list {
			if m.listFailures = m.listFailures.With(slot); m.listFailures.Count() < fastListRequestCount {
				m.scheduleTick(fastTick)
			}
		}
	})
}

func (g *Manager) handleListRequest(request *rpc.Request, listRequest *message.ListRequest) {
	reply := &message.ListReply{}
	if m := g.findMembership(listRequest.Tag); m != nil && (m.config.FindSlot(request.From) >= 0 || g.network.IsSupervisor(request.From)) {
		reply.List = m.findList()
	}
	request.Reply(reply)
}

// findHighestEra returns the highest era among the configurations that the peer holds, copies or routes to for key.
func (g *Manager) findHighestEra(key keyspace.Key) (era uint16) {
	include := func(config *ring.Config) {
		if config.Prefix.Contains(key) {
			era = max(era, config.Era)
		}
	}
	for _, m := range g.memberships {
		include(m.config)
	}
	for _, l := range g.learners {
		include(l.source.config)
	}
	if route := g.router.Find(key); route != nil {
		include(route.Config())
	}
	return era
}
