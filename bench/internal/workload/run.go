package workload

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"pollen.example/pollen/bench/internal/memnet"
)

// MinNodeCount is the smallest cluster in which every condition has a faulty node.
const MinNodeCount = 20

type runner struct {
	Options
	network *memnet.Network
	logger  *slog.Logger
	// random is used only before operations start, so every DHT receives the same operations.
	random *rand.Rand
	nodes  []Node
	keys   []keyState
}

// Validate reports the first option that is out of range.
func (o Options) Validate() error {
	switch {
	case o.NodeCount < MinNodeCount:
		return fmt.Errorf("node count is %d, expected at least %d", o.NodeCount, MinNodeCount)
	case o.KeyCount < 1 || o.LookupCount < 1:
		return fmt.Errorf("key count is %d and lookup count is %d, expected at least 1 each", o.KeyCount, o.LookupCount)
	case !(o.Rate > 0):
		return fmt.Errorf("rate is %v, expected a positive number", o.Rate)
	case o.Timeout <= 0 || o.IdleDuration <= 0:
		return fmt.Errorf("timeout is %v and idle duration is %v, expected positive durations", o.Timeout, o.IdleDuration)
	}
	return nil
}

// Run starts a cluster on network, warms it up and measures it under each of Conditions.
func Run(ctx context.Context, start StartFunc, network *memnet.Network, options Options, logger *slog.Logger) (Result, error) {
	r := &runner{
		Options: options, network: network, logger: logger,
		random: rand.New(rand.NewPCG(options.Seed, 0)), keys: make([]keyState, options.KeyCount),
	}
	var err error
	r.nodes, err = start(ctx, Cluster{Network: network, NodeCount: r.NodeCount, ColluderCount: r.countNodes(colluderShare)})
	defer r.killNodes(0)
	if err != nil {
		return Result{}, fmt.Errorf("start %d nodes: %w", r.NodeCount, err)
	}
	logger.Info("cluster is ready")
	return r.measureAll(ctx)
}

func (r *runner) measureAll(ctx context.Context) (result Result, err error) {
	if _, err = r.measureCondition(ctx, Condition{Name: "warm-up"}); err != nil {
		return result, err
	}
	if result.Idle, err = measureUsage(r.network, func() { sleepUntil(ctx, time.Now().Add(r.IdleDuration)) }); err != nil {
		return result, err
	}
	for _, condition := range Conditions {
		measured, err := r.measureCondition(ctx, condition)
		if err != nil {
			return result, fmt.Errorf("condition %q: %w", condition.Name, err)
		}
		result.Conditions = append(result.Conditions, measured)
	}
	return result, nil
}

func (r *runner) measureCondition(ctx context.Context, condition Condition) (result ConditionResult, err error) {
	firstFaultyIndex := r.NodeCount - r.countNodes(condition.Share)
	if condition.Fault == FaultDead {
		r.killNodes(firstFaultyIndex)
	} else {
		r.setFault(firstFaultyIndex, condition.Fault)
		defer r.setFault(firstFaultyIndex, FaultNone)
	}
	result.Name = condition.Name
	if result.Writes, err = r.measurePhase(ctx, r.planWrites()); err != nil {
		return result, err
	}
	if result.Lookups, err = r.measurePhase(ctx, r.planLookups()); err != nil {
		return result, err
	}
	r.logger.Info("condition finished", "condition", condition.Name, "saved_writes", result.Writes.CorrectCount,
		"correct_lookups", result.Lookups.CorrectCount, "lookup_p50_ms", result.Lookups.P50Milliseconds,
		"datagrams", result.Lookups.Datagrams, "late_datagrams", result.Lookups.LateDatagrams)
	return result, nil
}

func (r *runner) countNodes(share float64) int { return int(math.Round(share * float64(r.NodeCount))) }

// countClients returns the number of nodes, at the lowest indexes, that are never faulty.
func (r *runner) countClients() int { return r.NodeCount - r.countNodes(deadShare) }

func (r *runner) setFault(firstIndex int, fault Fault) {
	for _, node := range r.nodes[firstIndex:] {
		node.SetFault(fault)
	}
}

// killNodes disconnects the nodes before it closes them, so that they cannot announce their exit.
func (r *runner) killNodes(firstIndex int) {
	for index := firstIndex; index < len(r.nodes); index++ {
		r.network.Disconnect(index)
	}
	for _, node := range r.nodes[firstIndex:] {
		node.Close()
	}
}

// operation is a lookup or a write.
type operation func(ctx context.Context) outcome

// planWrites returns one update of each key, from a random client.
func (r *runner) planWrites() (operations []operation) {
	for keyIndex := range r.keys {
		state := &r.keys[keyIndex]
		state.attemptedVersion++
		state.writerIndex = r.random.IntN(r.countClients())
		value := buildValue(keyIndex, state.attemptedVersion)
		operations = append(operations, func(ctx context.Context) outcome {
			if err := r.nodes[state.writerIndex].Put(ctx, keyIndex, state.attemptedVersion, value); err != nil {
				return outcomeFailed
			}
			state.savedVersion = state.attemptedVersion
			return outcomeCorrect
		})
	}
	return operations
}

// planLookups returns lookups of uniformly random keys, each from a client other than the writer.
func (r *runner) planLookups() (operations []operation) {
	for range r.LookupCount {
		keyIndex := r.random.IntN(r.KeyCount)
		state := r.keys[keyIndex]
		reader := r.nodes[(state.writerIndex+1+r.random.IntN(r.countClients()-1))%r.countClients()]
		operations = append(operations, func(ctx context.Context) outcome {
			value, err := reader.Get(ctx, keyIndex)
			return checkAnswer(keyIndex, state, value, err)
		})
	}
	return operations
}

// measurePhase starts operations at Rate, whether or not earlier ones have finished. Latency and
// timeout count from the scheduled start.
func (r *runner) measurePhase(ctx context.Context, operations []operation) (Phase, error) {
	samples := make([]sample, len(operations))
	usage, err := measureUsage(r.network, func() {
		var running sync.WaitGroup
		origin := time.Now()
		for index, run := range operations {
			scheduledAt := origin.Add(time.Duration(float64(index) / r.Rate * float64(time.Second)))
			sleepUntil(ctx, scheduledAt)
			running.Go(func() {
				operationCtx, cancel := context.WithDeadline(ctx, scheduledAt.Add(r.Timeout))
				defer cancel()
				result := run(operationCtx)
				samples[index] = sample{result, time.Since(scheduledAt)}
			})
		}
		running.Wait()
	})
	if err != nil {
		return Phase{}, err
	}
	return summarizeSamples(samples, r.Timeout, usage), ctx.Err()
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
}
