package statesync

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
)

const (
	// maxReportCount suffices for the members of three groups.
	maxReportCount = 3 * ring.MaxGroupSize
	// reportLifetime is the time after which a spared supplier is asked again.
	reportLifetime = 3 * time.Minute
	// minReportCount is the number of reports from which their median stands for the group.
	minReportCount = 4
	// A background copy spares the busiest suppliers from minSparedUtilization.
	minSparedUtilization = 0.65
	// A supplier declines an optional request from a utilization of minDecliningPercent.
	minDecliningPercent = 85
	// The reference of an excess level is referenceMargin above the median, and at least minReference. A slow copy costs its group a complete member.
	minReference, referenceMargin = 0.75, 0.07
)

// utilizationReport is the latest utilization that a peer has claimed in a reply. Candidates get no heartbeats.
type utilizationReport struct {
	utilization float64
	receivedAt  time.Duration
}

// getUtilizationPercent returns the value for a reply about prefix. A peer that is still copying prefix claims to be saturated, because it lacks records.
func (s *Service) getUtilizationPercent(prefix keyspace.Prefix) uint8 {
	if s.IsCopying(prefix) {
		return 100
	}
	return uint8(100 * s.Env.GetProcessorUtilization())
}

func (s *Service) addReport(id identity.ID, utilizationPercent uint8) {
	s.reports.Add(id, utilizationReport{min(float64(utilizationPercent)/100, 1), s.Env.Now()})
}

func (s *Service) findUtilization(id identity.ID) (utilization float64, isKnown bool) {
	report, exists := s.reports.Peek(id)
	return report.utilization, exists && env.IsRecent(report.receivedAt, s.Env.Now(), reportLifetime)
}

type memberUtilization struct {
	slot        int
	utilization float64
}

// rankMembers returns the members of config that have a recent report, the busiest first.
func (s *Service) rankMembers(config *ring.Config) (ranking []memberUtilization) {
	for slot, member := range config.Members {
		if utilization, isKnown := s.findUtilization(member.ID); isKnown {
			ranking = append(ranking, memberUtilization{slot, utilization})
		}
	}
	slices.SortStableFunc(ranking, func(a, b memberUtilization) int { return cmp.Compare(b.utilization, a.utilization) })
	return ranking
}

// computeExcessLevel returns how far utilization is above that of the members in ranking, from 0 to 1. It is zero under
// a general overload. Faulty members can at most lower the reference to minReference.
func computeExcessLevel(utilization float64, ranking []memberUtilization) float64 {
	if len(ranking) < minReportCount {
		return 0
	}
	return fanout.ComputeExcessLevel(utilization, max(minReference, ranking[len(ranking)/2].utilization+referenceMargin))
}
