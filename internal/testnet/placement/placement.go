// Package placement simulates how many colluders end up in each group. It runs the production
// registry and sampling, and for comparison three rules under which a join selects the group.
// It models membership only: no messages, records or sockets.
package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The simulation advances in ticks, and observes each group once per list interval.
const (
	tickDuration = time.Minute
	ticksPerList = 15
	ticksPerDay  = 24 * 60
	// targetGroup is the group that the attacker tries to capture.
	targetGroup = 0
)

// Rule is a way to assign peers to groups.
type Rule string

// The rules.
const (
	// Sortition is Pollen's rule: slots with fixed terms, filled by samples of the registry.
	Sortition Rule = "sortition"
	// Random puts a joining peer into a random group.
	Random Rule = "random"
	// Cuckoo also moves the peers near the position of the joining peer to random positions.
	Cuckoo Rule = "cuckoo"
	// Commensal moves a fixed number of random members instead, and lets a group accept a
	// joining peer only after it has received enough moved peers.
	Commensal Rule = "commensal"
)

// Addressing is how a colluder uses addresses when it rejoins. Only Sortition looks at addresses.
type Addressing string

// The addressings.
const (
	// Distinct takes a new address for each identity, and loses the old one.
	Distinct Addressing = "distinct"
	// Shared keeps one address. Old identities answer challenges until their leases end.
	Shared Addressing = "shared"
	// Retained takes a new address for each identity, and holds the old one until its lease ends.
	Retained Addressing = "retained"
)

// Options describe one simulation.
type Options struct {
	Rule       Rule       `json:"rule"`
	Addressing Addressing `json:"addressing,omitempty"`
	PeerCount  int        `json:"peer_count"`
	GroupCount int        `json:"group_count"`
	// GroupSize is the number of slots under Sortition.
	GroupSize int `json:"group_size,omitempty"`
	// MoveCount is the mean number of peers that a join moves under Cuckoo and Commensal.
	MoveCount     int     `json:"move_count,omitempty"`
	ColluderShare float64 `json:"colluder_share"`
	// HourlyLeaveShare is the share of honest peers that is replaced in an hour.
	HourlyLeaveShare float64 `json:"hourly_leave_share"`
	// RejoinFactor is the colluders' rejoin rate as a multiple of the honest leave rate.
	RejoinFactor float64 `json:"rejoin_factor"`
	// SharedNATShare is the share of honest peers that share an address with three others.
	SharedNATShare float64 `json:"shared_nat_share,omitempty"`
	// DayCount is the duration of each run, and RunCount the number of independent parallel runs.
	DayCount int `json:"day_count"`
	RunCount int `json:"run_count"`
	// RingCount is the number of independent rings that sample the registry of one run. Replaying
	// the churn is the main cost, and a ring has no influence on it. Only Sortition allows several.
	RingCount int    `json:"ring_count"`
	Seed      uint64 `json:"seed"`
}

// Result summarizes the observations of one simulation.
type Result struct {
	Options Options `json:"options"`
	// MaxColluderCount and MaxShare are the highest values of any group at any time.
	MaxColluderCount int     `json:"max_colluder_count"`
	MaxShare         float64 `json:"max_share"`
	MinGroupSize     int     `json:"min_group_size"`
	// TargetMeanShare is the mean colluder share of the attacker's target, MeanShare of all groups.
	TargetMeanShare float64 `json:"target_mean_share"`
	MeanShare       float64 `json:"mean_share"`
	// DailyMaxShares has the highest colluder share of any group on each day, ring after ring.
	DailyMaxShares []float64 `json:"daily_max_shares"`
}

// model is the state of one rule.
type model interface {
	// runTick applies the churn of one tick, and observes the groups that are due in each ring.
	runTick(tick int, rings []observer)
}

// observer accumulates the observations of one ring.
type observer struct {
	maxColluderCount, minGroupSize int
	// dailyMaxShares ends with the current day.
	dailyMaxShares           []float64
	shareSum, targetShareSum float64
}

