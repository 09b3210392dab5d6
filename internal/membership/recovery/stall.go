package recovery

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
)

const (
	// stallSyncCount is the number of consecutive Syncs that a whole agreement or handoff may take.
	stallSyncCount = 8
	// maxProgressHeartbeats limits the time for which progress postpones a stall, to 30 minutes. A faulty source could
	// supply new records for ever.
	maxProgressHeartbeats = 90
)

// Phase is what a member waits for.
type Phase uint8

// The phases.
const (
	// PhaseAgreement waits for a decision, if one is due.
	PhaseAgreement Phase = iota
	// PhaseHandoff waits for the decided successor to become active.
	PhaseHandoff
	// PhaseMerge waits, in an upper half that has released its range, for the decision of the lower half.
	PhaseMerge
	// PhasePromises waits for the other promises to an ordered recovery.
	PhasePromises
	// PhaseTakeover waits for the proven recovery to become active.
	PhaseTakeover
)

// Wait describes the transition of one member at one time.
type Wait struct {
	Phase Phase
	// StartedAt is the start of Phase, or zero if no agreement is due.
	StartedAt time.Duration
	// Unready holds the proven successors that lack a ready quorum. Their handoff runs since HandoffStartedAt.
	Unready          []*ring.Config
	HandoffStartedAt time.Duration
	// LacksSources is set if the member, which holds the range, is not yet ready in its successor. That takes a few round
	// trips if a quorum serves as sources.
	LacksSources bool
	// PredecessorCount is that of the recovery in PhaseTakeover.
	PredecessorCount int
	// IsQuorumLossConfirmed reports whether the member needs no further evidence that the vacant members have failed.
	IsQuorumLossConfirmed func() bool
	// ExtendTimeout adapts a timeout to the load. Each step also waits for the disks, for SyncDelay.
	ExtendTimeout func(time.Duration) time.Duration
	SyncDelay     time.Duration
}

// StallDetector decides, without I/O, when one member requests the recovery of its group. Colluders answer probes, so an
// agreement or handoff that takes too long counts as well as missing members.
type StallDetector struct {
	config *ring.Config
	slot   int
	timing *timing.Intervals
	// vacantCount is that of the latest Observe.
	vacantCount int
	// isolatedAt is when the member began to suspect more than FaultLimit others, and quorumLostAt when the reports began
	// to show that many vacancies. Both are zero otherwise.
	isolatedAt, quorumLostAt time.Duration
	// partitionedAt is the latest time at which the member had been isolated for a heartbeat.
	partitionedAt time.Duration
	// progressReports holds the time at which each member of a successor has last said that its takeover advances.
	progressReports map[identity.ID]time.Duration
	// progressedAt is when the handoff was last seen to advance.
	progressedAt time.Duration
}

// NewStallDetector returns the detector of the member in slot of config.
func NewStallDetector(config *ring.Config, slot int, intervals *timing.Intervals) *StallDetector {
	return &StallDetector{config: config, slot: slot, timing: intervals, progressReports: map[identity.ID]time.Duration{}}
}

// Observe records the numbers of the member's suspects and of the vacant slots. It precedes each call of IsStalled.
func (d *StallDetector) Observe(now time.Duration, suspectCount, vacantCount int) {
	d.vacantCount = vacantCount
	timing.TrackCondition(&d.quorumLostAt, now, vacantCount > d.config.FaultLimit())
	timing.TrackCondition(&d.isolatedAt, now, suspectCount > d.config.FaultLimit())
	if d.GetIsolationAge(now) > d.timing.Heartbeat {
		d.partitionedAt = now
	}
}

// IsIsolated reports whether the member suspects more than FaultLimit others.
func (d *StallDetector) IsIsolated() bool { return d.isolatedAt != 0 }

// GetIsolationAge returns the time for which IsIsolated has been true, or zero.
func (d *StallDetector) GetIsolationAge(now time.Duration) time.Duration {
	if !d.IsIsolated() {
		return 0
	}
	return now - d.isolatedAt
}

// WasPartitioned reports whether the member has recently been isolated for over a heartbeat.
func (d *StallDetector) WasPartitioned(now time.Duration) bool {
	return d.WasPartitionedWithin(now, d.timing.Batch)
}

