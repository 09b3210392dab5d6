package coordinator

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
)

// unprovenSuccessorTimeout limits how long after the supervisor's start rejected proofs, which anyone can send, prevent
// a reset.
const unprovenSuccessorTimeout = 6 * time.Hour

// checkSuccessors refuses if a group of prefix may serve with other members, under a key that was revoked since the
// directory was copied. A loader would not find those members, and would lose their records.
func (s *Supervisor) checkSuccessors(prefix keyspace.Prefix) *message.ResetReply {
	overlapping, _ := s.groups.findOverlapping(prefix)
	now := s.env.Now()
	for _, g := range overlapping {
		hasRejectedProof := env.IsRecent(g.health.proofRejectedAt, now, s.network.Timing.Lease)
		if hasRejectedProof && !g.health.isConfirmed && now < s.ringLearnedAt+unprovenSuccessorTimeout {
			return &message.ResetReply{Refusal: fmt.Sprintf("a configuration after %s has a proof that the supervisor "+
				`cannot verify; follow "If the key is stolen" in docs/operations.md`, g.ref)}
		}
	}
	return &message.ResetReply{}
}
