package coordinator

import (
	"time"

	"pollen.example/pollen/internal/admission"
	"pollen.example/pollen/internal/capabilities"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// The values of Status.State.
const (
	// StateAwaitingGenesis means that the ring does not exist yet.
	StateAwaitingGenesis = "awaiting_genesis"
	// StateRefilling means that no list is signed until the peers have registered again.
	StateRefilling = "refilling"
	StateRunning   = "running"
)

// recoveryNoticeDuration is how long a status reports an outage that has ended.
const recoveryNoticeDuration = time.Hour

var resizeNames = map[ring.Resize]string{ring.ResizeSplit: "split", ring.ResizeMerge: "merge"}

// Status is a snapshot of a Supervisor.
type Status struct {
	State string
	// NetworkRevision is the newest known revision of the network file.
	NetworkRevision uint64
	// Resets is the list of the network, and ConflictingResets one that another process holds, or nil.
	Resets, ConflictingResets *ring.ResetList
	// Groups are in key order.
	Groups []GroupStatus
	// Gaps are the ranges without a known configuration.
	Gaps []keyspace.Prefix
	admission.RegistryCounts
	// Demand is the recent number of registrations and renewals per second, and Work the
	// expected number of hashes that the next one costs.
	Demand   float64
	Work     uint32
	Counters Counters
	// ClockOffsetSeconds is how far the local clock is ahead of the median member's, or nil if that is unknown.
	ClockOffsetSeconds *float64
}

// GroupStatus describes the newest known configuration of one range. A nil field is unknown.
type GroupStatus struct {
	Diagnosis

	Ref ring.Ref
	Era uint16
	// Features are those that the configuration has turned on.
	Features capabilities.Set
	// OutageDuration is that of the current or latest outage, and RecoveryAge the time since it ended.
	OutageDuration, RecoveryAge *time.Duration
	// MayUseOldKey reports that a previous supervisor key is accepted, and that no member has asked for a
	// countersignature since the supervisor started.
	MayUseOldKey bool
	// IsListLate reports that the next candidate list is overdue by more than a list interval.
	IsListLate bool
	// Size is the number of members, and RegisteredCount the number that hold a lease.
	Size            int
	RegisteredCount *int
	// Age is the time since the configuration became known.
	Age *time.Duration
	// Resize is "split", "merge" or empty.
	Resize string
	// RecordCount and ByteCount are the medians of the members' estimates.
	RecordCount, ByteCount *uint64
}

// Counters count events since the supervisor started.
type Counters struct {
	// Registrations includes renewals.
	Registrations, RefusedRegistrations uint64
	Challenges, FailedChallenges        uint64
	Lists, Countersignatures            uint64
	InvalidProofs                       uint64
}

// Status returns a snapshot, in time linear in the number of groups.
func (s *Supervisor) Status() Status {
	now := s.env.Now()
	status := Status{
		State: StateRunning, NetworkRevision: s.network.Revision, Gaps: s.groups.listGaps(keyspace.Prefix{}), RegistryCounts: s.getRegistryCounts(),
		Demand: s.gate.EstimateDemand(now), Work: s.gate.ComputeWork(now), Counters: s.counters,
		ClockOffsetSeconds: s.peerClocks.estimateOffset(s.env.WallTime(), now),
	}
	status.Resets = s.network.Resets
	if s.updates != nil {
		status.ConflictingResets = s.updates.GetConflict()
	}
	status.Counters.Challenges, status.Counters.FailedChallenges = s.sampler.challengeCount, s.sampler.failureCount
	if s.genesis.isAllowed {
		status.State = StateAwaitingGenesis
	} else if s.refill.isActive {
		status.State = StateRefilling
	}
	for _, g := range s.groups {
		status.Groups = append(status.Groups, s.describeGroup(g))
	}
	return status
}

// Proofs returns the countersigned newest configuration of each known range, in key order.
func (s *Supervisor) Proofs() (proofs []*ring.Proof) {
	for _, g := range s.groups {
		proofs = append(proofs, g.proof)
	}
	return proofs
}

func (s *Supervisor) describeGroup(g *group) GroupStatus {
	now, config, figures := s.env.Now(), g.config(), s.getSummary(g)
	status := GroupStatus{
		Diagnosis: s.adviseOnStalledHandoff(g, s.getDiagnosis(g)), Ref: config.Ref, Era: config.Era, Size: config.Size(), Resize: resizeNames[g.order], IsListLate: s.isListLate(g),
		MayUseOldKey: len(s.network.PreviousSupervisorKeys) > 0 && g.announcedAt == 0,
	}
	if health := &g.health; health.isInOutage() {
		status.OutageDuration = new(now - health.outageStartedAt)
	} else if env.IsRecent(health.outageEndedAt, now, recoveryNoticeDuration) {
		status.OutageDuration, status.RecoveryAge = new(health.outageEndedAt-health.outageStartedAt), new(now-health.outageEndedAt)
	}
	if !s.refill.isActive {
		status.RegisteredCount = &figures.registeredCount
	}
	if !g.isRestored {
		status.Age = new(now - g.learnedAt)
	}
	if figures.hasUsage {
		status.RecordCount, status.ByteCount = &figures.usage.recordCount, &figures.usage.byteCount
	}
	return status
}

func (s *Supervisor) isListLate(g *group) bool {
	timing := s.network.Timing
	return s.env.Now()-max(g.nextListAt, g.createdAt) > max(timing.ListInterval, unusedListHeartbeats*timing.Heartbeat)
}
