package coordinator

import (
	"time"

	"pollen.example/pollen/internal/admission"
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

// The values of GroupStatus.Health.
const (
	HealthOK = "ok"
	// HealthListExhausted means that the group refuses writes until it has a new list.
	HealthListExhausted = "list_exhausted"
	// HealthSilent means that the group has not been heard from for three list intervals, or that
	// fewer than a quorum of its members hold a lease.
	HealthSilent = "silent"
)

var resizeNames = map[ring.Resize]string{ring.ResizeSplit: "split", ring.ResizeMerge: "merge"}

// Status is a snapshot of a Supervisor.
type Status struct {
	State string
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
}

// GroupStatus describes the newest known configuration of one range.
type GroupStatus struct {
	Ref    ring.Ref
	Era    uint16
	Health string
	// Size is the number of members, and RegisteredCount the number that hold a lease.
	Size, RegisteredCount int
	// Age is the time since the configuration became known.
	Age time.Duration
	// Resize is "split", "merge" or empty.
	Resize string
	// RecordCount and ByteCount are the medians of the members' estimates.
	RecordCount, ByteCount uint64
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
		State: StateRunning, Gaps: s.groups.listGaps(keyspace.Prefix{}), RegistryCounts: s.getRegistryCounts(),
		Demand: s.gate.EstimateDemand(now), Work: s.gate.ComputeWork(now), Counters: s.counters,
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
		Ref: config.Ref, Era: config.Era, Health: HealthOK, Size: config.Size(), RegisteredCount: figures.registeredCount, Age: now - g.learnedAt,
		Resize:      resizeNames[g.order],
		RecordCount: figures.usage.recordCount, ByteCount: figures.usage.byteCount,
	}
	if s.isSilent(g) || !s.refill.isActive && status.RegisteredCount < config.Quorum() {
		status.Health = HealthSilent
	} else if config.IsListExhausted() {
		status.Health = HealthListExhausted
	}
	return status
}
