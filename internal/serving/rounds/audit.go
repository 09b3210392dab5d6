package rounds

import (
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
	state := s.countFailure(read.supplier, lossWeight)
	if invalid.Count() > config.FaultLimit() {
		state.suspectedUntil, state.cause, state.score = s.env.Now()+maxSuspicion, nil, suspectScore
	}
	if state.score >= suspectScore {
		s.suspectLeader(read.supplier)
	}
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
