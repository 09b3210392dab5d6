package group

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// signatureCheck caches the result of Proof.HasCurrentSignature.
type signatureCheck struct {
	proof         *ring.Proof
	revision      uint64
	supervisorKey identity.ID
	isCurrent     bool
}

// needsCountersignature reports whether the proof of v has steps, or the signature of a replaced key.
func (v *view) needsCountersignature(network *ring.Network) bool {
	return len(v.proof.Steps) > 0 || v.hasOldSignature(network)
}

// hasOldSignature reports whether the proof of v depends on a replaced supervisor key.
func (v *view) hasOldSignature(network *ring.Network) bool {
	if check := &v.signatureCheck; check.proof != v.proof || check.revision != network.Revision || check.supervisorKey != network.Supervisor.ID {
		*check = signatureCheck{v.proof, network.Revision, network.Supervisor.ID, v.proof.HasCurrentSignature(network)}
	}
	return !v.signatureCheck.isCurrent
}

// isBetterProof reports whether the verified proof is smaller than that of v, or replaces the signature of an old key.
func (v *view) isBetterProof(proof *ring.Proof, network *ring.Network) bool {
	if v.proof == nil || measureProof(proof) < measureProof(v.proof) {
		return true
	}
	return proof.Signature != v.proof.Signature && v.hasOldSignature(network) && proof.HasCurrentSignature(network)
}

// announceOldSignature announces a configuration that contactSupervisor leaves out, because it is not active or is
// frozen. If its proof is revoked, the new members cannot verify it, and the handoff needs the new countersignature.
func (m *membership) announceOldSignature() {
	if (!m.isActive() || len(m.successors) > 0) && m.hasOldSignature(m.network) &&
		m.tryStartInterval(&m.announcedAt, m.timing.Tick*3/4) && m.env.Random().IntN(m.config.Size()) == 0 {
		m.announce()
	}
}