func (o *observer) observeGroup(group, colluderCount, size int) {
	share := float64(colluderCount) / float64(max(1, size))
	o.maxColluderCount, o.minGroupSize = max(o.maxColluderCount, colluderCount), min(o.minGroupSize, size)
	today := &o.dailyMaxShares[len(o.dailyMaxShares)-1]
	*today, o.shareSum = max(*today, math.Round(share*1000)/1000), o.shareSum+share
	if group == targetGroup {
		o.targetShareSum += share
	}
}

func (o Options) countColluders() int { return int(float64(o.PeerCount) * o.ColluderShare) }

// computeLeaveRate returns the departures per honest peer and tick.
func (o Options) computeLeaveRate() float64 {
	return -math.Log(1-o.HourlyLeaveShare) * tickDuration.Hours()
}

// roundRandomly returns an integer whose mean is value.
func roundRandomly(value float64, random *rand.Rand) int { return int(value + random.Float64()) }

func (o Options) validate() error {
	switch {
	case o.GroupCount < 1 || o.PeerCount < o.GroupCount || min(o.DayCount, o.RunCount, o.RingCount) < 1:
		return fmt.Errorf("expected 1 <= groups (%d) <= peers (%d), and positive days (%d), runs (%d) and rings (%d)",
			o.GroupCount, o.PeerCount, o.DayCount, o.RunCount, o.RingCount)
	case o.countColluders() < 1 || o.ColluderShare >= 1 || o.HourlyLeaveShare <= 0 || o.HourlyLeaveShare > 0.9:
		return fmt.Errorf("expected a colluder share (%g) in (0, 1) and an hourly leave share (%g) in (0, 0.9]", o.ColluderShare, o.HourlyLeaveShare)
	case o.Rule == Sortition && o.GroupSize > 0,
		o.RingCount == 1 && (o.Rule == Random || (o.Rule == Cuckoo || o.Rule == Commensal) && o.MoveCount > 0):
		return nil
	default:
		return fmt.Errorf("rule %q is unknown or does not allow group size %d, move count %d and %d rings", o.Rule, o.GroupSize, o.MoveCount, o.RingCount)
	}
}

// Run simulates options. The result depends only on options.
func Run(options Options) (*Result, error) {
	if err := options.validate(); err != nil {
		return nil, fmt.Errorf("simulate placement: %w", err)
	}
	rings := make([]observer, options.RunCount*options.RingCount)
	var runs sync.WaitGroup
	for index := range options.RunCount {
		runs.Go(func() {
			simulateRings(options, rand.New(rand.NewPCG(options.Seed, uint64(index))), rings[index*options.RingCount:][:options.RingCount])
		})
	}
	runs.Wait()
	result := &Result{Options: options, MinGroupSize: math.MaxInt}
	observationCount := float64(len(rings) * options.DayCount * ticksPerDay / ticksPerList)
	for _, o := range rings {
		result.MaxColluderCount, result.MinGroupSize = max(result.MaxColluderCount, o.maxColluderCount), min(result.MinGroupSize, o.minGroupSize)
		result.TargetMeanShare += o.targetShareSum / observationCount
		result.MeanShare += o.shareSum / observationCount / float64(options.GroupCount)
		result.DailyMaxShares = append(result.DailyMaxShares, o.dailyMaxShares...)
	}
	result.MaxShare = slices.Max(result.DailyMaxShares)
	return result, nil
}

func simulateRings(options Options, random *rand.Rand, rings []observer) {
	var m model
	if options.Rule == Sortition {
		m = newSortition(options, random)
	} else {
		m = newJoinRule(options, random)
	}
	for index := range rings {
		rings[index].minGroupSize = math.MaxInt
	}
	for day := range options.DayCount {
		for index := range rings {
			rings[index].dailyMaxShares = append(rings[index].dailyMaxShares, 0)
		}
		for tick := range ticksPerDay {
			m.runTick(day*ticksPerDay+tick, rings)
		}
	}
}
