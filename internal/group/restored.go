package group

import (
	"slices"

	"pollen.example/pollen/internal/ring"
)

// knowsOwnHistory reports whether the member's store is free of any sign that it has lost a write
// or a freeze in this configuration. Only then does the member count as a source.
func (m *membership) knowsOwnHistory() bool { return m.caughtUp || !m.store.IsRestored() }

// maySign excludes the claims that assert what the member has never done, unless it knows.
func (m *membership) maySign(kind ring.ClaimKind) bool {
	return m.knowsOwnHistory() || kind != ring.ClaimPromise && kind != ring.ClaimMergeRelease
}

// markStoreOriginal ends the restored state of the store once the peer has caught up in all its groups.
// A peer without a membership may have forgotten one.
func (g *Manager) markStoreOriginal() {
	isBehind := func(m *membership) bool { return !m.caughtUp }
	if !g.store.IsRestored() || len(g.memberships) > 0 && !slices.ContainsFunc(g.memberships, isBehind) {
		g.store.MarkOriginal()
	}
}
