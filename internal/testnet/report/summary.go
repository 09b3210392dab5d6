package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

var verdictNames = map[bool]string{true: "PASS", false: "FAIL"}

// WriteSummary prints the main figures, the failed expectations and the verdict.
func (r *Report) WriteSummary(output io.Writer) {
	printLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "%-15s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	printLine("Scenario", "%s, %d peers, seed %d (%s)", r.Scenario, r.Peers, r.Seed, r.Backend)
	printLatency := func(label string, latency Latency) {
		if latency.Count > 0 {
			printLine(label, "%v", latency)
		}
	}
	printLatency("Lookups", r.Lookups)
	if stages := r.LookupStages; stages != nil {
		printLine("Typical lookup", "%v", stages.Typical)
		printLine("Slowest 1%", "%v", stages.Slowest)
	}
	printLatency("Popular keys", r.PopularLookups)
	printLatency("Unpopular keys", r.UnpopularLookups)
	printLatency("Absent lookups", r.AbsentLookups)
	printLatency("Cold lookups", r.ColdLookups)
	printLatency("Login lookups", r.LoginLookups)
	printLatency("Watch updates", r.WatchUpdates)
	printLatency("Writes", r.Writes)
	printLatency("Joins", r.Joins)
	if freezes := r.WriteFreezes; freezes.Count > 0 {
		printLine("Write freezes", "p50 %.0f ms, p99 %.0f ms", freezes.Milliseconds.P50, freezes.Milliseconds.P99)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Errors)) {
		printLine("Errors", "%d x %s", r.Errors[cause], cause)
	}
	printLine("Upload", "mean %.0f bytes/s and %.1f datagrams/s per peer, p99 %.0f bytes/s", r.Upload.MeanBytes, r.Upload.MeanDatagrams, r.Upload.P99Bytes)
	printLine("Causes", "datagrams/s per peer: %s", describeCauses(r.Causes))
	printLine("Datagrams", "%s", describeMessages(r.Messages))
	groups := r.Groups
	printLine("Groups", "%d, %d full, at most %d colluders; %d reconfigurations (%.1f per group-hour), %d splits, %d merges, %d recoveries",
		groups.Count, groups.Full, groups.MaxColluders, groups.Reconfigurations, groups.EpochsPerGroupHour, groups.Splits, groups.Merges, groups.Recoveries)
	for _, incident := range r.Incidents {
		if len(incident.UnreadableKeys) > 0 {
			key := incident.UnreadableKeys[0]
			printLine("Unreadable", "%s: %d of %d answering members hold the first key; see incidents in %s", incident.Range, key.HolderCount, key.AnswerCount, FileName)
		}
	}
	if len(r.AttackActions) > 0 {
		printLine("Colluders", "%.2f%% of the slots; %d strategies and tactics counted", 100*groups.ColluderSlotShare, len(r.AttackActions))
	}
	if r.Processes != nil {
		printLine("Peer process", "one slot: p50 %.1f MB, max %.1f MB; CPU p50 %.2f%% of a core, with shared wake-ups",
			r.Processes.OneSlotMemoryMB.P50, r.Processes.OneSlotMemoryMB.Max, r.Processes.CPUPercent.P50)
	}
	if m := r.Machines; m != nil {
		printLine("Machines",
			"%d: CPU p50 %.0f%%, max %.0f%% (machine %d); busy p50 %.0f%%; memory p50 %.0f MB, max %.0f MB",
			m.Count, m.CPUPercent.P50, m.CPUPercent.Max, m.Busiest[0], m.BusyPercent.P50,
			m.PeakMemoryMB.P50, m.PeakMemoryMB.Max)
	}
	if len(r.MissingMachines) > 0 {
		printLine("Missing", "machines %v, of which %v rejoined", r.MissingMachines, r.RestartedMachines)
	}
	for _, index := range slices.Sorted(maps.Keys(r.PausedSeconds)) {
		printLine("Paused", "machine %d for %d s", index, r.PausedSeconds[index])
	}
	if load := r.Supervisor; load != nil {
		printLine("Supervisor", "upload %.0f bytes/s, CPU %.1f%% of a core, memory %.0f MB", load.UploadBytes, load.CPUPercent, load.PeakMemoryMB)
	}
	for _, note := range slices.Concat(r.ProcessFailures, r.Notes) {
		printLine("Note", "%s", note)
	}
	r.Check.WriteSummary(output)
	r.Brief.writeSummary(output, "Brief")
	r.Product.writeSummary(output, "Product")
	fmt.Fprintln(output, verdictNames[r.Passed])
}

// describeMessages lists the message types with the largest shares of the datagrams.
func describeMessages(messages TrafficByName) string {
	const maxTypeCount = 10
	total := messages.Sum()
	names := slices.SortedFunc(maps.Keys(messages), func(a, b string) int {
		return cmp.Or(cmp.Compare(messages[b].Datagrams, messages[a].Datagrams), cmp.Compare(a, b))
	})
	var shares []string
	for _, name := range names[:min(len(names), maxTypeCount)] {
		shares = append(shares, fmt.Sprintf("%s %.1f%%", name, 100*float64(messages[name].Datagrams)/float64(total.Datagrams)))
	}
	return strings.Join(shares, ", ")
}

func (v *Verdicts) writeSummary(output io.Writer, basis string) {
	if len(v.Expectations) == 0 {
		return
	}
	failed := slices.DeleteFunc(slices.Clone(v.Expectations), func(verdict Verdict) bool { return verdict.Passed })
	fmt.Fprintf(output, "%s: %d of %d expectations hold\n", basis, len(v.Expectations)-len(failed), len(v.Expectations))
	for _, verdict := range failed {
		value := verdict.Value.String()
		if value == "NaN" {
			value = "no samples"
		}
		fmt.Fprintf(output, "  FAIL %s = %v, measured: %s  %s\n", verdict.Name, verdict.Limit, value, verdict.Window)
	}
}
