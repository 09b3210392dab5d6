package report

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/scenario"
)

const window = "[[expect.window]]\nfrom_s = 0\nto_s = 120\n"

func buildReport(t *testing.T, text string, m *Measurements, result check.Result) *Report {
	t.Helper()
	s, err := scenario.Parse([]byte("duration_s = 120\n[network]\npeers = 10\n" + text))
	require.NoError(t, err)
	r := Build(s, m, &result)
	_, err = json.Marshal(r)
	require.NoError(t, err)
	return r
}

// makeLookups returns 200 lookups of 100 ms over two minutes, of which the last failureCount fail.
func makeLookups(failureCount int) *Measurements {
	m := new(Measurements)
	for index := range 200 {
		m.Operations = append(m.Operations, Operation{
			Start: time.Duration(index) * 600 * time.Millisecond, Latency: 100 * time.Millisecond, Succeeded: index < 200-failureCount,
		})
	}
	return m
}

func TestFailuresCountAsInfiniteLatency(t *testing.T) {
	const text = window + "basis = 'brief'\nmax_lookup_p99_ms = 100\n"
	assert.True(t, buildReport(t, text, makeLookups(2), check.Result{}).Passed)

	r := buildReport(t, text, makeLookups(3), check.Result{})
	assert.False(t, r.Passed)
	assert.True(t, math.IsInf(float64(r.Lookups.Milliseconds.P99), 1))

	r = buildReport(t, text+"every_s = 60\n", makeLookups(2), check.Result{})
	var summary strings.Builder
	r.WriteSummary(&summary)
	assert.Contains(t, summary.String(), "FAIL max_lookup_p99_ms = 100, measured: +Inf  60-120 s")
}

func TestWindowSelectsClientsAndKeys(t *testing.T) {
	const text = window + "basis = 'product'\nmin_lookup_success_share = 1.0\n"
	m := makeLookups(0)
	assert.False(t, buildReport(t, text+"clients = 'cold'", m, check.Result{}).Passed, "a window without operations fails")

	m.Operations = append(m.Operations, Operation{Tags: TagCold}, Operation{Tags: TagAbsent}, Operation{IsWrite: true})
	m.Operations = append(m.Operations, Operation{Tags: TagAbsent, Succeeded: true}, Operation{IsWrite: true, Succeeded: true})
	assert.True(t, buildReport(t, text, m, check.Result{}).Passed)
	r := buildReport(t, text+"keys = 'absent'", m, check.Result{})
	assert.Equal(t, []bool{false, true, false}, []bool{r.Passed, r.Brief.Passed, r.Product.Passed})
}

func TestPopularKeysAreReportedApart(t *testing.T) {
	m := makeLookups(0)
	m.Operations = append(m.Operations, Operation{Start: 90 * time.Second, Latency: 3 * time.Second, Succeeded: true, Tags: TagPopular})
	r := buildReport(t, "", m, check.Result{})
	assert.Equal(t, []int{201, 1, 200}, []int{r.Lookups.Count, r.PopularLookups.Count, r.UnpopularLookups.Count})
	assert.Equal(t, []Number{3000, 100}, []Number{r.Timeline[1].PopularP99, r.Timeline[1].UnpopularP99})
}

func TestUploadPercentilesUseMeansPerPeerAndMinute(t *testing.T) {
	m := new(Measurements)
	for peer := range 2 {
		for at := 5 * time.Second; at < 2*time.Minute; at += 10 * time.Second {
			m.Uploads = append(m.Uploads, Upload{Traffic: Traffic{Bytes: 10_000}, Peer: peer, Midpoint: at, Elapsed: 10 * time.Second, UplinkRate: 4000})
		}
	}
	m.Uploads[0].Bytes += 60_000
	upload := buildReport(t, "", m, check.Result{}).Upload
	assert.Equal(t, UploadRates{MeanBytes: 1250, P99Bytes: 2000, PeakBytes: 2000, UtilizationP99: 0.5}, upload)
}

