package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/retention"
	"pollen.example/pollen/internal/ring"
)

// The restore of a whole group abandons the configurations that followed the backup. Their proofs stay valid, and would
// displace the restored one. So its members acknowledge no write, and ignore those proofs, until the group has
// taken a generation from the clock. That needs two epochs: the first reserves the generation, so that a recovery
// outranks the second even if its signers have missed that decision. spec/rollback.pml checks these rules.

// maxGenerationSkew is the largest difference, in seconds, between a proposed generation and the voter's own choice.
const maxGenerationSkew = int64(24 * time.Hour / time.Second)

// isRolledBack reports whether the member waits for a generation that is newer than its backup. It does not
// in a group of which a quorum was not restored.
func (m *membership) isRolledBack() bool {
	if m.acceptance.remainingCount == 0 {
		return false
	}
	generation := m.config.RestoreGeneration()
	hasNewGeneration := generation > m.acceptance.backupGeneration && m.config.Generation >= generation
	return !hasNewGeneration && m.manager.countReplies(m.config, false) < m.config.Quorum()
}

// needsRestoreGeneration reports whether the member asks for TransitionRestore. It first allows time to find
// a newer configuration that serves, which has every write of the backup.
func (m *membership) needsRestoreGeneration() bool {
	return m.config.AwaitsRestoreGeneration() || m.isRolledBack() && m.env.Now()-m.acceptance.startedAt >= m.timing.tick
}

// chooseRestoreGeneration returns the generation that the member proposes.
func (m *membership) chooseRestoreGeneration() uint32 {
	if m.config.AwaitsRestoreGeneration() {
		return m.config.RestoreGeneration()
	}
	return ring.ChooseClockGeneration(m.config.ReservedGeneration(), m.env.WallTime())
}

// deriveRestore returns the successor that reserves or takes generation, or nil if that is no valid step.
func (m *membership) deriveRestore(generation uint64) *ring.Config {
	next := DeriveMembers(m.config, nil, new(message.Proposal))
	switch {
	case m.config.AwaitsRestoreGeneration():
		next.Generation = m.config.RestoreGeneration()
		next.SetReservedGeneration(m.config.ReservedGeneration())
	case generation == uint64(uint32(generation)) && uint32(generation) > m.config.ReservedGeneration():
		next.ReserveRestoreGeneration(uint32(generation))
	default:
		return nil
	}
	return next
}

// isRestoreJustified reports whether the member may vote for a TransitionRestore to generation. One that was
// not restored does so once an honest member has asked it to confirm a restore.
func (m *membership) isRestoreJustified(generation uint64) bool {
	if m.config.AwaitsRestoreGeneration() {
		return true
	}
	requesterCount := 0
	for _, member := range m.config.Members {
		if requestedAt, _ := m.manager.restoreRequesters.Peek(member.ID); env.IsRecent(requestedAt, m.env.Now(), m.timing.batch) {
			requesterCount++
		}
	}
	skew := int64(generation) - int64(m.chooseRestoreGeneration())
	return (m.isRolledBack() || requesterCount > m.config.FaultLimit()) && max(skew, -skew) <= maxGenerationSkew
}

// mayBeAbandoned reports whether config is unknown, and would displace a membership that is rolled back.
func (g *Manager) mayBeAbandoned(config *ring.Config) bool {
	isDisplaced := func(m *membership) bool { return m.isRolledBack() && config.Supersedes(m.config.Ref) }
	if !slices.ContainsFunc(g.memberships, isDisplaced) {
		return false
	}
	hash := config.Hash()
	isPlanned := func(m *membership) bool { return m.recoveryPlans.Find(hash) != nil }
	return g.views[message.NewTag(hash)] == nil && !slices.ContainsFunc(g.memberships, isPlanned)
}

// screenConfig runs onAccepted unless config may be from an abandoned history. Then it needs a sender that
// was restored too, or config must be seen to serve. sender is zero if it is unknown.
func (g *Manager) screenConfig(config *ring.Config, sender identity.ID, onAccepted func()) {
	if g.acceptance.replies[sender] || !g.mayBeAbandoned(config) {
		onAccepted()
		return
	}
	if checkedAt, _ := g.screenedConfigs.Peek(config.Ref); !env.IsRecent(checkedAt, g.env.Now(), g.timing.tick/2) {
		g.screenedConfigs.Add(config.Ref, g.env.Now())
		retention.CheckServing(g.transport, config, onAccepted)
	}
}
