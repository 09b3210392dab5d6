package coordinator

import (
	"maps"
	"slices"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// A list must be a sample of all shards, or an attacker would rent its addresses in one. Each shard is sampled by one of
// its supervisors, the supplier, and ignored by all others, so a colluder gains nothing by registering with more of them.

const (
	// minCoverage is the share of the shards that must have a supplier, and minWeightCoverage that of their weight, which
	// is uneven in a small network.
	minCoverage, minWeightCoverage = 0.9, 0.75
	// minSupplierWeight is the weight that a supplier must hold of a shard, relative to the fullest registry.
	minSupplierWeight = 0.9
	// minSignerWeight is the same for a signer, over all its shards. One that fewer peers reach cannot deliver its lists.
	minSignerWeight = 0.5
)

// supply says which supervisor samples each shard.
type supply struct {
	// shards holds the shards of each supplier, by its index in the network.
	shards [ring.MaxSupervisors][]ring.Shard
	layout ring.Hash
	// counts are those of all peers. A shard without a supplier has its last known ones.
	counts                      admission.PeerCounts
	isSufficient, lacksOwnPeers bool
}

// registryReport is what one supervisor has last reported of its registry.
type registryReport struct {
	shards         []admission.ShardCounts
	isUp, isUsable bool
}

func (r registryReport) find(shard ring.Shard) admission.PeerCounts {
	index := slices.IndexFunc(r.shards, func(counts admission.ShardCounts) bool { return counts.Shard == shard })
	if index < 0 {
		return admission.PeerCounts{}
	}
	return r.shards[index].PeerCounts
}

// listReports returns a report for each supervisor. A new group, unlike a list, may come from a registry that refills, if
// its supervisor finds that complete enough.
func (s *Supervisor) listReports(purpose message.SamplePurpose) (reports []registryReport) {
	for _, contact := range s.network.ListSupervisors() {
		report, isRefilling := registryReport{}, false
		switch remote := s.remotes[contact.ID]; {
		case contact.ID == s.key.ID():
			report.shards, report.isUp, isRefilling = s.localCounts.Shards, true, s.lacksPeers()
		case remote != nil && remote.status != nil && remote.status.Layout == s.layout:
			report.shards, report.isUp, isRefilling = remote.status.Shards, remote.isUp(), remote.status.IsRefilling
		}
		report.isUsable = report.isUp && !isRefilling
		reports = append(reports, report)
	}
	if purpose != message.SampleForList && computeCoverage(reports, s.network.GetShardSize()) < minCoverage {
		for index := range reports {
			reports[index].isUsable = reports[index].isUp
		}
	}
	return reports
}

// computeCoverage returns the share of all sets of shardSize supervisors that include a usable one.
func computeCoverage(reports []registryReport, shardSize int) float64 {
	unusable := slices.DeleteFunc(slices.Clone(reports), func(r registryReport) bool { return r.isUsable })
	uncovered, total := 1, 1
	for index := range shardSize {
		uncovered, total = uncovered*max(0, len(unusable)-index), total*(len(reports)-index)
	}
	return float64(total-uncovered) / float64(total)
}

// planSupply prefers the local registry, and spreads the other shards over the registries that hold enough of them.
func (s *Supervisor) planSupply(purpose message.SamplePurpose) (plan supply) {
	reports, self := s.listReports(purpose), s.getIndex()
	plan.layout = s.layout
	isKnown := map[ring.Shard]bool{}
	for index, report := range reports {
		for _, counts := range report.shards {
			if counts.Shard.Has(index) {
				isKnown[counts.Shard] = true
			}
		}
	}
	var suppliedWeight, ownWeight, expectedOwnWeight float64
	for rank, shard := range slices.Sorted(maps.Keys(isKnown)) {
		suppliers, largestCount := listSuppliers(reports, shard)
		counts := largestCount
		if len(suppliers) > 0 {
			supplier := self
			if !slices.Contains(suppliers, self) {
				supplier = suppliers[(rank+max(self, 0))%len(suppliers)]
			}
			plan.shards[supplier], counts = append(plan.shards[supplier], shard), reports[supplier].find(shard)
			suppliedWeight += counts.Weight
		}
		plan.counts.Add(counts)
		if shard.Has(self) {
			ownWeight, expectedOwnWeight = ownWeight+reports[self].find(shard).Weight, expectedOwnWeight+largestCount.Weight
		}
	}
	plan.isSufficient = computeCoverage(reports, s.network.GetShardSize()) >= minCoverage && suppliedWeight >= minWeightCoverage*plan.counts.Weight
	plan.lacksOwnPeers = ownWeight < minSignerWeight*expectedOwnWeight
	return plan
}

// listSuppliers returns the indexes of the supervisors that may sample shard, and its counts in the fullest registry. That is
// a usable one, if the shard has any.
func listSuppliers(reports []registryReport, shard ring.Shard) (suppliers []int, largestCount admission.PeerCounts) {
	hasUsable := false
	for index, report := range reports {
		hasUsable = hasUsable || shard.Has(index) && report.isUsable
	}
	for index, report := range reports {
		if counts := report.find(shard); shard.Has(index) && (report.isUsable || !hasUsable) && counts.Weight >= largestCount.Weight {
			largestCount = counts
		}
	}
	for index, report := range reports {
		if shard.Has(index) && report.isUsable && report.find(shard).Weight >= minSupplierWeight*largestCount.Weight {
			suppliers = append(suppliers, index)
		}
	}
	return suppliers, largestCount
}

// refreshLocalCounts counts a small registry again. The counts of a large one are as old as its last census.
func (s *Supervisor) refreshLocalCounts() {
	if s.localCounts.EntryCount <= maxExactEntries {
		s.localCounts = s.registry.CountEntries(s.env.Now())
	}
}

// countPeers returns the counts of the local registry, but with the peers of all shards.
func (s *Supervisor) countPeers() admission.RegistryCounts {
	s.refreshLocalCounts()
	counts := s.localCounts
	if !s.isAlone() {
		counts.PeerCounts = s.planSupply(message.SampleForList).counts
	}
	return counts
}

// takeCensus updates registryCounts, in time linear in the size of the registry.
func (s *Supervisor) takeCensus() {
	s.localCounts = s.registry.CountEntries(s.env.Now())
	s.registryCounts = s.countPeers()
}
