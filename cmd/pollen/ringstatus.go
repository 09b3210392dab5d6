package main

import (
	"fmt"
	"strings"

	"pollen.example/pollen/supervisor"
)

// formatSupervisorStatus puts the causes and the summary last, where a long table does not scroll them away.
func formatSupervisorStatus(status supervisor.Status) string {
	header := fmt.Sprintf("Network\t%s\nState\t%s\nPeers\t%d at %d addresses\nGroups\t%d\n",
		status.NetworkID, status.State, status.Admission.PeerCount, status.Admission.AddressCount, status.GroupCount)
	for _, listed := range status.Supervisors {
		if len(status.Supervisors) > 1 {
			header += fmt.Sprintf("Supervisor\t%s: %s, signs for %d groups\n", listed.Address, listed.State, listed.GroupCount)
		}
	}
	for _, build := range status.Admission.Builds {
		header += fmt.Sprintf("Version\t%s: %d peers\n", strings.Join(append([]string{build.Version}, build.Capabilities...), " +"), build.PeerCount)
	}
	var rows, notes []string
	for _, prefix := range status.Gaps {
		rows = append(rows, prefix+"\tgap\tunknown\t\t")
	}
	for _, group := range status.Groups {
		rows = append(rows, fmt.Sprintf("%s\t%d.%d\t%s\t%s of %d\t%s",
			group.Prefix, group.Generation, group.Epoch, group.Health, formatOptional(group.RegisteredCount), group.Size, formatOptional(group.RecordCount)))
		if group.Cause != "" {
			notes = append(notes, fmt.Sprintf("Range %s is %s. %s\n  %s", group.Prefix, group.Health, group.Cause, group.NextStep))
		}
		if group.RecoveredSecondsAgo != nil {
			notes = append(notes, fmt.Sprintf("Range %s recovered %d s ago, after an outage of %s s.", group.Prefix, *group.RecoveredSecondsAgo, formatOptional(group.OutageSeconds)))
		}
	}
	notes = append(append(notes, status.Warnings...), status.Summary)
	return formatReport(header, "PREFIX\tEPOCH\tHEALTH\tREGISTERED\tRECORDS", rows) + "\n" + strings.Join(notes, "\n") + "\n"
}

func formatOptional[T any](value *T) string {
	if value == nil {
		return "unknown"
	}
	return fmt.Sprint(*value)
}
