package report

import (
	"fmt"
	"strings"

	"pollen.example/pollen/bench/internal/workload"
)

// FormatTables returns a Markdown table of the conditions and one of the idle cost.
func (r *Report) FormatTables() string {
	var text strings.Builder
	text.WriteString("| Condition | System | Lookup p50 / p99, ms | Correct lookups | Stale / missing / wrong " +
		"| Write saved p50 / p99, ms | Saved writes | kB per lookup | CPU ms per lookup | Late datagrams |\n" +
		"|---|---|--:|--:|--:|--:|--:|--:|--:|--:|\n")
	for index, condition := range workload.Conditions {
		for _, system := range r.Systems {
			lookups, writes := system.Conditions[index].Lookups, system.Conditions[index].Writes
			count := float64(lookups.OperationCount())
			fmt.Fprintf(&text, "| %s | %s | %s | %s | %d / %d / %d | %s | %s | %.1f | %.1f | %.1f%% |\n",
				condition.Name, system.Name, r.formatLatencies(lookups.P50Milliseconds, lookups.P99Milliseconds), formatCorrectShare(lookups),
				lookups.StaleCount, lookups.MissingCount, lookups.WrongCount,
				r.formatLatencies(writes.P50Milliseconds, writes.P99Milliseconds), formatCorrectShare(writes),
				float64(lookups.Bytes)/1000/count, lookups.CPUSeconds*1000/count,
				100*float64(lookups.LateDatagrams+writes.LateDatagrams)/float64(lookups.Datagrams+writes.Datagrams))
		}
	}
	text.WriteString("\n| System | Idle bytes/s per node | Idle CPU per node | kB per lookup, less idle | CPU ms per lookup, less idle " +
		"|\n|---|--:|--:|--:|--:|\n")
	for _, system := range r.Systems {
		idle, lookups := system.Idle, system.Conditions[0].Lookups
		nodeSeconds, count := idle.Seconds*float64(r.Options.NodeCount), float64(lookups.OperationCount())
		idleScale := lookups.Seconds / idle.Seconds
		fmt.Fprintf(&text, "| %s | %.0f | %.3f%% | %.1f | %.1f |\n", system.Name,
			float64(idle.Bytes)/nodeSeconds, 100*idle.CPUSeconds/nodeSeconds,
			(float64(lookups.Bytes)-float64(idle.Bytes)*idleScale)/1000/count, (lookups.CPUSeconds-idle.CPUSeconds*idleScale)*1000/count)
	}
	return text.String()
}

func (r *Report) formatLatencies(p50Milliseconds, p99Milliseconds float64) string {
	formatLatency := func(milliseconds float64) string {
		if milliseconds >= float64(r.Options.Timeout.Milliseconds()) {
			return fmt.Sprintf("≥%.0f", milliseconds)
		}
		return fmt.Sprintf("%.0f", milliseconds)
	}
	return formatLatency(p50Milliseconds) + " / " + formatLatency(p99Milliseconds)
}

func formatCorrectShare(phase workload.Phase) string {
	return fmt.Sprintf("%.1f%%", 100*float64(phase.CorrectCount)/float64(phase.OperationCount()))
}
