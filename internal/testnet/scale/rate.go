package scale

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"time"

	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	// batchRate, in lookups per second, and maxBatchGroups limit the groups that run together to about 1 GB of memory.
	batchRate      = 200
	maxBatchGroups = 20
	maxWorkers     = 4
	// maxBatchClients limits the memory of one batch to about 10 GB.
	maxBatchClients = 20_000
	maxBatchLogins  = 30
	// maxLoadDuration is short, because no group replaces a member under load.
	maxLoadDuration = 5 * time.Minute
	// maxLoginWarmup is short, because the groups of all keys of a login must run together.
	maxLoginWarmup = 2 * time.Second
)

// RateOptions select one case of MeasureRate.
type RateOptions struct {
	// Groups is the size of the ring, a power of two. Samples of them carry load.
	Groups  int `json:"groups"`
	Samples int `json:"sampled_groups"`
	// Rate is in lookups per second, for each sampled group.
	Rate     float64       `json:"lookups_per_group_s"`
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// HotRate is in further lookups per second, of one key. It needs a single sample.
	HotRate float64 `json:"hot_key_lookups_s,omitempty"`
	// CachedShare is the share of the clients that hold a route to their key, of up to routing.RouteRefreshInterval.
	CachedShare float64 `json:"cached_share"`
	// CrashShare of the honest members stop after the warm-up, and keep their slots.
	CrashShare float64 `json:"crash_share"`
	// CongestedShare of the honest members have a congestedUplink from the start.
	CongestedShare float64 `json:"congested_share"`
	// FirstLookups and Logins count new processes without routes, which read under the same load.
	FirstLookups int `json:"first_lookup_count"`
	Logins       int `json:"login_count"`
	// LoginKeys is the size of each login. Zero draws it from the scenario.
	LoginKeys int `json:"login_key_count,omitempty"`
	MachineOptions
}

func (o RateOptions) validate() error {
	if err := validateGroupCount(o.Groups); err != nil {
		return err
	}
	isShare := func(value float64) bool { return value >= 0 && value <= 1 }
	switch {
	case o.Samples < 1 || o.Samples > o.Groups:
		return fmt.Errorf("samples is %d, expected 1 to the %d groups", o.Samples, o.Groups)
	case math.IsNaN(o.Rate) || o.Rate <= 0:
		return fmt.Errorf("rate is %v, expected above 0", o.Rate)
	case math.IsNaN(o.HotRate) || o.HotRate < 0 || o.HotRate > 0 && (o.Samples != 1 || o.Logins > 0):
		return fmt.Errorf("the hot key's rate is %v with %d samples and %d logins, expected 0, or more with 1 sample and no login", o.HotRate, o.Samples, o.Logins)
	case !isShare(o.CachedShare) || !isShare(o.CrashShare) || !isShare(o.CongestedShare):
		return fmt.Errorf("the cached, crashed and congested shares are %v, %v and %v, expected 0 to 1",
			o.CachedShare, o.CrashShare, o.CongestedShare)
	case min(o.FirstLookups, o.Logins, o.LoginKeys) < 0 || max(o.FirstLookups, o.Logins, o.LoginKeys) > maxBatchClients:
		return fmt.Errorf("there are %d first lookups and %d logins of %d keys, expected 0 to %d of each",
			o.FirstLookups, o.Logins, o.LoginKeys, maxBatchClients)
	case o.Warmup < 0 || o.Duration <= 0 || max(o.Warmup, o.Duration) > maxLoadDuration:
		return fmt.Errorf("the warm-up is %v and the measurement %v, expected positive times of at most %v",
			o.Warmup, o.Duration, maxLoadDuration)
	}
	return o.MachineOptions.validate(o.Groups)
}

// checkBatchSize limits the memory of the batch o.
func (o RateOptions) checkBatchSize() error {
	duration := o.computeLoadDuration()
	if clientCount := (o.Rate*float64(o.Samples) + o.HotRate) * duration.Seconds(); clientCount > maxBatchClients {
		return fmt.Errorf("%d groups at rate %v for %v need %.0f clients, limit is %d",
			o.Samples, o.Rate, duration, clientCount, maxBatchClients)
	}
	return nil
}

// splitSamples divides the samples and the first lookups into batches without logins.
func (o RateOptions) splitSamples() []RateOptions {
	groupsPerBatch := max(1, int(min(batchRate/o.Rate, maxBatchGroups)))
	batches := make([]RateOptions, (o.Samples-1)/groupsPerBatch+1)
	for index := range batches {
		batch := o
		batch.Samples, batch.FirstLookups = (o.Samples+index)/len(batches), (o.FirstLookups+index)/len(batches)
		batch.Logins = 0
		batches[index] = batch
	}
	return batches
}

