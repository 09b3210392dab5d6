package scale

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/scenario"
)

const smallGroupSize = 16

// loadSmallCase returns two groups of 16 under 20 lookups a second, in a ring that needs two hops.
func loadSmallCase(t *testing.T) (*scenario.Scenario, RateOptions) {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	s.Pollen.GroupSize, s.Attack.Share = smallGroupSize, 0
	s.Network.NAT, s.Load.LookupTimeout = nil, 2*time.Second
	return s, RateOptions{Groups: 128, Samples: 2, Rate: 10, Warmup: time.Second, Duration: 2 * time.Second}
}

func measureRate(t *testing.T, s *scenario.Scenario, options RateOptions) *RateResult {
	t.Helper()
	result, err := MeasureRate(t.Context(), s, options)
	require.NoError(t, err)
	return result
}

func TestMeasureRateReportsEachKindOfLookup(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	s.Load.AbsentKeyShare, options.CachedShare = 0.3, 0.5
	options.FirstLookups, options.Logins, options.LoginKeys = 5, 1, 2
	result := measureRate(t, s, options)

	lookups := result.Lookups
	assert.InDelta(t, 40, lookups.Count, 15)
	assert.Equal(t, []int{5, 2}, []int{result.First.Count, result.Login.Count})
	assert.InDelta(t, 3, float64(lookups.SuccessShare+result.First.SuccessShare+result.Login.SuccessShare), 0)
	assert.InDelta(t, 0.5, float64(lookups.CachedShare), 0.25)
	const quorum = 11
	assert.Greater(t, float64(result.Messages["vote_reply"].Datagrams+result.Messages["round_reply"].Datagrams), float64(quorum-2))
	assert.Positive(t, result.Messages["route_reply"].Datagrams)
	assert.Less(t, float64(result.Messages["referral"].Datagrams), 1.0, "the directory replaces referrals")
	assert.Greater(t, float64(lookups.Datagrams), float64(2*quorum))
	assert.Less(t, float64(lookups.Datagrams), float64(5*smallGroupSize), "the warm-up is not counted")
	groupUpload := options.Rate * float64(lookups.Bytes)
	assert.Greater(t, float64(result.BusiestUpload.Max), groupUpload/smallGroupSize/2)
	assert.Less(t, float64(result.BusiestUpload.Max), groupUpload/2)
}

func TestMeasureRateMovesAHotKeyToAggregators(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	options.Samples, options.HotRate, options.Duration = 1, 80, time.Second
	result := measureRate(t, s, options)
	assert.InDelta(t, 80, result.Hot.Count, 25)
	assert.InDelta(t, 1, float64(result.Hot.SuccessShare), 0)
	assert.Positive(t, result.Messages["attestation"].Datagrams)
}

func TestSplitSamplesKeepsAllGroupsAndFirstLookups(t *testing.T) {
	var total RateOptions
	for _, batch := range (RateOptions{Rate: 50, Samples: 10, FirstLookups: 7, Logins: 3}).splitSamples() {
		assert.LessOrEqual(t, batch.Samples, 4)
		total.Samples, total.FirstLookups = total.Samples+batch.Samples, total.FirstLookups+batch.FirstLookups
		total.Logins += batch.Logins
	}
	assert.Equal(t, RateOptions{Samples: 10, FirstLookups: 7}, total)
}

func TestMeasureRateMergesBatches(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	s.Pollen.GroupSize, options.Groups, options.Rate = 4, 32, 0.1
	options.Samples, options.FirstLookups, options.Logins, options.LoginKeys = maxBatchGroups+1, 3, maxBatchLogins+1, 1
	result := measureRate(t, s, options)
	assert.Equal(t, []int{3, maxBatchLogins + 1}, []int{result.First.Count, result.Login.Count})
}

func TestMeasureRateNamesLoginsThatItCannotRun(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	s.Pollen.GroupSize, options.Samples, options.Rate, options.Logins = 4, 1, 30, maxBatchLogins
	result := measureRate(t, s, options)
	assert.Zero(t, result.Login.Count)
	assert.Contains(t, result.Note, "logins were not measured: 128 groups at rate 30")
}

