package supervisor

import (
	"strings"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/host/httpapi"
)

// collectMetrics omits the values that are unknown.
func (s *Supervisor) collectMetrics(samples httpapi.Samples) {
	status, err := s.Status()
	if err != nil {
		return
	}
	collectRangeMetrics(samples, status)
	collectUpgradeMetrics(samples, status)
	if offset := status.ClockOffsetSeconds; offset != nil {
		samples.AddGauge("clock_offset_seconds", "How far the supervisor's clock is ahead of the median member's.", *offset, nil)
	}
	admission := status.Admission
	samples.AddFlag("supervisor_running", "Whether the supervisor signs candidate lists.", status.State == coordinator.StateRunning)
	stateCounts := map[string]float64{coordinator.StateRunning: 0, coordinator.StateDown: 0}
	for _, listed := range status.Supervisors {
		stateCounts[listed.State]++
	}
	for state, count := range stateCounts {
		samples.AddGauge("supervisors", "Supervisors of the network, by their state as this one sees it.", count, httpapi.Labels{"state": state})
	}
	samples.AddFlag("storage_failing", "Whether writes to the disk fail.", status.StorageError != "")
	samples.AddGauge("registered_peers", "Registered peers that answer.", float64(admission.PeerCount), nil)
	samples.AddGauge("registered_addresses", "Distinct addresses in the registry.", float64(admission.AddressCount), nil)
	samples.AddGauge("registration_work", "Expected hashes for the next registration.", float64(admission.Work), nil)
	samples.AddCounter("registrations", "Registrations and renewals.", admission.RegistrationCount, nil)
	samples.AddCounter("refused_registrations", "Refused registrations.", admission.RefusalCount, nil)
	samples.AddCounter("failed_challenges", "Sampled peers that did not answer.", admission.FailedChallengeCount, nil)
	samples.AddCounter("candidate_lists", "Signed candidate lists.", status.ListCount, nil)
	samples.AddCounter("countersignatures", "Countersigned configurations.", status.CountersignatureCount, nil)
}

func collectRangeMetrics(samples httpapi.Samples, status Status) {
	counts := countRanges(status)
	for _, health := range healthsBySeverity {
		samples.AddGauge("ranges", "Ranges, by health.", float64(counts[health]), httpapi.Labels{"health": health})
	}
	for label, count := range map[string]int{
		"ok":             counts[coordinator.HealthOK] + counts[coordinator.HealthDegraded],
		"list_exhausted": counts[coordinator.HealthReadOnly],
		"silent":         counts[coordinator.HealthUnavailable],
	} {
		samples.AddGauge("groups", "Deprecated: use pollen_ranges.", float64(count), httpapi.Labels{"health": label})
	}
	var recordCount, reportingCount float64
	for _, group := range status.Groups {
		if group.RecordCount != nil {
			recordCount, reportingCount = recordCount+float64(*group.RecordCount), reportingCount+1
		}
	}
	if reportingCount > float64(len(status.Groups)+len(status.Gaps))/2 {
		samples.AddGauge("ring_records", "Records in the network, extrapolated from the groups that have reported.", recordCount*float64(status.GroupCount+len(status.Gaps))/reportingCount, nil)
	}
	samples.AddGauge("ring_gaps", "Ranges without a known configuration.", float64(len(status.Gaps)), nil)
	samples.AddGauge("late_lists", "Groups whose next candidate list is overdue by a list interval.", float64(status.LateListCount), nil)
}

func collectUpgradeMetrics(samples httpapi.Samples, status Status) {
	for _, build := range status.Admission.Builds {
		labels := httpapi.Labels{"version": build.Version, "capabilities": strings.Join(build.Capabilities, ",")}
		samples.AddGauge("peers_by_version", "Registered peers that answer, by their advertised build.", float64(build.PeerCount), labels)
	}
	samples.AddGauge("groups_with_old_key", "Groups that may still depend on a previous supervisor key.", float64(status.OldKeyGroupCount), nil)
}
