package group

import (
	"errors"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
)

// handleVoteProbe answers with SelectMembership, which also decides on real reads and writes. Partial
// votes do not count, because a quorum of them decides nothing.
func (g *Manager) handleVoteProbe(request *rpc.Request, probe *message.VoteProbe) {
	reply := &message.VoteProbeReply{UnixMilliseconds: uint64(max(0, g.env.WallTime().UnixMilli())), IsResigning: g.IsResigning()}
	supervisorIndex := g.network.FindSupervisor(request.From)
	reply.UsesOtherSupervisors = supervisorIndex >= 0 && g.skipsSupervisor != nil && g.skipsSupervisor(supervisorIndex)
	selected, found := g.SelectMembership(probe.Ref.Prefix.FirstKey(), probe.Ref)
	for _, m := range g.memberships {
		if supervisorIndex >= 0 && m.leases.IsFenced(m.config.Prefix) {
			// The probe itself grants nothing, because it can be of any age.
			g.leases.RequestFromSupervisor(supervisorIndex)
		}
		if found && !selected.IsPartial && m.config == selected.Config {
			reply.CanRead, reply.CanWrite = !errors.Is(g.store.Err(), store.ErrCorrupt), selected.Writable && g.store.Err() == nil && !g.disk.hasFailed
			reply.HasNewerConfig, reply.IsStalled = m.config.Compare(probe.Ref) > 0, m.stalled
			if m.proof != nil {
				copy(reply.SignaturePrefix[:], m.proof.Signature[:])
			}
			reply.SuspectCount = uint8(g.detector.ListSuspects(m.config).Count())
		}
	}
	reply.VotesPartially = found && selected.IsPartial && selected.Config.Ref == probe.Ref
	request.Reply(reply)
}

func (g *Manager) handleHealthRequest(request *rpc.Request, healthRequest *message.HealthRequest) {
	m := g.findMembership(healthRequest.Tag)
	request.Reply(&message.HealthReply{
		IsServing:     m != nil && m.isOpen() && !m.config.IsLoading() && !m.stalled && !m.getReports().HasManySuspects(),
		CannotPromise: g.disk.hasFailed,
	})
}
