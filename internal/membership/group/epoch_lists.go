package group

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// fastListRequestCount is the number of failed list requests after which a member waits for its
// next tick. A new ring waits minutes for its first lists.
const fastListRequestCount = 4

// findList returns the newest candidate list that the member may use, or nil.
func (m *membership) findList() *ring.CandidateList { return m.manager.lists.Find(m.config) }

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
	retryInterval := m.timing.Heartbeat
	if list != nil && m.listFailures.Count() <= m.config.FaultLimit() {
		retryInterval = m.timing.Retention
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
	options := rpc.CallOptions{Timeout: timing.CallTimeout}
	rpc.Call(m.transport, m.config.Contact(slot), &message.ListRequest{Tag: m.tag}, options, func(reply *message.ListReply, err error) {
		m.fetchingList = false
		if err == nil {
			m.manager.acceptList(reply.List)
		}
		if m.findList() == list {
			m.listFailures = m.listFailures.With(slot)
			if m.listFailures.Count() < fastListRequestCount {
				m.scheduleTick(timing.FastTick)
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