func TestRunExpectations(t *testing.T) {
	const attack = "[attack]\nshare = 0.1\nstrategies = ['drop', 'replay']\n"
	refill := Measurements{Counters: Counters{Ring: RingParameters{FullSize: 4}}}
	for index, activeCount := range []int{4, 3, 4, 4} {
		refill.Polls = append(refill.Polls, Poll{
			Time: time.Duration(index) * 10 * time.Second, Peers: 10, FollowsDeparture: index == 1,
			Slots: slices.Repeat([]Slot{{GroupSize: 4, IsActive: true}}, activeCount),
		})
	}
	for name, test := range map[string]struct {
		text     string
		measured Measurements
		result   check.Result
		isPassed bool
	}{
		"all strategies fired":         {attack, Measurements{Counters: Counters{AttackActions: map[string]uint64{"drop": 1, "drop_reply": 1, "replay": 2, "replayed_reply": 1, "replayed_message": 1}}}, check.Result{}, true},
		"a tactic never fired":         {attack, Measurements{Counters: Counters{AttackActions: map[string]uint64{"drop": 1, "drop_reply": 1, "replay": 1, "replayed_reply": 1}}}, check.Result{}, false},
		"a strategy never fired":       {attack, Measurements{Counters: Counters{AttackActions: map[string]uint64{"drop": 1}}}, check.Result{}, false},
		"a rollback":                   {"[expect]\nmax_rolled_back = 0", Measurements{}, check.Result{RolledBack: 1}, false},
		"a violation without a limit":  {"", Measurements{}, check.Result{NonMonotonic: 1}, false},
		"a violation within its limit": {"[expect]\nmax_lost_writes = 1", Measurements{}, check.Result{LostWrites: 1}, true},
		"every write failed":           {"", Measurements{Operations: []Operation{{IsWrite: true}}}, check.Result{}, false},
		"every absent lookup failed":   {"", Measurements{Operations: []Operation{{Tags: TagAbsent}}}, check.Result{}, false},
		"upload without operations":    {window + "basis = 'brief'\nmax_upload_mean_bytes_s = 1", Measurements{Uploads: []Upload{{Elapsed: time.Second}}}, check.Result{}, false},
		"a process failed":             {"", Measurements{Counters: Counters{ProcessFailures: []string{"panic"}}}, check.Result{}, false},
		"no split":                     {"[expect]\nmin_splits = 1", Measurements{}, check.Result{}, false},
		"refilled in time":             {"[expect]\ngroups_full_by_s = 20", refill, check.Result{}, true},
		"refilled late":                {"[expect]\ngroups_full_by_s = 19", refill, check.Result{}, false},
	} {
		assert.Equal(t, test.isPassed, buildReport(t, test.text, &test.measured, test.result).Passed, name)
	}
}

func TestCountErrorGroupsCausesThatDifferInDetails(t *testing.T) {
	var m Measurements
	m.CountError(false, "key 136dd9b0: 4 votes in 0*/0.1, quorum is 43")
	m.CountError(false, "key abcdefab: 30 votes in 10*/1.7, quorum is 43")
	assert.Equal(t, map[string]int{"lookup: key N: N votes in N, quorum is N": 2}, m.Errors)
}

func TestRingCountsTransitions(t *testing.T) {
	var r Ring
	observe := func(prefixText string, generation uint64, epoch uint64) Health {
		prefix, err := keyspace.ParsePrefix(prefixText)
		require.NoError(t, err)
		return r.Observe(Poll{Slots: []Slot{{Ref: ring.Ref{Prefix: prefix, Generation: generation, Epoch: epoch}, GroupSize: 1, IsActive: true}}})
	}
	observe("*", 0, 1)
	observe("0*", 0, 3)
	observe("*", 0, 2)
	observe("1*", 0, 3)
	assert.Equal(t, 2, observe("1*", 1, 4).Groups)
	observe("*", 1, 5)
	assert.True(t, r.IsCovered())
	assert.Equal(t, Transitions{Reconfigurations: 4, Splits: 1, Merges: 1, Recoveries: 1}, r.Transitions)
}

func TestHistogramRoundsUpToThreeDigits(t *testing.T) {
	for sample, expected := range map[float64]float64{0: 0, 0.07: 0.07, 0.5001: 0.501, 500: 500, 999.2: 1000, 1000: 1000, 2000.001: 2010} {
		h := Histogram{}
		h.Add(sample)
		assert.Equal(t, Histogram{expected: 1}, h, sample)
	}
}

func TestGoodputMustHoldUnderOverload(t *testing.T) {
	const text = window + "basis = 'brief'\nevery_s = 60\nmin_goodput_share = 0.8\n"
	for successCount, isPassed := range map[int]bool{85: true, 75: false, 500: true} {
		m := &Measurements{Operations: slices.Repeat([]Operation{{Succeeded: true}}, 100)}
		for index := range 2000 {
			m.Operations = append(m.Operations, Operation{Start: time.Minute, Succeeded: index < successCount})
		}
		assert.Equal(t, isPassed, buildReport(t, text, m, check.Result{}).Passed, successCount)
	}
}

func TestLimitOnStoredWritesAppliesToSavedOnes(t *testing.T) {
	m := &Measurements{Operations: []Operation{{IsWrite: true, Succeeded: true, Latency: time.Second}}}
	assert.True(t, buildReport(t, window+"basis = 'brief'\nmax_write_stored_p99_ms = 1000", m, check.Result{}).Passed)
	assert.False(t, buildReport(t, window+"basis = 'brief'\nmax_write_stored_p99_ms = 999", m, check.Result{}).Passed)
}
