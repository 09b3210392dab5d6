package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/scenario"
)

// Verdict is the result of one expectation.
type Verdict struct {
	// Name is the scenario key. A name that starts with "min_" is a lower limit.
	Name string `json:"name"`
	// Window describes the time range and filters; with every_s, those of the worst interval.
	Window string `json:"window,omitempty"`
	Limit  Number `json:"limit"`
	Value  Number `json:"value"`
	Passed bool   `json:"passed"`
}

// Verdicts holds the expectations of one basis.
type Verdicts struct {
	Passed       bool      `json:"passed"`
	Expectations []Verdict `json:"expectations"`
}

// add compares value with limit, unless limit is nil. A value without samples fails.
func (v *Verdicts) add(name, window string, limit *float64, value Number) {
	if limit == nil {
		return
	}
	passed := float64(value) <= *limit
	if strings.HasPrefix(name, "min_") {
		passed = float64(value) >= *limit
	}
	v.Expectations = append(v.Expectations, Verdict{name, window, Number(*limit), value, passed})
	v.Passed = v.Passed && passed
}

// requireSuccess fails if there were operations and all of them failed.
func (v *Verdicts) requireSuccess(name string, operations Latency) {
	if operations.Count > 0 {
		v.add(name, "", new(1.0), Number(operations.countSuccesses()))
	}
}

// judgeRun adds the expectations on the whole run.
func (r *Report) judgeRun(s *scenario.Scenario, d *Digest) {
	expect := &s.Expect
	for _, count := range []struct {
		name  string
		limit *float64
		value int
	}{
		{"max_forged", new(float64(expect.MaxForged)), r.Check.Forged},
		{"max_rolled_back", new(float64(expect.MaxRolledBack)), r.Check.RolledBack},
		{"max_false_not_found", new(float64(expect.MaxFalseNotFound)), r.Check.FalseNotFound},
		{"max_lost_writes", new(float64(expect.MaxLostWrites)), r.Check.LostWrites},
		{"max_conflicting_acks", new(float64(expect.MaxConflictingAcks)), r.Check.ConflictingAcks},
		{"max_unanswered", new(float64(expect.MaxUnanswered)), r.Check.Unanswered},
		{"max_non_monotonic", new(float64(expect.MaxNonMonotonic)), r.Check.NonMonotonic},
		{"max_process_failures", new(0.0), len(d.ProcessFailures)},
		{"min_reconfigurations", expect.MinReconfigurations, r.Groups.Reconfigurations},
		{"min_splits", expect.MinSplits, r.Groups.Splits},
		{"max_splits", expect.MaxSplits, r.Groups.Splits},
		{"min_merges", expect.MinMerges, r.Groups.Merges},
		{"max_merges", expect.MaxMerges, r.Groups.Merges},
		{"min_recoveries", expect.MinRecoveries, r.Groups.Recoveries},
		{"max_recoveries", expect.MaxRecoveries, r.Groups.Recoveries},
		{"max_group_colluders", expect.MaxGroupColluders, r.Groups.MaxColluders},
		{"max_nat_mappings", expect.MaxNATMappings, d.PeakNATMappings},
	} {
		r.Brief.add(count.name, "", count.limit, Number(count.value))
	}
	r.Brief.add("max_peer_stored_mb", "", expect.MaxPeerStoredMB, Number(d.PeakStoredBytes)/bytesPerMB)
	r.Product.add("max_epochs_per_group_h", "", expect.MaxEpochsPerGroupHour, r.Groups.EpochsPerGroupHour)
	r.Brief.requireSuccess("min_successful_lookups", r.Lookups)
	r.Brief.requireSuccess("min_successful_absent_lookups", r.AbsentLookups)
	r.Brief.requireSuccess("min_saved_writes", r.Writes)
	if len(r.MissingMachines) > 0 {
		r.Brief.add("max_missing_machines", "", new(float64(expect.MaxMissingMachines)), Number(len(r.MissingMachines)))
		r.Brief.add("max_unchecked_partitions", "", new(0.0), Number(r.Check.UncheckedPartitions))
	}
	if len(r.PausedSeconds) > 0 {
		r.Brief.add("max_paused_machines", "", new(float64(expect.MaxPausedMachines)), Number(len(r.PausedSeconds)))
	}
	if expect.GroupsFullBy != nil {
		r.Brief.add("groups_full_by_s", "", new(expect.GroupsFullBy.Seconds()), r.Groups.RefilledSeconds)
	}
	if r.Processes != nil {
		r.Brief.add("max_peer_memory_mb", "", expect.MaxPeerMemoryMB, r.Processes.OneSlotMemoryMB.Max)
	} else if expect.MaxPeerMemoryMB != nil {
		r.Notes = append(r.Notes, "max_peer_memory_mb was not checked, because this backend does not measure memory")
	}
	strategies := adversary.ListRequiredActions(s.Attack.Strategies, d.AttackActions)
	if slices.ContainsFunc(s.Events, func(event scenario.Event) bool { return event.Kind == scenario.EventRequestFlood }) {
		strategies = append(strategies, scenario.EventRequestFlood)
	}
	for _, strategy := range strategies {
		r.Brief.add("min_actions_"+strategy, "", new(1.0), Number(d.AttackActions[strategy]))
	}
}

