package rounds

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// forgerExclusion is how long a member is not asked after an invalid tag.
const forgerExclusion = 30 * time.Minute

// handleDisclosure verifies the result of a read that has ended, once. The local rounds stop asking the members whose
// tags are invalid. An entry cannot tell those from a faulty leader, so it also counts a failure and lets the leader verify too.
func (s *Server) handleDisclosure(request *rpc.Request, m *message.Disclosure) {
	read := s.reads[m.ID]
	if read == nil || read.result == nil || read.isAudited || !request.Admit(overload.Work{Class: overload.ClassRead, IgnoresUplink: true}) {
		return
	}
	reader := voteauth.OpenReader(s.networkID, m.Secret)
	config := s.findResultConfig(read, read.result)
	if reader.Challenge != read.Challenge || config == nil {
		return
	}
	read.isAudited = true
	invalid := read.result.Proof.Voters &^ read.result.Verify(reader, &read.ReadSubject, config)
	if read.supplier == nil {
		if invalid.Count() <= config.FaultLimit() {
			s.excludeVoters(config, invalid, config.Size())
		}
		return
	}
	if invalid == 0 {
		return
	}
	// The leader may have altered the tags, so the entry excludes too few members to slow its own rounds much.
	s.excludeVoters(config, invalid, config.FaultLimit()/3)
	s.transport.Send(read.config.Contact(read.supplier.slot), m)
	if invalid.Count() > config.FaultLimit() {
		s.banLeader(read.supplier)
	} else if s.countFailure(read.supplier, lossWeight).score >= suspectScore {
		s.suspectLeader(read.supplier)
	}
}

// forgesOwnVote reports whether result has a vote in the name of the local peer that it has not cast. Only a vote that differs from
// the present one costs a key agreement.
func (s *Server) forgesOwnVote(read *servedRead, result *message.ReadResult) bool {
	config := s.findResultConfig(read, result)
	if config == nil {
		return false
	}
	slot := config.FindSlot(s.transport.Self())
	index := slices.IndexFunc(result.Sets, func(set message.VoterSet) bool { return slot >= 0 && set.Voters.Has(slot) })
	if index < 0 {
		return false
	}
	claimed := result.Sets[index].ListVotes(result.Base)
	return !slices.Equal(claimed, s.castVotes(&read.ReadSubject, config.Ref)) &&
		!result.Proof.HasTag(slot, s.signer.Authenticate([]voteauth.Item{read.BuildItem(claimed)}))
}

// banLeader accuses the leader of r, which has certainly forged a result, and takes over the reads that wait for it. The
// local entry does not wait for the accusations of others.
func (s *Server) banLeader(r *relay) {
	state := &s.openPeer(r.leader).asLeader
	state.bannedUntil = s.env.Now() + maxSuspicion
	state.suspectedUntil, state.cause = state.bannedUntil, nil
	s.suspectLeader(r)
	s.takeOverReads(r.leader)
}

// excludeVoters stops asking the slots forgers of config, unless more than limit members would then be excluded.
func (s *Server) excludeVoters(config *ring.Config, forgers ring.Slots, limit int) {
	excluded := forgers
	for slot, member := range config.Members {
		if state, _ := s.peers.Peek(member.ID); state != nil && s.env.Now() < state.asVoter.excludedUntil {
			excluded = excluded.With(slot)
		}
	}
	for slot := range forgers.All() {
		if excluded.Count() <= limit {
			s.openPeer(config.Members[slot].ID).asVoter.excludedUntil = s.env.Now() + forgerExclusion
		}
	}
}
