package report

import (
	"encoding/json"
	"fmt"
	"math"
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

// UnmarshalJSON implements json.Unmarshaler. It decodes null as NaN.
func (n *Number) UnmarshalJSON(data []byte) error {
	*n = Number(math.NaN())
	return json.Unmarshal(data, (*float64)(n))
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

func (l Latency) countSuccesses() float64 {
	if l.Count == 0 {
		return 0
	}
	return math.Round(float64(l.Count) * float64(l.SuccessShare))
}

// NewLatency describes a histogram of milliseconds.
func NewLatency(milliseconds Histogram) Latency {
	count := milliseconds.Count()
	return Latency{count, Number(count-milliseconds[math.Inf(1)]) / Number(count), milliseconds.Quantiles()}
}

func (o *Operation) addTo(milliseconds Histogram) {
	switch {
	case o.IsAborted:
	case o.Succeeded:
		milliseconds.Add(float64(max(0, o.Latency)) / float64(time.Millisecond))
	default:
		milliseconds.Add(math.Inf(1))
	}
}

// SummarizeLookups describes all lookups among operations.
func SummarizeLookups(operations []Operation) Latency {
	milliseconds := Histogram{}
	for _, o := range operations {
		if !o.IsWrite && !o.Tags.Has(TagWatch) {
			o.addTo(milliseconds)
		}
	}
	return NewLatency(milliseconds)
}

// tagFilter accepts the tag sets that have all required and no excluded tags.
type tagFilter struct{ required, excluded Tag }

func (f tagFilter) accept(tags Tag) bool { return tags.Has(f.required) && tags&f.excluded == 0 }

var clientFilters = map[string]tagFilter{
	"":                         {0, TagCold | TagWatch},
	scenario.ClientsCold:       {TagCold, 0},
	scenario.ClientsAffected:   {TagAffected, TagCold | TagWatch},
	scenario.ClientsUnaffected: {0, TagAffected | TagCold | TagWatch},
	scenario.ClientsHardNAT:    {TagHardNAT, TagCold | TagWatch},
	scenario.ClientsWatch:      {TagWatch, 0},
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
	scenario.KeysPopular:       {TagPopular, TagAbsent},
	scenario.KeysUnpopular:     {0, TagPopular | TagFlashCrowd | TagAbsent},
	scenario.KeysOtherGroups:   {0, TagTargetGroup | TagAbsent},
}

// selection is a time range with filters on clients and keys.
type selection struct {
	From, To      time.Duration
	Clients, Keys string
}

func (s selection) contains(at time.Duration) bool { return at >= s.From && at < s.To }

func (s selection) acceptClient(at time.Duration, tags Tag) bool {
	return s.contains(at) && clientFilters[s.Clients].accept(tags)
}

func (s selection) restrictKeys(keys string) selection {
	s.Keys = keys
	return s
}

func (s selection) restrictClients(clients string) selection {
	s.Clients = clients
	return s
}

func (s selection) split(step time.Duration) (parts []selection) {
	for from := s.From; from < s.To; from += step {
		parts = append(parts, selection{from, min(from+step, s.To), s.Clients, s.Keys})
	}
	return parts
}

// Interval holds the samples of one selection.
type Interval struct {
	// The latencies are in milliseconds.
	Lookups, Writes, Joins, Freezes Histogram
	Stages                          stageSums
	// Sent and PeerSeconds are sums over the honest peers.
	Sent        Traffic
	PeerSeconds float64
	// Causes is valid only for a selection of whole minutes and of all clients.
	Causes TrafficByName
	// UploadRates, Utilizations and AddedDelays hold the means for each peer and uploadPeriod.
	UploadRates, Utilizations, AddedDelays Histogram
}

func (i *Interval) merge(other Interval) {
	AddCounts(i.Lookups, other.Lookups)
	AddCounts(i.Writes, other.Writes)
	AddCounts(i.Joins, other.Joins)
	AddCounts(i.UploadRates, other.UploadRates)
	AddCounts(i.Utilizations, other.Utilizations)
	AddCounts(i.AddedDelays, other.AddedDelays)
	AddCounts(i.Freezes, other.Freezes)
	i.Stages.merge(other.Stages)
	i.Sent.Add(other.Sent)
	i.Causes.Merge(other.Causes)
	i.PeerSeconds += other.PeerSeconds
}

func (m *Measurements) measureInterval(s selection) Interval {
	interval := Interval{
		Lookups: Histogram{}, Writes: Histogram{}, Joins: Histogram{}, Freezes: Histogram{}, Stages: stageSums{},
		UploadRates: Histogram{}, Utilizations: Histogram{}, AddedDelays: Histogram{}, Causes: m.sumCauses(s),
	}
	keyFilter := keyFilters[s.Keys]
	for _, o := range m.Operations {
		switch {
		case !s.acceptClient(o.Start, o.Tags) || !keyFilter.accept(o.Tags):
		case o.IsWrite:
			o.addTo(interval.Writes)
		default:
			o.addTo(interval.Lookups)
			interval.Stages.add(&o)
		}
	}
	for _, join := range m.Joins {
		if s.acceptClient(join.Start, join.Tags) {
			join.addTo(interval.Joins)
		}
	}
	for _, freeze := range m.Freezes {
		if s.contains(freeze.Start) {
			freeze.addTo(interval.Freezes)
		}
	}
	interval.addUploads(s, m.Uploads)
	return interval
}

// UploadRates describes the upload of honest peers, per peer and second.
type UploadRates struct {
	MeanBytes     Number `json:"mean_bytes_s"`
	MeanDatagrams Number `json:"mean_datagrams_s"`
	// The remaining fields describe per-peer 60 s means.
	P99Bytes       Number `json:"p99_bytes_s"`
	PeakBytes      Number `json:"peak_bytes_s"`
	UtilizationP99 Number `json:"uplink_utilization_p99"`
	AddedDelayP99  Number `json:"added_delay_p99_ms"`
}

// addUploads leaves periods out of the histograms if a peer was online for less than half of them.
func (i *Interval) addUploads(s selection, uploads []Upload) {
	periods := map[[2]int]Upload{}
	for _, upload := range uploads {
		if s.acceptClient(upload.Midpoint, upload.Tags) {
			i.Sent.Add(upload.Traffic)
			i.PeerSeconds += upload.Elapsed.Seconds()
			key := [2]int{upload.Peer, int((upload.Midpoint - s.From) / uploadPeriod)}
			upload.Add(periods[key].Traffic)
			upload.Elapsed += periods[key].Elapsed
			upload.BacklogIntegral += periods[key].BacklogIntegral
			periods[key] = upload
		}
	}
	for _, period := range periods {
		if period.Elapsed >= min(uploadPeriod, s.To-s.From)/2 {
			rate, utilization := float64(period.Bytes)/period.Elapsed.Seconds(), 0.0
			if period.UplinkRate > 0 {
				utilization = rate / period.UplinkRate
			}
			i.UploadRates.Add(rate)
			i.Utilizations.Add(utilization)
			i.AddedDelays.Add(1000 * period.BacklogIntegral / period.Elapsed.Seconds())
		}
	}
}

func (i Interval) summarizeUploads() UploadRates {
	rates := i.UploadRates.Quantiles()
	return UploadRates{
		MeanBytes: Number(float64(i.Sent.Bytes) / i.PeerSeconds), MeanDatagrams: Number(float64(i.Sent.Datagrams) / i.PeerSeconds),
		P99Bytes: rates.P99, PeakBytes: rates.Max, UtilizationP99: i.Utilizations.Quantiles().P99,
		AddedDelayP99: i.AddedDelays.Quantiles().P99,
	}
}
