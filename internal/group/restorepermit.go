package group

import (
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// Accepted directories can be older than the rest of the backup, or start after their range has moved on. Only the supervisor's
// directory tells such a newer group from one that the restore has abandoned. So a member votes for a restore generation only
// with its permit. The generation is the time of that permit, so a later reopening outranks it. spec/restore_permit.pml checks that.

// refusalStatePrefix precedes each configuration that the supervisor has last reported as superseded. deleteAcceptance deletes these entries.
const refusalStatePrefix = acceptanceStateName + "-refusal/"

// restorePermit is what the supervisor has last answered about the member's configuration.
type restorePermit struct {
	askedAt    time.Duration
	isAnswered bool
	// isSuperseded is set if a newer configuration is part of the restored history.
	isSuperseded bool
	// localTime and supervisorTime are the two clocks at the query, or zero unless it was permitted.
	localTime, supervisorTime time.Time
}

func (p *restorePermit) isGranted() bool { return !p.localTime.IsZero() }

// isStaleBackup reports whether the member lacks writes of a newer group that it has not learned.
func (m *membership) isStaleBackup() bool {
	return m.permit.isSuperseded && len(m.successors) == 0 && m.promised == nil && m.isRolledBack()
}

func (m *membership) buildRefusalStateName() string {
	return refusalStatePrefix + m.config.String()
}

// saveRefusal lets isStaleBackup outlast a restart while the supervisor is down.
func (m *membership) saveRefusal(isSuperseded bool) {
	switch {
	case m.permit.isSuperseded && !isSuperseded:
		m.store.SetState(m.buildRefusalStateName(), nil)
	case !m.permit.isSuperseded && isSuperseded && m.isRolledBack():
		m.store.SetState(m.buildRefusalStateName(), []byte{stateFormatVersion})
	}
}

// renewRestorePermit runs at each tick. A member that cannot vote yet needs only one answer, for isStaleBackup.
func (m *membership) renewRestorePermit() {
	if !m.isRolledBack() && !m.hasRestoreRequesters() || m.config.AwaitsRestoreGeneration() || m.permit.isAnswered && m.isAwaitingConfirmation() {
		return
	}
	interval := m.timing.heartbeat
	if m.isAgreeing() && !m.permit.isGranted() {
		interval = m.timing.debounce
	} else if m.isOpen() && !m.permit.isSuperseded {
		interval = m.timing.tick
	}
	if !m.tryStartInterval(&m.permit.askedAt, interval) {
		return
	}
	askedAt, localTime := m.env.Now(), m.env.WallTime()
	m.manager.querySupervisor([]ring.Ref{m.config.Ref}, func(reply *message.PuzzleReply) {
		if reply.IsSuperseded && !m.permit.isSuperseded && m.isRolledBack() {
			m.env.Logger().Warn("the supervisor's directory has a newer group than this backup: start that group, "+
				"or restore the supervisor from the same backup or from its keys to abandon its writes", "configuration", m.config.Ref)
		}
		m.saveRefusal(reply.IsSuperseded)
		m.permit = restorePermit{askedAt: m.permit.askedAt, isAnswered: true, isSuperseded: reply.IsSuperseded}
		if !reply.IsSuperseded && !reply.MayBeSuperseded {
			m.permit.localTime, m.permit.supervisorTime = localTime, m.getSupervisorTime().Add(askedAt-m.env.Now())
		}
		m.manager.advance()
	})
}