func (s selection) String() string {
	text := fmt.Sprintf("%v-%v s", s.From.Seconds(), s.To.Seconds())
	if s.Clients != "" {
		text += ", clients " + s.Clients
	}
	if s.Keys != "" {
		text += ", keys " + s.Keys
	}
	return text
}

func splitWindow(window *scenario.Window) []selection {
	return selection{window.From, window.To, window.Clients, window.Keys}.split(cmp.Or(window.Every, window.To-window.From))
}

// judgeWindow adds one verdict for each limit of window: that of its worst interval.
func (r *Report) judgeWindow(d *Digest, window *scenario.Window) {
	var peakGoodput Number
	for _, selected := range splitWindow(window) {
		_, goodput := d.computeLookupRates(selected)
		peakGoodput = max(peakGoodput, goodput)
	}
	var worst []Verdict
	for _, selected := range splitWindow(window) {
		verdicts := judgeInterval(d, window, selected, peakGoodput)
		if worst == nil {
			worst = verdicts
		}
		for index, verdict := range verdicts {
			if verdict.isWorseThan(worst[index]) {
				worst[index] = verdict
			}
		}
	}
	target := &r.Brief
	if window.Basis == scenario.BasisProduct {
		target = &r.Product
	}
	for _, verdict := range worst {
		target.add(verdict.Name, verdict.Window, new(float64(verdict.Limit)), verdict.Value)
	}
}

func (v Verdict) isWorseThan(other Verdict) bool {
	if strings.HasPrefix(v.Name, "min_") {
		return math.IsNaN(float64(v.Value)) || v.Value < other.Value
	}
	return math.IsNaN(float64(v.Value)) || v.Value > other.Value
}

func judgeInterval(d *Digest, window *scenario.Window, selected selection, peakGoodput Number) []Verdict {
	interval, name := d.Intervals[selected], selected.String()
	lookups, writes, joins := NewLatency(interval.Lookups), NewLatency(interval.Writes), NewLatency(interval.Joins)
	uploads := interval.summarizeUploads()
	var v Verdicts
	v.add("max_lookup_p99_ms", name, window.MaxLookupP99Milliseconds, lookups.Milliseconds.P99)
	v.add("min_lookup_success_share", name, window.MinLookupSuccessShare, lookups.SuccessShare)
	v.add("max_lookup_success_share", name, window.MaxLookupSuccessShare, lookups.SuccessShare)
	v.add("max_write_p99_ms", name, window.MaxWriteP99Milliseconds, writes.Milliseconds.P99)
	v.add("max_write_stored_p99_ms", name, window.MaxStoredP99Milliseconds, interval.Writes.Quantiles().P99)
	v.add("min_write_success_share", name, window.MinWriteSuccessShare, writes.SuccessShare)
	v.add("max_join_p99_s", name, window.MaxJoinP99Seconds, joins.Milliseconds.P99/1000)
	v.add("max_upload_mean_bytes_s", name, window.MaxUploadMean, uploads.MeanBytes)
	v.add("max_upload_mean_datagrams_s", name, window.MaxUploadDatagrams, uploads.MeanDatagrams)
	v.add("max_upload_p99_bytes_s", name, window.MaxUploadP99, uploads.P99Bytes)
	v.add("max_upload_peak_bytes_s", name, window.MaxUploadPeak, uploads.PeakBytes)
	v.add("max_uplink_utilization_p99", name, window.MaxUplinkUtilizationP99, uploads.UtilizationP99)
	v.add("max_added_delay_p99_ms", name, window.MaxAddedDelayP99Milliseconds, uploads.AddedDelayP99)
	v.add("max_write_freeze_p99_ms", name, window.MaxWriteFreezeP99Milliseconds, interval.Freezes.Quantiles().P99)
	offered, goodput := d.computeLookupRates(selected)
	v.add("min_goodput_share", name, window.MinGoodputShare, goodput/min(offered, peakGoodput))
	v.add("min_operations", name, new(1.0), Number(lookups.Count+writes.Count+joins.Count))
	return v.Expectations
}
