package group

import (
	"encoding/binary"
	"slices"

	"pollen.example/pollen/internal/ring"
)

const (
	// forgottenListStateName holds the highest list number of a configuration that a restore can have made the peer forget.
	forgottenListStateName = "group/forgotten_list"
	// maxListLag is the number of list intervals by which the list of one group can be older than that of another.
	maxListLag = 4
)

// knowsOwnHistory reports whether the member's store is free of any sign that it has lost a write
// or a freeze in this configuration. Only then does the member count as a source.
func (m *membership) knowsOwnHistory() bool { return m.caughtUp || !m.store.IsRestored() }

// maySign excludes the claims that assert what the member has never done, unless it knows.
func (m *membership) maySign(kind ring.ClaimKind) bool {
	return m.knowsOwnHistory() || kind != ring.ClaimPromise && kind != ring.ClaimMergeRelease
}

// markStoreOriginal ends the restored state of the store once the peer has caught up in all its known groups.
// Their lists date the restore without the local clock.
func (g *Manager) markStoreOriginal() {
	if g.store.IsRestored() {
		if len(g.memberships) == 0 || slices.ContainsFunc(g.memberships, func(m *membership) bool { return !m.caughtUp }) {
			return
		}
		var listNumber uint64
		for _, m := range g.memberships {
			listNumber = max(listNumber, m.config.ListNumber)
		}
		margin := uint64((maxListLag * g.network.Timing.ListInterval).Milliseconds())
		g.store.SetState(forgottenListStateName, binary.AppendUvarint(nil, listNumber+margin))
	}
	g.store.MarkOriginal()
}

// markStoreRestoredIfForgotten returns to the restored state if the peer, which now joins config, may have
// been its member before the restore. A predecessor whose history the peer knows rules that out.
func (g *Manager) markStoreRestoredIfForgotten(config *ring.Config) {
	maxListNumber, byteCount := binary.Uvarint(g.store.State(forgottenListStateName))
	isKnownPredecessor := func(m *membership) bool { return slices.Contains(config.Predecessors, m.hash) && m.knowsOwnHistory() }
	if byteCount > 0 && config.ListNumber <= maxListNumber && !slices.ContainsFunc(g.memberships, isKnownPredecessor) {
		g.store.MarkRestored()
	}
}
