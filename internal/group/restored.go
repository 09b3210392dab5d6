package group

import (
	"encoding/binary"
	"math"
	"slices"

	"pollen.example/pollen/internal/ring"
)

const (
	// forgottenListStateName holds the highest list number of a configuration that a restore can have made the peer forget.
	forgottenListStateName = "group/forgotten_list"
	// unknownListNumber is its value until the supervisor has answered.
	unknownListNumber = math.MaxUint64
)

// knowsOwnHistory reports whether the member's store is free of any sign that it has lost a write
// or a freeze in this configuration. Only then does the member count as a source.
func (m *membership) knowsOwnHistory() bool {
	return m.caughtUp || !m.store.IsRestored() || !m.mayPredateRestore(m.config)
}

// mayPredateRestore reports whether the store was ever restored, and config may have existed then.
func (s *services) mayPredateRestore(config *ring.Config) bool {
	maxListNumber, byteCount := binary.Uvarint(s.store.State(forgottenListStateName))
	return byteCount > 0 && config.ListNumber <= maxListNumber
}

// resetRestoreDate runs at the start of a process. A restored store may hold the date of an earlier restore.
func (s *services) resetRestoreDate() {
	if s.store.IsRestored() {
		s.store.SetState(forgottenListStateName, binary.AppendUvarint(nil, unknownListNumber))
	}
}

// maySign excludes the claims that assert what the member has never done, unless it knows.
func (m *membership) maySign(kind ring.ClaimKind) bool {
	return m.knowsOwnHistory() || kind != ring.ClaimPromise && kind != ring.ClaimMergeRelease
}

// markStoreOriginal ends the restored state of the store once the peer has caught up in all its known groups.
func (g *Manager) markStoreOriginal() {
	if !g.store.IsRestored() || len(g.memberships) > 0 && !slices.ContainsFunc(g.memberships, func(m *membership) bool { return !m.caughtUp }) {
		g.store.MarkOriginal()
	}
}

func (s *services) isRestoreUndated() bool {
	maxListNumber, _ := binary.Uvarint(s.store.State(forgottenListStateName))
	return maxListNumber == unknownListNumber
}

// requestRestoreDate asks the supervisor for its last list number. The lists of the peer's own groups
// can be arbitrarily old, and its clock can be wrong.
func (m *membership) requestRestoreDate() {
	if m.isRestoreUndated() && m.tryStartInterval(&m.manager.restoreDateRequestedAt, m.timing.heartbeat) {
		m.announce()
	}
}

// recordRestoreDate takes lastListNumber from the supervisor's reply to this process, which started after the restore.
func (s *services) recordRestoreDate(lastListNumber uint64) {
	if s.isRestoreUndated() {
		s.store.SetState(forgottenListStateName, binary.AppendUvarint(nil, lastListNumber))
	}
}

// markStoreRestoredIfForgotten returns to the restored state if the peer, which now joins config, may have
// been its member before the restore. A predecessor whose history the peer knows rules that out.
func (g *Manager) markStoreRestoredIfForgotten(config *ring.Config) {
	isKnownPredecessor := func(m *membership) bool { return slices.Contains(config.Predecessors, m.hash) && m.knowsOwnHistory() }
	if g.mayPredateRestore(config) && !slices.ContainsFunc(g.memberships, isKnownPredecessor) {
		g.store.MarkRestored()
	}
}
