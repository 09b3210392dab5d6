package report

import (
	"math"
	"time"

	"pollen.example/pollen/internal/testnet/scenario"
)

// maxTimelineRows makes the rows of a long scenario span several minutes.
const maxTimelineRows = 60

// Row describes one minute, or several in a long scenario.
type Row struct {
	FromSeconds float64 `json:"from_s"`
	// The counts of peers and groups are from the poll at the end of the row.
	Peers      int `json:"peers"`
	Groups     int `json:"groups"`
	GroupsFull int `json:"groups_full"`
	// MaxWithoutQuorum and MaxColluderShare are the worst of all polls of the row.
	MaxWithoutQuorum int    `json:"max_groups_without_quorum"`
	MaxColluderShare Number `json:"max_colluder_share"`

	Lookups         int           `json:"lookups"`
	OfferedRate     Number        `json:"offered_lookups_s"`
	Goodput         Number        `json:"successful_lookups_s"`
	LookupSuccess   Number        `json:"lookup_success_share"`
	LookupP50       Number        `json:"lookup_p50_ms"`
	LookupP99       Number        `json:"lookup_p99_ms"`
	PopularP99      Number        `json:"popular_lookup_p99_ms"`
	UnpopularP99    Number        `json:"unpopular_lookup_p99_ms"`
	WriteSuccess    Number        `json:"write_success_share"`
	WriteP99        Number        `json:"write_p99_ms"`
	UploadMeanBytes Number        `json:"upload_mean_bytes_s"`
	UploadP99Bytes  Number        `json:"upload_p99_bytes_s"`
	UploadDatagrams Number        `json:"upload_mean_datagrams_s"`
	Machines        *Machines     `json:"machines,omitempty"`
	Supervisor      *Load         `json:"supervisor,omitempty"`
	LookupStages    *LookupStages `json:"lookup_stages,omitempty"`
	// Causes splits the mean upload.
	Causes map[string]Rate `json:"upload_by_cause"`
}

func splitTimeline(s *scenario.Scenario) []selection {
	return selection{To: s.Duration}.split(time.Duration(math.Ceil(s.Duration.Minutes()/maxTimelineRows)) * time.Minute)
}

func (d *Digest) buildTimeline(s *scenario.Scenario, series []Health) (rows []Row) {
	for _, selected := range splitTimeline(s) {
		interval := d.Intervals[selected]
		lookups, writes, uploads := NewLatency(interval.Lookups), NewLatency(interval.Writes), interval.summarizeUploads()
		row := Row{
			FromSeconds: selected.From.Seconds(), Lookups: lookups.Count, LookupSuccess: lookups.SuccessShare,
			LookupP50: lookups.Milliseconds.P50, LookupP99: lookups.Milliseconds.P99,
			PopularP99:   d.summarizeKeys(selected, scenario.KeysPopular).Milliseconds.P99,
			UnpopularP99: d.summarizeKeys(selected, scenario.KeysUnpopular).Milliseconds.P99,
			WriteSuccess: writes.SuccessShare, WriteP99: writes.Milliseconds.P99,
			UploadMeanBytes: uploads.MeanBytes, UploadP99Bytes: uploads.P99Bytes, UploadDatagrams: uploads.MeanDatagrams,
			Causes: interval.summarizeCauses(), LookupStages: interval.Stages.summarize(),
			Machines: d.summarizeMachines(selected), Supervisor: summarizeLoad(d.Supervisor, selected),
		}
		row.OfferedRate, row.Goodput = d.computeLookupRates(selected)
		for _, health := range series {
			if health.Time >= selected.From && health.Time <= selected.To {
				row.Peers, row.Groups, row.GroupsFull = health.Peers, health.Groups, health.Full
				row.MaxWithoutQuorum = max(row.MaxWithoutQuorum, health.Groups-health.WithQuorum)
				row.MaxColluderShare = max(row.MaxColluderShare, Number(health.MaxColluderShare))
			}
		}
		rows = append(rows, row)
	}
	return rows
}
