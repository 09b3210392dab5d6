package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"pollen.example/pollen/internal/testnet/scenario"
)

// uploadPeriod is the period of the per-peer means behind upload percentiles.
const uploadPeriod = time.Minute

// Number is a measured value. It is +Inf for an infinite latency and NaN without samples, and
// both are null in JSON.
type Number float64

func (n Number) String() string {
	if math.Abs(float64(n)) >= 1000 {
		return strconv.FormatFloat(float64(n), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(n), 'g', 5, 64)
}

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return []byte("null"), nil
	}
	return []byte(n.String()), nil
}

// Quantiles describes samples by the nearest-rank method.
type Quantiles struct {
	Min Number `json:"min"`
	P10 Number `json:"p10"`
	P50 Number `json:"p50"`
	P90 Number `json:"p90"`
	P99 Number `json:"p99"`
	Max Number `json:"max"`
}

// NewQuantiles sorts samples and describes them.
func NewQuantiles(samples []float64) Quantiles {
	slices.Sort(samples)
	find := func(percent int) Number {
		if len(samples) == 0 {
			return Number(math.NaN())
		}
		return Number(samples[max(1, (len(samples)*percent+99)/100)-1])
	}
	return Quantiles{find(0), find(10), find(50), find(90), find(99), find(100)}
}

// Latency describes operations. A failed operation has infinite latency.
type Latency struct {
	Count        int       `json:"count"`
	SuccessShare Number    `json:"success_share"`
	Milliseconds Quantiles `json:"latency_ms"`
}

func (l Latency) String() string {
	return fmt.Sprintf("%d operations, %.3f%% succeeded, p50 %.0f ms, p99 %.0f ms",
		l.Count, l.SuccessShare*100, l.Milliseconds.P50, l.Milliseconds.P99)
}

func summarizeOperations(operations []Operation, accept func(*Operation) bool) Latency {
	var samples []float64
	successCount := 0.0
	for index := range operations {
		switch o := &operations[index]; {
		case o.IsAborted || !accept(o):
		case o.Succeeded:
			successCount++
			samples = append(samples, float64(max(0, o.Latency))/float64(time.Millisecond))
		default:
			samples = append(samples, math.Inf(1))
		}
	}
	return Latency{len(samples), Number(successCount / float64(len(samples))), NewQuantiles(samples)}
}

// SummarizeLookups describes all lookups among operations.
func SummarizeLookups(operations []Operation) Latency {
	return summarizeOperations(operations, func(o *Operation) bool { return !o.IsWrite })
}

// tagFilter accepts the tag sets that have all required and no excluded tags.
type tagFilter struct{ required, excluded Tag }

func (f tagFilter) accept(tags Tag) bool { return tags.Has(f.required) && tags&f.excluded == 0 }

var clientFilters = map[string]tagFilter{
	"":                         {0, TagCold},
	scenario.ClientsCold:       {TagCold, 0},
	scenario.ClientsAffected:   {TagAffected, TagCold},
	scenario.ClientsUnaffected: {0, TagAffected | TagCold},
	scenario.ClientsHardNAT:    {TagHardNAT, TagCold},
	scenario.ClientsLogin:      {TagLogin, 0},
}

var keyFilters = map[string]tagFilter{
	"":                         {0, TagAbsent},
	scenario.KeysAbsent:        {TagAbsent, 0},
	scenario.KeysBackground:    {0, TagAbsent | TagFlashCrowd},
	scenario.KeysFlashCrowd:    {TagFlashCrowd, 0},
	scenario.KeysAttackTargets: {TagAttackTarget, TagAbsent},
	scenario.KeysOwnerOffline:  {TagOwnerOffline, TagAbsent},
	scenario.KeysTargetGroup:   {TagTargetGroup, TagAbsent | TagFlashCrowd},
	scenario.KeysOtherGroups:   {0, TagTargetGroup | TagAbsent},
}

// selection is a time range with filters on clients and keys.
type selection struct {
	from, to      time.Duration
	clients, keys string
}

func (s selection) acceptClient(at time.Duration, tags Tag) bool {
	return at >= s.from && at < s.to && clientFilters[s.clients].accept(tags)
}

func (m *Measurements) summarize(s selection, isWrite bool) Latency {
	keyFilter := keyFilters[s.keys]
	return summarizeOperations(m.Operations, func(o *Operation) bool {
		return o.IsWrite == isWrite && s.acceptClient(o.Start, o.Tags) && keyFilter.accept(o.Tags)
	})
}

func (m *Measurements) summarizeJoins(s selection) Latency {
	joins := make([]Operation, len(m.Joins))
	for index, join := range m.Joins {
		joins[index] = *join
	}
	return summarizeOperations(joins, func(o *Operation) bool { return s.acceptClient(o.Start, o.Tags) })
}

// UploadRates describes the upload of honest peers, per peer and second.
type UploadRates struct {
	MeanBytes     Number `json:"mean_bytes_s"`
	MeanDatagrams Number `json:"mean_datagrams_s"`
	// The remaining fields describe per-peer 60 s means.
	P99Bytes       Number `json:"p99_bytes_s"`
	PeakBytes      Number `json:"peak_bytes_s"`
	UtilizationP99 Number `json:"uplink_utilization_p99"`
}

func (u *Upload) add(other *Upload) {
	u.Bytes, u.Datagrams, u.Elapsed = u.Bytes+other.Bytes, u.Datagrams+other.Datagrams, u.Elapsed+other.Elapsed
	u.UplinkRate = other.UplinkRate
}

// summarizeUploads leaves periods out of the percentiles if a peer was online for less than half
// of them.
func (m *Measurements) summarizeUploads(s selection) UploadRates {
	var total Upload
	periods := map[[2]int]Upload{}
	for index := range m.Uploads {
		if upload := &m.Uploads[index]; s.acceptClient(upload.Midpoint, upload.Tags) {
			key := [2]int{upload.Peer, int((upload.Midpoint - s.from) / uploadPeriod)}
			period := periods[key]
			period.add(upload)
			total.add(upload)
			periods[key] = period
		}
	}
	var rates, utilizations []float64
	for _, period := range periods {
		if period.Elapsed >= min(uploadPeriod, s.to-s.from)/2 {
			rate, utilization := float64(period.Bytes)/period.Elapsed.Seconds(), 0.0
			if period.UplinkRate > 0 {
				utilization = rate / period.UplinkRate
			}
			rates, utilizations = append(rates, rate), append(utilizations, utilization)
		}
	}
	quantiles, seconds := NewQuantiles(rates), total.Elapsed.Seconds()
	return UploadRates{
		MeanBytes: Number(float64(total.Bytes) / seconds), MeanDatagrams: Number(float64(total.Datagrams) / seconds),
		P99Bytes: quantiles.P99, PeakBytes: quantiles.Max, UtilizationP99: NewQuantiles(utilizations).P99,
	}
}