func TestSeedReproducesMeasureRate(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	options.Samples = 1
	first := measureRate(t, s, options).Lookups
	assert.Equal(t, first, measureRate(t, s, options).Lookups)
	s.Seed++
	assert.NotEqual(t, first, measureRate(t, s, options).Lookups)
}

func TestMeasureRateSendsTheLoadThroughTheUplinks(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	options.Samples = 1
	baseline := measureRate(t, s, options).Lookups.Milliseconds.P50
	options.CongestedShare = 1
	assert.Greater(t, measureRate(t, s, options).Lookups.Milliseconds.P50, baseline+1000)
}

func TestMeasureRateChargesCoresForLookupsAndBackground(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	options.Samples, options.MachineOptions = 1, MachineOptions{PeersPerCore: smallGroupSize, CPUSlowdown: 1}
	baseline := measureRate(t, s, options)
	// A datagram costs what it cost the median rented machine.
	datagramRate := float64(baseline.Lookups.Datagrams) * float64(baseline.Lookups.Count) / options.Duration.Seconds()
	microseconds := float64(baseline.CPUPercent.P50) / 100 * 1e6 / datagramRate
	assert.InDelta(t, 630, microseconds, 110)

	options.BackgroundRate = 200
	saturated := measureRate(t, s, options)
	assert.InDelta(t, 100, float64(saturated.CPUPercent.P50), 1)
	assert.Greater(t, saturated.Lookups.Milliseconds.P50, baseline.Lookups.Milliseconds.P50+100)
}

func TestMeasureRateCountsLookupsWithoutAQuorumAsFailures(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	options.Samples, options.CrashShare = 1, 1
	result := measureRate(t, s, options)
	assert.Positive(t, result.Lookups.Count)
	assert.Zero(t, result.Lookups.SuccessShare)
	assert.Zero(t, result.BusiestUpload.Max)
}

func TestMeasureRateFailsOnAWrongAnswer(t *testing.T) {
	t.Parallel()
	s, options := loadSmallCase(t)
	s.Attack.Share, s.Attack.Strategies = 1, []string{"deny_existence"}
	_, err := MeasureRate(t.Context(), s, options)
	assert.ErrorContains(t, err, "wrong answer")
}

func TestIsExpectedRecordRejectsEveryDifference(t *testing.T) {
	expected := &record.Record{Sequence: 2, Value: []byte("a")}
	assert.True(t, isExpectedRecord(new(*expected), expected))
	assert.True(t, isExpectedRecord(nil, nil))
	assert.False(t, isExpectedRecord(expected, nil))
	for _, actual := range []*record.Record{nil, {Sequence: 1, Value: []byte("a")}, {Sequence: 2, Value: []byte("b")}} {
		assert.False(t, isExpectedRecord(actual, expected), actual)
	}
}

func TestMeasureRateStopsWhenCancelled(t *testing.T) {
	s, options := loadSmallCase(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	options.CrashShare = 1
	_, err := MeasureRate(ctx, s, options)
	assert.ErrorIs(t, err, context.Canceled)
}

func TestMeasureRateRejectsInvalidOptions(t *testing.T) {
	s, valid := loadSmallCase(t)
	for message, change := range map[string]func(*RateOptions){
		"groups is 100":   func(o *RateOptions) { o.Groups = 100 },
		"samples is 129":  func(o *RateOptions) { o.Samples = 129 },
		"rate is 0":       func(o *RateOptions) { o.Rate = 0 },
		"rate is NaN":     func(o *RateOptions) { o.Rate = math.NaN() },
		"with 2 samples":  func(o *RateOptions) { o.HotRate = 1 },
		"0, 1.5 and 0":    func(o *RateOptions) { o.CrashShare = 1.5 },
		"-1 logins":       func(o *RateOptions) { o.Logins = -1 },
		"-1 on each core": func(o *RateOptions) { o.PeersPerCore = -1 },
		"slowdown is 0":   func(o *RateOptions) { o.PeersPerCore = 1 },
		"rate is 5":       func(o *RateOptions) { o.BackgroundRate = 5 },
		"measurement 1h":  func(o *RateOptions) { o.Duration = time.Hour },
		"limit is 20000":  func(o *RateOptions) { o.Rate = 1e6 },
	} {
		options := valid
		change(&options)
		_, err := MeasureRate(t.Context(), s, options)
		assert.ErrorContains(t, err, message)
	}
}