// splitLogins returns batches with one group for each key of the largest login, if the ring has as many.
func (o RateOptions) splitLogins(loaded *scenario.Scenario) (batches []RateOptions) {
	keyCount := cmp.Or(o.LoginKeys, int(math.Round(loaded.Load.LoginLookups.Quantile(1))))
	o.Samples, o.Warmup = max(1, min(keyCount, o.Groups)), min(o.Warmup, maxLoginWarmup)
	o.Duration, o.FirstLookups = 0, 0
	for remaining := o.Logins; remaining > 0; remaining -= maxBatchLogins {
		o.Logins = min(remaining, maxBatchLogins)
		batches = append(batches, o)
	}
	return batches
}

// RateResult holds the figures of MeasureRate. Bytes are at the IP layer, summed over the whole network.
type RateResult struct {
	RateOptions
	Seed uint64 `json:"seed"`
	// Lookups covers those that start during Duration. Their cost is all that is sent meanwhile, except
	// heartbeats, so it is also right for datagrams that serve several lookups. Messages splits it by type.
	Lookups  Lookups         `json:"lookups"`
	Messages map[string]Cost `json:"messages_per_lookup"`
	Entries  EntryQuality    `json:"entries"`
	// Hot covers the lookups of HotRate, and is nil without them. The cost of Lookups is then the mean of both.
	Hot *report.Latency `json:"hot_key_lookups,omitempty"`
	// BusiestUpload has one sample for each group: the upload of the honest member that sends most during Duration.
	BusiestUpload report.Quantiles `json:"busiest_member_upload_bytes_s"`
	First         report.Latency   `json:"first_lookups"`
	Login         report.Latency   `json:"login_lookups"`
	// LoginMappings describes the peak size of the NAT table of each login behind NAT.
	LoginMappings report.Quantiles `json:"login_nat_mappings"`
	// CPUPercent describes the cores during Duration. It is nil if computation is free.
	CPUPercent *report.Quantiles `json:"cpu_percent,omitempty"`
	// Note says why the logins were not measured.
	Note string `json:"note,omitempty"`
}

// MeasureRate puts the whole read load of a group on each of a sample of groups, which Run cannot afford.
// It therefore shows queues, and what the lookups of different clients share. A wrong answer is an error.
//
// Each lookup has a new client with the directory row of replayRow, and no round-trip time to a member. The members know only what
// they measure during the warm-up. All datagrams under load use the links, and all honest clocks have an offset.
// The upkeep of the directories is not counted: Run measures it.
//
// The samples run in batches, each in a ring of its own. The result does not depend on the number of cores.
func MeasureRate(ctx context.Context, loaded *scenario.Scenario, options RateOptions) (*RateResult, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if len(loaded.Records.Kinds) == 0 {
		return nil, fmt.Errorf("scenario %s has no records", loaded.Name)
	}
	result, batches := &RateResult{RateOptions: options, Seed: loaded.Seed}, options.splitSamples()
	if err := batches[len(batches)-1].checkBatchSize(); err != nil {
		return nil, err
	}
	loginBatches := options.splitLogins(loaded)
	if len(loginBatches) > 0 {
		if err := loginBatches[0].checkBatchSize(); err != nil {
			result.Note, loginBatches = "logins were not measured: "+err.Error(), nil
		}
	}
	total := newBatchResult()
	if err := total.runBatches(ctx, loaded, batches, 0, min(runtime.GOMAXPROCS(0), maxWorkers)); err != nil {
		return nil, err
	}
	if err := total.runBatches(ctx, loaded, loginBatches, len(batches), 1); err != nil {
		return nil, err
	}
	result.summarizeBatches(total)
	return result, nil
}

func (r *RateResult) summarizeBatches(total *batchResult) {
	r.Lookups, r.Messages = total.measured.summarize(), map[string]Cost{}
	count := report.Number(r.Lookups.Count)
	if r.HotRate > 0 {
		r.Hot = new(total.hot.summarize().Latency)
		count += report.Number(r.Hot.Count)
	}
	r.Lookups.Cost = computeCost(total.messages.Sum(), count)
	for name, traffic := range total.messages {
		r.Messages[name] = computeCost(traffic, count)
	}
	r.Entries = total.measured.entries.summarize()
	r.First, r.Login = total.first.summarize().Latency, total.login.summarize().Latency
	if len(total.cpuPercents) > 0 {
		r.CPUPercent = new(report.NewQuantiles(total.cpuPercents))
	}
	r.BusiestUpload = report.NewQuantiles(total.busiestUploads)
	r.LoginMappings = report.NewQuantiles(total.loginMappings)
}
