package supervisor

import (
	"fmt"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// listResetWarnings reports an unfinished reset, a conflict of two lists, and a list that nears its limit.
func listResetWarnings(local coordinator.Status) (warnings []string) {
	resets := local.Resets
	if resets == nil {
		return nil
	}
	for _, gap := range local.Gaps {
		if latest := resets.FindLatest(gap); latest != nil && local.State == coordinator.StateRunning {
			const text = "Range %s has no group since reset %d. " +
				"If the command has stopped, repeat it: pollen ring reset '%[1]s'"
			warnings = append(warnings, fmt.Sprintf(text, gap, latest.Number))
		}
	}
	if other := local.ConflictingResets; other != nil {
		_, prefixes := resets.Merge(other)
		const text = "Resets %d and %d were signed from different network files, and part of the network holds each. " +
			"End the conflict with \"pollen ring reset\" for the ranges %s."
		warning := fmt.Sprintf(text, resets.GetLastNumber(), other.GetLastNumber(), keyspace.Union(prefixes))
		warnings = append(warnings, warning)
	}
	if size := len(wire.Encode(resets)); size > ring.MaxResetListSize/2 {
		const text = "The list of %d resets takes %d of %d bytes. A network with a full list cannot be reset again."
		warnings = append(warnings, fmt.Sprintf(text, len(resets.Resets), size, ring.MaxResetListSize))
	}
	return warnings
}