// WasPartitionedWithin reports whether the member has been isolated for over a heartbeat, until at most maxAge ago.
func (d *StallDetector) WasPartitionedWithin(now, maxAge time.Duration) bool {
	return env.IsRecent(d.partitionedAt, now, maxAge)
}

// RecordProgress records that the takeover of id, a member of a successor, advances. That tells a slow handoff from one
// that cannot complete. A recovery would need the same transfers, and stops reads until they end.
func (d *StallDetector) RecordProgress(id identity.ID, now time.Duration) {
	d.progressReports[id] = now
}

// getProgressLifetime returns the time for which a report of progress counts.
func (d *StallDetector) getProgressLifetime() time.Duration { return d.timing.Stall / 2 }

// isProgressing reports whether the takeover of an honest member advances. Colluders can claim that for ever, so it takes
// the member's own report, or more than a recovery tolerates.
func (d *StallDetector) isProgressing(now time.Duration, w Wait) bool {
	if now-w.HandoffStartedAt > maxProgressHeartbeats*d.timing.Heartbeat {
		return false
	}
	hasReported := func(member ring.Member) bool {
		return env.IsRecent(d.progressReports[member.ID], now, d.getProgressLifetime())
	}
	return slices.ContainsFunc(w.Unready, func(successor *ring.Config) bool {
		reportCount := 0
		for _, member := range successor.Members {
			if hasReported(member) {
				reportCount++
			}
		}
		return hasReported(d.config.Members[d.slot]) || reportCount > successor.Majority()-successor.MinPromises()
	})
}

// IsStalled reports whether the group cannot complete the transition that w describes.
func (d *StallDetector) IsStalled(now time.Duration, w Wait) bool {
	// The takeover of a recovery starts with its proof.
	if d.isProgressing(now, w) || w.Phase == PhasePromises {
		d.progressedAt = now
	}
	needsQuorum := w.Phase == PhaseAgreement || w.Phase == PhaseHandoff
	if needsQuorum && d.quorumLostAt != 0 && (now-d.quorumLostAt > w.ExtendTimeout(d.timing.Tick) || w.IsQuorumLossConfirmed()) {
		return true
	}
	// Every step waits for the disks, and so would those of a recovery, during which reads fail.
	since, timeout := d.selectTimeout(w)
	return since != 0 && now-since > w.ExtendTimeout(timeout+stallSyncCount*w.SyncDelay)
}

// selectTimeout returns the time that w may take, and when that has started.
func (d *StallDetector) selectTimeout(w Wait) (since, timeout time.Duration) {
	stall, shortStall := d.timing.Stall, max(d.timing.Stall/4, 4*timing.RoundTimeout)
	switch {
	case w.Phase == PhasePromises:
		return w.StartedAt, shortStall
	case w.Phase == PhaseTakeover:
		// Each further plan adds a predecessor, and their number is limited.
		return max(w.StartedAt, d.progressedAt), time.Duration(w.PredecessorCount) * stall
	case w.Phase == PhaseMerge:
		// The lower half gets time to merge, or to request a recovery of both halves, even without a quorum here.
		return w.StartedAt, stall * 5 / 4
	case w.Phase == PhaseHandoff && w.LacksSources && 2*d.vacantCount > d.config.FaultLimit():
		return max(w.StartedAt, d.progressedAt), d.scaleStallTimeout(max(d.timing.Tick, timing.CallTimeout))
	case w.Phase == PhaseHandoff:
		// The timeout runs from the last announcements of progress, not from their expiry.
		return max(w.StartedAt, d.progressedAt-d.getProgressLifetime()), stall
	default:
		return w.StartedAt, d.scaleStallTimeout(shortStall)
	}
}

// scaleStallTimeout falls from timing.Stall to minTimeout as the second half of the slack becomes vacant. Ever fewer colluders
// are then part of every quorum, and can make reads fail. But a recovery stops the reads of a group that is merely slow.
func (d *StallDetector) scaleStallTimeout(minTimeout time.Duration) time.Duration {
	faultLimit := max(d.config.FaultLimit(), 1)
	excessCount := min(max(2*d.vacantCount-faultLimit, 0), faultLimit)
	return d.timing.Stall - (d.timing.Stall-minTimeout)*time.Duration(excessCount)/time.Duration(faultLimit)
}
