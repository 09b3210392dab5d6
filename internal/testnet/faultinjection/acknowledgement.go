package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// The checks of this file find a broken rule at one member. A lost write would need it at several at once.

// checkAcknowledgement returns request with a Reply that checks the ordinary acknowledgement of a new record by m.
func (r *run) checkAcknowledgement(m *machine, request *rpc.Request) *rpc.Request {
	write, isWrite := request.Message.(*message.Write)
	if !isWrite || m.isColluder || m.peer == nil || len(write.Records) != 1 {
		return request
	}
	groups, written, receivedAt := m.peer.Node.Groups, write.Records[0], r.network.Now()
	if stored, _ := groups.Store().Lookup(written.Key()); stored.Version.Compare(written.Version()) >= 0 {
		return request
	}
	statuses, checked := groups.Statuses(), *request
	checked.Reply = func(reply message.Message) {
		if vote, isVote := reply.(*message.VoteReply); isVote && vote.Status == message.VoteSaved {
			if r.network.Now()-receivedAt < m.disk.SyncDelay {
				r.monitor.ReportDefect("early acknowledgement: peer %d has not synced key %.8s", m.index, written.Key())
			}
			if slices.ContainsFunc(statuses, func(s group.Status) bool { return s.Config.Ref == vote.Ref && s.Frozen }) {
				r.monitor.ReportDefect("frozen acknowledgement: peer %d gave an ordinary one in %s", m.index, vote.Ref)
			}
		}
		request.Reply(reply)
	}
	return &checked
}

// checkRestart requires that m, which has just started, votes in no range before it has caught up.
func (r *run) checkRestart(m *machine) {
	for _, key := range r.keys {
		if membership, answers := m.peer.Node.Groups.SelectMembership(key, ring.Ref{}); answers && !membership.IsPartial {
			r.monitor.ReportDefect("early vote: peer %d has not caught up in %s since its restart", m.index, membership.Config.Ref)
		}
	}
}
