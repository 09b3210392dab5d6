package supervisor

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"pollen.example/pollen/internal/control/coordinator"
)

// maxClockOffsetSeconds is also the threshold of the alert in deploy/alerts.yml.
const maxClockOffsetSeconds = 30

var healthsBySeverity = []string{
	coordinator.HealthUnavailable, coordinator.HealthReadOnly, coordinator.HealthUnknown, coordinator.HealthDegraded, coordinator.HealthOK,
}

// addSummary derives Health, Summary and Warnings from the other fields of status.
func addSummary(status *Status) {
	status.Health, status.Summary = summarizeHealth(*status)
	status.Warnings = listWarnings(*status)
}

// countRanges returns the number of ranges by health.
func countRanges(status Status) map[string]int {
	counts := map[string]int{coordinator.HealthUnknown: len(status.Gaps)}
	for _, group := range status.Groups {
		counts[group.Health]++
	}
	return counts
}

func summarizeHealth(status Status) (worstHealth, summary string) {
	if status.State == coordinator.StateAwaitingGenesis {
		return coordinator.HealthUnknown, "The ring does not exist yet: start more peers."
	}
	counts := countRanges(status)
	if len(status.Groups)+len(status.Gaps) == 0 {
		return coordinator.HealthUnknown, "Other supervisors probe all ranges."
	}
	var parts []string
	for _, health := range healthsBySeverity {
		if counts[health] > 0 {
			worstHealth = cmp.Or(worstHealth, health)
			parts = append(parts, fmt.Sprint(counts[health], " ", strings.ReplaceAll(health, "_", "-")))
		}
	}
	return worstHealth, "Ranges: " + strings.Join(parts, ", ") + "."
}

func listWarnings(status Status) []string {
	warnings := []string{}
	if status.StorageError != "" {
		warnings = append(warnings, "Storage error: "+status.StorageError+". Free or replace the supervisor's disk.")
	}
	if offset := status.ClockOffsetSeconds; offset != nil && math.Abs(*offset) > maxClockOffsetSeconds {
		warnings = append(warnings, fmt.Sprintf("The supervisor's clock differs from the peers' by %+.0f s. Correct it.", *offset))
	}
	for _, listed := range status.Supervisors {
		if listed.State == coordinator.StateDown {
			warnings = append(warnings, fmt.Sprintf("The supervisor at %s does not answer. Restart it, or remove it from the network file.", listed.Address))
		}
	}
	switch status.State {
	case coordinator.StateStandby:
		warnings = append(warnings, "This supervisor signs no lists, because it reaches too few peers or supervisors, or its disk hangs.")
	case coordinator.StateRemoved:
		warnings = append(warnings, "The newest network file does not list this supervisor's key. Stop it, or restart it with its new key.")
	}
	if status.LateListCount > 0 {
		warnings = append(warnings, fmt.Sprintf("Candidate lists are late for %d of %d groups. Check that peers register.", status.LateListCount, len(status.Groups)))
	}
	if status.OldKeyGroupCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of %d groups may still depend on the old supervisor key. Retire it later, unless it is stolen.", status.OldKeyGroupCount, len(status.Groups)))
	}
	return warnings
}
