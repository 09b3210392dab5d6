package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// ApplyResets seals the memberships, and stops the learners, that the resets of the network have invalidated.
func (g *Manager) ApplyResets() {
	for _, m := range slices.Clone(g.memberships) {
		if g.network.Resets.IsReplaced(m.config.Ref) {
			m.save()
			m.stop()
			g.sealed.Add(m.buildSaved())
			g.env.Logger().Info("membership sealed by a reset", "configuration", m.config.Ref)
		}
	}
	g.learners.StopReplaced(g.network.Resets)
	g.sealed.SendHeartbeats()
}

// ListSealedProofs returns the proofs of the sealed memberships.
func (g *Manager) ListSealedProofs() []*ring.Proof { return g.sealed.ListProofs() }
