package group

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// The restore of a whole group abandons the configurations that followed the backup. Their proofs stay valid, and would
// displace the restored one. So its members acknowledge no write until the group has
// taken a generation from the clock. That needs two epochs: the first reserves the generation, so that a recovery
// outranks the second even if its signers have missed that decision. spec/rollback.pml checks these rules.

// The largest differences between a proposed generation and the voter's own choice: at first, and after an attempt has failed.
const (
	maxGenerationSkew      = time.Minute
	maxRetryGenerationSkew = 24 * time.Hour
)

// isRolledBack reports whether the member waits for a generation that is newer than its backup. It does not
// in a group of which a quorum was not restored.
func (m *membership) isRolledBack() bool {
	return m.acceptance.remainingCount > 0 && !m.acceptance.hasNewGeneration(m.config) && m.manager.countReplies(m.config, false) < m.config.Quorum()
}

// needsRestoreGeneration reports whether the member asks for TransitionRestore. It first allows time to find
// a newer configuration that serves, which has every write of the backup. After a failed attempt, it pauses.
func (m *membership) needsRestoreGeneration() bool {
	if m.config.AwaitsRestoreGeneration() || !m.isRolledBack() {
		return m.config.AwaitsRestoreGeneration()
	}
	if !m.permit.isGranted() {
		return false
	}
	if m.isRestoreRetry() {
		return m.env.Now()-m.createdAt >= m.timing.stall
	}
	return m.env.Now()-m.acceptance.startedAt >= m.timing.tick
}

// isRestoreRetry reports whether this epoch is probably what an agreement has decided in place of a TransitionRestore.
func (m *membership) isRestoreRetry() bool { return m.isFirstProcess && m.hasKeptMembers() }

// chooseRestoreGeneration returns the generation that the member proposes.
func (m *membership) chooseRestoreGeneration() uint32 {
	if m.config.AwaitsRestoreGeneration() {
		return m.config.RestoreGeneration()
	}
	return ring.ChooseClockGeneration(m.config.ReservedGeneration(), m.permit.localTime)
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
	maxSkew := maxGenerationSkew
	if m.isRestoreRetry() {
		maxSkew = maxRetryGenerationSkew
	}
	matchesClock := func(clock time.Time, maxSkew time.Duration) bool {
		expected := ring.ChooseClockGeneration(m.config.ReservedGeneration(), clock)
		return (time.Duration(int64(generation)-int64(expected)) * time.Second).Abs() <= maxSkew
	}
	// A member whose own clock is wrong follows a proposer that agrees with the supervisor.
	isTimely := matchesClock(m.permit.localTime, maxSkew) || matchesClock(m.permit.supervisorTime, maxGenerationSkew)
	return (m.isRolledBack() || m.hasRestoreRequesters()) && m.permit.isGranted() && isTimely
}

// hasRestoreRequesters reports whether an honest member has recently asked the peer to confirm a restore.
func (m *membership) hasRestoreRequesters() bool {
	requesterCount := 0
	for _, member := range m.config.Members {
		if requestedAt, _ := m.manager.restoreRequesters.Peek(member.ID); env.IsRecent(requestedAt, m.env.Now(), m.timing.batch) {
			requesterCount++
		}
	}
	return requesterCount > m.config.FaultLimit()
}

// getSupervisorTime returns the supervisor's clock, or the local one until querySupervisor has learned that.
func (s *services) getSupervisorTime() time.Time {
	if s.acceptance.supervisorClockStart.IsZero() {
		return s.env.WallTime()
	}
	return s.acceptance.supervisorClockStart.Add(s.env.Now())
}
