// Package probe measures lookups and writes in every range from outside, as an application sees them.
//
// It keeps one small record in each range, under its own key. One client writes it and another reads it, so no answer comes
// from the writer's memory, and an answer older than the saved write shows a broken promise.
package probe

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// The values of Measurement.Outcome.
const (
	OutcomeOK     = "ok"
	OutcomeFailed = "failed"
	// OutcomeWrong is a lookup that has missed a saved write.
	OutcomeWrong = "wrong"
)

// maxNameCount limits the search for a record name in each range. It suffices for a ring of 65,536 groups.
const maxNameCount = 1 << 22

// Options configure a Prober.
type Options struct {
	Writer, Reader *pollen.Client
	Key            *pollen.Key
	// ListRanges returns disjoint prefixes that cover all keys, one for each group.
	ListRanges func(context.Context) ([]keyspace.Prefix, error)
	// Spacing separates the starts of two ranges, and Timeout limits each operation.
	Spacing, Timeout time.Duration
	// OnResult, if set, runs after each range, on any goroutine.
	OnResult func(Result)
}

// Measurement describes one operation.
type Measurement struct {
	Outcome string  `json:"outcome"`
	Seconds float64 `json:"seconds"`
	Error   string  `json:"error,omitzero"`
}

// Result describes one range.
type Result struct {
	Prefix keyspace.Prefix `json:"prefix"`
	Write  Measurement     `json:"write"`
	Lookup Measurement     `json:"lookup"`
}

// Prober measures the ring in rounds, one at a time.
type Prober struct {
	Options

	mutex sync.Mutex
	// savedSequences holds the sequence of the latest saved write of each name.
	savedSequences map[string]uint64
}

// New returns a Prober.
func New(options Options) *Prober {
	return &Prober{Options: options, savedSequences: map[string]uint64{}}
}

// RunRound measures each range once, and returns the results in key order. A slow range does not delay the others.
func (p *Prober) RunRound(ctx context.Context) ([]Result, error) {
	prefixes, err := p.ListRanges(ctx)
	if err != nil {
		return nil, err
	}
	names := findNames(p.Key.Owner(), prefixes)
	results := make([]Result, len(names))
	var running sync.WaitGroup
	for index, prefix := range slices.SortedFunc(maps.Keys(names), keyspace.Prefix.Compare) {
		running.Go(func() { results[index] = p.measureRange(ctx, prefix, names[prefix]) })
		select {
		case <-time.After(p.Spacing):
		case <-ctx.Done():
		}
	}
	running.Wait()
	return results, ctx.Err()
}

// findNames returns the first record name of owner in each of prefixes, so that a range keeps its record.
func findNames(owner pollen.Owner, prefixes []keyspace.Prefix) map[keyspace.Prefix]string {
	isMissing, isLength := map[keyspace.Prefix]bool{}, map[uint8]bool{}
	for _, prefix := range prefixes {
		isMissing[prefix], isLength[prefix.Length] = true, true
	}
	names := map[keyspace.Prefix]string{}
	for index := 0; len(isMissing) > 0 && index < maxNameCount; index++ {
		name := fmt.Sprint("probe/", index)
		key := record.DeriveKey(identity.ID(owner), name)
		for length := range isLength {
			if prefix := key.Prefix(length); isMissing[prefix] {
				names[prefix] = name
				delete(isMissing, prefix)
			}
		}
	}
	return names
}

func (p *Prober) measureRange(ctx context.Context, prefix keyspace.Prefix, name string) Result {
	result := Result{Prefix: prefix}
	var saved, found *pollen.Record
	result.Write = p.measure(ctx, func(ctx context.Context) (err error) {
		saved, err = p.Writer.Put(ctx, p.Key, name, []byte(time.Now().UTC().Format(time.RFC3339)))
		return err
	})
	p.mutex.Lock()
	if result.Write.Outcome == OutcomeOK {
		p.savedSequences[name] = saved.Sequence
	}
	minSequence := p.savedSequences[name]
	p.mutex.Unlock()
	result.Lookup = p.measure(ctx, func(ctx context.Context) (err error) {
		found, err = p.Reader.Get(ctx, pollen.Address{Owner: p.Key.Owner(), Name: name})
		if errors.Is(err, pollen.ErrNotFound) {
			found, err = new(pollen.Record), nil
		}
		return err
	})
	if result.Lookup.Outcome == OutcomeOK && found.Sequence < minSequence {
		result.Lookup.Outcome = OutcomeWrong
		result.Lookup.Error = fmt.Sprintf("%s has sequence %d, although %d was saved", name, found.Sequence, minSequence)
	}
	if p.OnResult != nil && ctx.Err() == nil {
		p.OnResult(result)
	}
	return result
}

func (p *Prober) measure(ctx context.Context, operation func(context.Context) error) Measurement {
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	startedAt := time.Now()
	err := operation(ctx)
	measurement := Measurement{Outcome: OutcomeOK, Seconds: time.Since(startedAt).Seconds()}
	if err != nil {
		measurement.Outcome, measurement.Error = OutcomeFailed, err.Error()
	}
	return measurement
}
