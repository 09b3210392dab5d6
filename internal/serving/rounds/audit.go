package rounds

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// forgerExclusion is how long a member is not asked after an invalid tag.
const forgerExclusion = 30 * time.Minute

// handleDisclosure verifies the result of a read that has ended, once. A leader stops asking the members whose tags
// are invalid. An entry cannot tell those from a faulty leader, so it counts a failure and lets the leader verify too.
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
	switch {
	case invalid == 0 || read.supplier == nil && invalid.Count() > config.FaultLimit():
	case read.supplier == nil:
		for slot := range invalid.All() {
			s.openPeer(config.Members[slot].ID).asVoter.excludedUntil = s.env.Now() + forgerExclusion
		}
	default:
		s.transport.Send(read.config.Contact(read.supplier.slot), m)
		if s.countFailure(read.supplier, lossWeight).score >= suspectScore || invalid.Count() > read.config.FaultLimit() {
			s.suspectLeader(read.supplier)
		}
	}
}
