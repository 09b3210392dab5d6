package coordinator

import (
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/admission"
)

const (
	// maxGrowingLeases bounds the wait for a registry that keeps growing, in leases.
	maxGrowingLeases = 2
	// maxDepletedLists bounds the wait for a depleted registry, in list intervals: 12 hours.
	maxDepletedLists = 48
	// depletedSlotsPerPeer is the load beyond which the registry cannot be the ring's population.
	// Colluders alone, at 5%, would hold about 20 slots each. It applies only while most members cannot be probed.
	depletedSlotsPerPeer = 10
	// Failed samples may exclude one in excludedShareDivisor peers before the registry counts as partial.
	excludedShareDivisor = 16
	// failedSampleBackoff lets the pending challenges end, in case their own load has made them fail.
	failedSampleBackoff = 2 * challengeTimeout
)

// refill is the state in which no list is signed, because the registry lacks many online peers.
// Colluders register first, so a sample of a partial registry would favour them.
type refill struct {
	isActive bool
	// firstRegistrationAt is zero until a peer has reached the supervisor.
	firstRegistrationAt time.Duration
	// depletedAt is the latest census that found too few peers for the ring.
	depletedAt time.Duration
	responses  []probeResponse
	// exclusions is charged with the peers that failed samples have excluded until their next renewal.
	exclusions     ratelimit.Bucket
	sampleFailedAt time.Duration
	// savedLeasesEndAt is when the leases from before a restart expire, or zero.
	savedLeasesEndAt time.Duration
}

func (r *refill) noteRegistration(now time.Duration) {
	if r.firstRegistrationAt == 0 {
		r.firstRegistrationAt = now
	}
}

func (s *Supervisor) startRefill(reason string) {
	if !s.refill.isActive && !s.genesis.isAllowed {
		s.env.Logger().Info("candidate lists paused until the registry refills", "reason", reason)
		s.refill = refill{isActive: true}
	}
}

// isCollapse reports whether more than half of a sizeable set of peers has disappeared at once.
// It is more likely that the supervisor was cut off or suspended than that they all left.
func (s *Supervisor) isCollapse(previousCount, count int) bool {
	return previousCount > 2*s.network.GroupSize && 2*count < previousCount
}

// noteFailedSample handles a sample in which most challenges failed. In a large registry, the victims of
// a short loss of connectivity are too few to bias the next samples, so the lists soon continue.
func (s *Supervisor) noteFailedSample(failureCount int) {
	now, window := s.env.Now(), s.network.Timing.Lease/2
	s.refill.sampleFailedAt = now
	s.refill.exclusions.Charge(now, window*time.Duration(excludedShareDivisor*failureCount)/time.Duration(max(1, s.registryCounts.Population)))
	if s.refill.exclusions.GetBacklog(now) >= window {
		s.startRefill("most challenges failed")
		s.refill.savedLeasesEndAt = 0
	}
}

func (s *Supervisor) checkRefill(previous admission.RegistryCounts) {
	if s.isCollapse(previous.Population, s.registryCounts.Population) {
		s.startRefill("most leases ended")
	}
	isDepleted := len(s.groups) > 1 && s.groups.countSlots() > depletedSlotsPerPeer*s.registryCounts.Population && !s.reachesMostGroups()
	if s.network.IsSharded() && s.localCounts.Weight == 0 && s.registryCounts.PeerCount > 0 {
		// The shards of this supervisor may be empty.
		s.refill.noteRegistration(s.contactedAt)
	}
	elapsed := s.env.Now() - s.refill.firstRegistrationAt
	// Peers that know the supervisor have all registered after half a lease. Without a known group, nobody can be probed.
	hadTimeToRegister, isOverdue := elapsed > s.network.Timing.Lease/2, elapsed >= maxDepletedLists*s.network.Timing.ListInterval
	if !isOverdue && (isDepleted || hadTimeToRegister && len(s.groups) == 0) || hadTimeToRegister && s.lacksRunningPeers(isOverdue) {
		s.refill.depletedAt = s.env.Now()
	}
	if s.hasRefilled(previous) {
		s.endRefill()
	}
}

func (s *Supervisor) endRefill() {
	if !s.refill.isActive {
		return
	}
	s.refill.isActive = false
	s.registry.EndProbation()
	s.staggerLists()
	s.env.Logger().Info("registry refilled", "peer_count", s.registryCounts.PeerCount, "group_count", len(s.groups))
}

// hasRefilled reports whether every peer has had time to renew since the supervisor became
// reachable, and the registry has stopped growing by more than 2% per census.
func (s *Supervisor) hasRefilled(previous admission.RegistryCounts) bool {
	lease, elapsed := s.network.Timing.Lease, s.env.Now()-max(s.refill.firstRegistrationAt, s.refill.depletedAt)
	isGrowing := 50*s.registryCounts.Population > 51*previous.Population
	return s.refill.firstRegistrationAt != 0 && elapsed > lease/2 && (!isGrowing || elapsed > maxGrowingLeases*lease)
}
