package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// While a member is stopped, paused or cut off, the operator can reopen its range or restore the network. A quorum that
// returns afterwards would save writes that are lost. So such a member acknowledges none until the supervisor knows no
// replacement, or until more than FaultLimit others acknowledge writes, of which one is honest. Reads do not wait.

// continuity is the state from which a member notices an interruption.
type continuity struct {
	// interruption is nil unless the member refuses writes.
	interruption *interruption
	pauses       env.PauseDetector
	// isCutOff is set while the member hears from too few others to prevent a reopening.
	isCutOff bool
}

// interruption identifies the queries whose replies end it.
type interruption struct {
	startedAt, askedAt time.Duration
}

// isInterrupted also detects a pause, because a waiting write can be handled before the next tick.
func (m *membership) isInterrupted() bool {
	if m.pauses.MeasureGap(m.env) > m.timing.pause {
		m.startInterruption()
	}
	return m.interruption != nil
}

// reviewContinuity runs at each tick.
func (m *membership) reviewContinuity() {
	isCutOff := m.config.Size()-m.detector.ListSuspects(m.config).Count() < m.config.MinPromises() || m.isUnwatchedAndSilent()
	if m.isInterrupted(); isCutOff != m.isCutOff {
		// An answer from before the end of the isolation may be outdated.
		m.isCutOff = isCutOff
		m.startInterruption()
	}
	m.pauses.Mark(m.env)
}

// isUnwatchedAndSilent detects the isolation of a member that watches nobody, because its configuration is not active.
// Its pulls get several replies per heartbeat.
func (m *membership) isUnwatchedAndSilent() bool {
	since := m.env.Now() - m.timing.pause
	return !m.isActive() && m.proof != nil && m.config.MinPromises() > 1 && m.createdAt < since && m.listHeardSince(m.config, since) == 0
}

// inheritInterruption keeps a handoff of returning members from ending their wait, which more than FaultLimit newcomers could.
// A new member waits unless its own membership, its inviters or the members of a predecessor show that the range had no interruption.
func (m *membership) inheritInterruption() {
	m.pauses.Mark(m.env)
	isContinuous := len(m.config.Predecessors) == 0 || slices.ContainsFunc(m.manager.learners, func(l *learner) bool {
		return l.source.config.Prefix.Overlaps(m.config.Prefix) && l.writers.Count() > l.source.config.FaultLimit() && !l.checkPaused()
	})
	for _, other := range m.manager.memberships {
		if other != m && other.config.Prefix.Overlaps(m.config.Prefix) {
			if isContinuous = !other.isInterrupted(); !isContinuous {
				break
			}
		}
	}
	if isContinuous {
		return
	}
	m.startInterruption()
	for _, predecessor := range m.predecessors {
		m.queryMembers(predecessor.config, func(reply *message.VoteProbeReply) bool { return reply.IsContinuous })
	}
}

// checkPaused reports whether the peer has ever paused since the learner started. Its invitations may then be of any age.
func (l *learner) checkPaused() bool {
	l.hasPaused = l.hasPaused || l.pauses.MeasureGap(l.env) > l.timing.pause
	l.pauses.Mark(l.env)
	return l.hasPaused
}

func (m *membership) startInterruption() {
	current := &interruption{startedAt: m.env.Now()}
	m.interruption = current
	m.pauses.Mark(m.env)
	var retry func()
	retry = func() {
		if m.interruption == current && !m.dropped && !m.isReplaced() {
			m.queryReplacement()
			// The supervisor's probes repeat the query too, so its return needs no frequent retries.
			m.env.After(min(max(m.timing.tick, (m.env.Now()-current.startedAt)/2), m.network.Timing.Lease/3), retry)
		}
	}
	m.env.After(0, retry)
}

// queryReplacement asks the supervisor, and then the other members, unless it has just done so.
func (m *membership) queryReplacement() {
	current := m.interruption
	if current == nil || !m.tryStartInterval(&current.askedAt, m.timing.debounce) {
		return
	}
	m.manager.querySupervisor([]ring.Ref{m.config.Ref}, func(reply *message.PuzzleReply) {
		if !reply.MayBeReplaced && m.isCurrentInterruption(current) {
			m.interruption = nil
		}
	})
	m.env.After(m.timing.overdue, func() {
		if m.isCurrentInterruption(current) {
			m.queryMembers(m.config, func(reply *message.VoteProbeReply) bool { return reply.CanWrite && !reply.HasNewerConfig })
		}
	})
}

func (m *membership) isCurrentInterruption(candidate *interruption) bool {
	return !m.dropped && m.isInterrupted() && m.interruption == candidate
}

// queryMembers ends the present interruption once the replies of more than FaultLimit members of config satisfy isConfirmation.
func (m *membership) queryMembers(config *ring.Config, isConfirmation func(*message.VoteProbeReply) bool) {
	current, confirmationCount := m.interruption, 0
	for slot := range m.listOtherSlots(config).All() {
		rpc.Call(m.transport, config.Contact(slot), &message.VoteProbe{Ref: config.Ref}, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.VoteProbeReply, err error) {
			if err == nil && isConfirmation(reply) {
				if confirmationCount++; confirmationCount > config.FaultLimit() && m.isCurrentInterruption(current) {
					m.interruption = nil
				}
			}
		})
	}
}

// querySupervisor runs onReply unless the call fails. A PuzzleRequest is small, is never shed, and makes
// the supervisor send the replacement of a configuration in known.
func (g *Manager) querySupervisor(known []ring.Ref, onReply func(*message.PuzzleReply)) {
	options := rpc.CallOptions{Timeout: callTimeout}
	rpc.Call(g.transport, g.network.Supervisor, &message.PuzzleRequest{Known: known}, options, func(reply *message.PuzzleReply, err error) {
		if err == nil {
			onReply(reply)
		}
	})
}
