package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
)

// The checks of this file find a broken rule at one member. A lost write would need it at several at once.

// checkAcknowledgement passes request to the handler of m, and checks its ordinary acknowledgement of a new record or promise.
func (r *run) checkAcknowledgement(m *machine, request *rpc.Request, handler func(*rpc.Request)) {
	write, isWrite := request.Message.(*message.Write)
	if !isWrite || m.isColluder || m.peer == nil || len(write.Records) != 1 || m.holdsVersion(write.Records[0]) {
		handler(request)
		return
	}
	written, receivedAt, statuses, checked := write.Records[0], r.network.Now(), m.peer.Node.Groups.Statuses(), *request
	// A member need not store a promise that its record covers, a fence that yields, or a blob that has expired.
	isLiveRecord := written.Role == record.RoleRecord && !m.peer.Node.Groups.Store().IsObsolete(written.Version())
	needsSync := func() bool { return isLiveRecord || m.holdsVersion(written) }
	checked.Reply = func(reply message.Message) {
		if vote, isVote := reply.(*message.VoteReply); isVote && vote.Status == message.VoteSaved {
			if needsSync() && r.network.Now()-receivedAt < m.disk.SyncDelay {
				r.monitor.ReportDefect("early acknowledgement: peer %d has not synced key %.8s", m.index, written.Key())
			}
			if slices.ContainsFunc(statuses, func(s group.Status) bool { return s.Config.Ref == vote.Ref && s.Frozen }) {
				r.monitor.ReportDefect("frozen acknowledgement: peer %d gave an ordinary one in %s", m.index, vote.Ref)
			}
		}
		request.Reply(reply)
	}
	handler(&checked)
	// Another request can store the promise before the reply.
	isStored := needsSync()
	needsSync = func() bool { return isStored }
}

// holdsVersion reports whether m stores the version of written, or a newer one, in the same role.
func (m *machine) holdsVersion(written *record.Record) bool {
	stored, _ := m.peer.Node.Groups.Store().Lookup(written.Key())
	return stored.Version.Compare(written.Version()) >= 0
}

// checkRestart requires that m, which has just started, votes in no range before it has caught up.
func (r *run) checkRestart(m *machine) {
	for _, key := range r.keys {
		if membership, answers := m.peer.Node.Groups.SelectMembership(key, ring.Ref{}); answers && !membership.IsPartial {
			r.monitor.ReportDefect("early vote: peer %d has not caught up in %s since its restart", m.index, membership.Config.Ref)
		}
	}
}
