package coordinator

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// The values of Status.State.
const (
	// StateAwaitingGenesis means that the ring does not exist yet.
	StateAwaitingGenesis = "awaiting_genesis"
	// StateRefilling means that no list is signed until the peers have registered again.
	StateRefilling = "refilling"
	StateRunning   = "running"
	// StateStandby means that the supervisor leaves its lists to the others, because it reaches too few peers or
	// supervisors, or its disk fails.
	StateStandby = "standby"
	// StateRemoved means that the newest network file does not list the supervisor's key.
	StateRemoved = "removed"
	// StateDown is that of another supervisor that does not answer.
	StateDown = "down"
)

const (
	// recoveryNoticeDuration is how long a status reports an outage that has ended.
	recoveryNoticeDuration = time.Hour
	// A status of a small network is exact. That of a large one has the counts of the latest census and health probes,
	// because counting would block the event loop for hundreds of milliseconds.
	maxExactGroups  = 256
	maxExactEntries = 10_000
)

var resizeNames = map[ring.Resize]string{ring.ResizeSplit: "split", ring.ResizeMerge: "merge"}

// Status is a snapshot of a Supervisor.
type Status struct {
	State string
	// NetworkRevision is the newest known revision of the network file.
	NetworkRevision uint64
	// Resets is the list of the network, and ConflictingResets one that another process holds, or nil.
	Resets, ConflictingResets *ring.ResetList
	// Groups are those of the GroupCount that the supervisor probes, in key order.
	Groups     []GroupStatus
	GroupCount int
	// Supervisors are in the order of the network file.
	Supervisors []SupervisorStatus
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

// SupervisorStatus describes one supervisor of the network.
type SupervisorStatus struct {
	ring.Contact
	State   string
	IsLocal bool
	// GroupCount is the number of groups whose lists it signs.
	GroupCount int
}

// GroupStatus describes the newest known configuration of one range. A nil field is unknown.
type GroupStatus struct {
	Diagnosis

	Ref ring.Ref
	Era uint16
	// OutageDuration is that of the current or latest outage, and RecoveryAge the time since it ended.
	OutageDuration, RecoveryAge *time.Duration
	// MayUseOldKey reports that a previous supervisor key is accepted, and that no member has requested or shown a
	// countersignature since the supervisor started, or the supervisors changed.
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
		State: s.getState(), NetworkRevision: s.network.Revision, Gaps: s.groups.listGaps(keyspace.Prefix{}), RegistryCounts: s.countPeers(),
		Demand: s.gate.EstimateDemand(now), Work: s.gate.ComputeWork(now), Counters: s.counters,
		ClockOffsetSeconds: s.peerClocks.estimateOffset(s.env.WallTime(), now),
	}
	status.Resets = s.network.Resets
	if s.updates != nil {
		status.ConflictingResets = s.updates.GetConflict()
	}
	status.Counters.Challenges, status.Counters.FailedChallenges = s.sampler.challengeCount, s.sampler.failureCount
	for _, g := range s.groups {
		if s.isProbed(g) {
			status.Groups = append(status.Groups, s.describeGroup(g))
		}
	}
	status.GroupCount, status.Supervisors = len(s.groups), s.describeSupervisors()
	return status
}

func describeState(isAwaitingGenesis, isRefilling, canSign bool) string {
	switch {
	case isAwaitingGenesis:
		return StateAwaitingGenesis
	case isRefilling:
		return StateRefilling
	case canSign:
		return StateRunning
	default:
		return StateStandby
	}
}

func (s *Supervisor) getState() string {
	if s.getIndex() < 0 {
		return StateRemoved
	}
	return describeState(s.genesis.isAllowed, s.refill.isActive, s.canSign())
}

func (s *Supervisor) describeSupervisors() (supervisors []SupervisorStatus) {
	groupCounts := map[identity.ID]int{}
	for _, g := range s.groups {
		groupCounts[g.signer]++
	}
	for _, contact := range s.network.ListSupervisors() {
		status := SupervisorStatus{Contact: contact, State: StateDown, IsLocal: contact.ID == s.key.ID(), GroupCount: groupCounts[contact.ID]}
		if remote := s.remotes[contact.ID]; status.IsLocal {
			status.State = s.getState()
		} else if remote != nil && remote.isUp() {
			status.State = describeState(remote.status.IsAwaitingGenesis, remote.status.IsRefilling, remote.status.CanSign)
		}
		supervisors = append(supervisors, status)
	}
	return supervisors
}

// Proofs returns the countersigned newest configuration of each known range, in key order.
func (s *Supervisor) Proofs() (proofs []*ring.Proof) {
	for _, g := range s.groups {
		proofs = append(proofs, g.proof)
	}
	return proofs
}

func (s *Supervisor) describeGroup(g *group) GroupStatus {
	now, config := s.env.Now(), g.config()
	if len(s.groups) <= maxExactGroups || g.registeredCount == nil {
		s.summarizeGroup(g)
	}
	status := GroupStatus{
		Diagnosis: s.addStalledHandoffAdvice(g, s.getDiagnosis(g)), Ref: config.Ref, Era: config.Era, Size: config.Size(), Resize: resizeNames[g.order], IsListLate: s.isListLate(g),
		MayUseOldKey: len(s.network.PreviousSupervisorKeys) > 0 && max(g.announcedAt, g.countersignedAt) <= s.layoutChangedAt && s.isSigner(g),
	}
	if health := &g.health; health.isInOutage() {
		status.OutageDuration = new(now - health.outageStartedAt)
	} else if env.IsRecent(health.outageEndedAt, now, recoveryNoticeDuration) {
		status.OutageDuration, status.RecoveryAge = new(health.outageEndedAt-health.outageStartedAt), new(now-health.outageEndedAt)
	}
	if !s.refill.isActive {
		status.RegisteredCount = g.registeredCount
	}
	if !g.isRestored {
		status.Age = new(now - g.learnedAt)
	}
	if median := g.medianUsage; median != nil {
		status.RecordCount, status.ByteCount = &median.recordCount, &median.byteCount
	}
	return status
}

// summarizeGroup computes the figures of g that only a status needs.
func (s *Supervisor) summarizeGroup(g *group) {
	g.registeredCount, g.medianUsage = nil, g.estimateUsage()
	if !s.network.IsSharded() {
		g.registeredCount = new(s.countRegistered(g.config()))
	}
}

func (s *Supervisor) isListLate(g *group) bool {
	timing := s.network.Timing
	isElsewhere := g.signer != identity.ID{} && !s.isSigner(g)
	return !isElsewhere && s.env.Now()-max(g.nextListAt, g.createdAt) > max(timing.ListInterval, unusedListHeartbeats*timing.Heartbeat)
}
