package group

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// Certificates never expire, so a faulty member can chain old ones into a valid proof of any size. A group whose
// proof is full starts no epoch. So members shorten each proof that they receive, and correct each other's.

func measureProof(proof *ring.Proof) int { return len(wire.Encode(proof)) }

// isProofFull reports whether a further step could make the proof too long for a message.
func (v *view) isProofFull() bool {
	stepCount := len(v.proof.Steps)
	return stepCount >= ring.MaxProofSteps-2 || stepCount > 1 && measureProof(v.proof) > ring.MaxProofSize
}

// rebaseProof returns the verified proof of v with the local proof of the previous configuration, and with the local
// order of a recovery, wherever those are smaller.
func (g *Manager) rebaseProof(v *view, proof *ring.Proof) *ring.Proof {
	if len(proof.Steps) == 0 {
		return proof
	}
	earlier, step := proof.Truncate(len(proof.Steps)-1), proof.Steps[len(proof.Steps)-1]
	hash := earlier.Config().Hash()
	if previous := g.views[message.NewTag(hash)]; previous != nil && previous.hash == hash && previous.proof != nil &&
		measureProof(previous.proof) < measureProof(earlier) && !previous.hasOldSignature(g.network) {
		earlier = previous.proof
		proof = earlier.Extend(step)
	}
	if step.Recovery != nil && v.order != nil && len(wire.Encode(v.order)) < len(wire.Encode(&step.Recovery.Order)) {
		step.Recovery = &ring.RecoveryProof{Order: *v.order, Promises: step.Recovery.Promises}
		// The local order can need more promises, or have a revoked signature.
		if shorter := earlier.Extend(step); shorter.VerifySignatures(g.network) == nil {
			return shorter
		}
	}
	return proof
}

// correctProof sends the description of v to the member that has sent pull, if that member's proof is much larger.
// A new member has no earlier proof with which to shorten the first one that it receives.
func (g *Manager) correctProof(v *view, sender identity.ID, pull *message.Pull) {
	slot := v.config.FindSlot(sender)
	if slot >= 0 && pull.ProofSize > 0 && v.proof != nil && len(v.proof.Steps) > 0 && !v.hasOldSignature(g.network) &&
		measureProof(v.proof) < int(pull.ProofSize)/4*3 {
		g.transport.Send(v.config.Contact(slot), v.describe())
	}
}
