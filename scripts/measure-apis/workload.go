package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"pollen.example/pollen"
)

// The outcomes of a call.
const (
	outcomeOK          = "ok"
	outcomeUnknown     = "unknown"
	outcomeUnavailable = "unavailable"
)

// workload is a series of calls of one device, one after the other. clients/js/benchmark.js reads its JSON form.
type workload struct {
	// Operation is "get", "put", "conditional put", "update" or a key of operations.
	Operation string `json:"operation"`
	// Name is that of a write. Its value is a decimal counter, padded to ValueSize: a put resets it, and an update adds 1.
	Name        string           `json:"name"`
	ValueSize   int              `json:"valueSize"`
	Addresses   []pollen.Address `json:"addresses"`
	RepeatCount int              `json:"repeatCount"`
	// Target is the address or the account of an operation, which has ItemCount entries or names.
	Target    string `json:"target"`
	Ticket    string `json:"ticket"`
	ItemCount int    `json:"itemCount"`
}

// sample is the result of one call.
type sample struct {
	Duration time.Duration `json:"duration"`
	Outcome  string        `json:"outcome"`
	// Sequence and Hash are those of a saved write, and BaseSequence that of the value which an update has read.
	Sequence     uint64      `json:"sequence"`
	BaseSequence uint64      `json:"baseSequence"`
	Hash         pollen.Hash `json:"-"`
}

// caller makes one call of w. previous is the hash that the last one has saved, or zero.
type caller func(ctx context.Context, d *device, w workload, previous pollen.Hash) (sample, error)

// repeatCalls runs w, and fails at the first error that is no outage or unknown outcome.
func (call caller) repeatCalls(ctx context.Context, d *device, w workload) (samples []sample, err error) {
	var result sample
	for range w.RepeatCount {
		startedAt := time.Now()
		result, err = call(ctx, d, w, result.Hash)
		result.Duration, result.Outcome = time.Since(startedAt), outcomeOK
		switch {
		case errors.Is(err, pollen.ErrOutcomeUnknown):
			result.Outcome = outcomeUnknown
		case errors.Is(err, pollen.ErrUnavailable):
			result.Outcome = outcomeUnavailable
		case err != nil:
			return nil, err
		}
		samples = append(samples, result)
	}
	return samples, nil
}

func (w workload) encodeCounter(count int) []byte {
	return fmt.Appendf(nil, "%-*d", w.ValueSize, count)
}

// increment returns the value that follows current, which is empty for a new counter.
func (w workload) increment(current []byte) ([]byte, error) {
	count, err := decodeCounter(current)
	return w.encodeCounter(count + 1), err
}

func decodeCounter(value []byte) (int, error) {
	return strconv.Atoi("0" + strings.TrimSpace(string(value)))
}

func countOutcome(samples []sample, outcome string) (count int) {
	for _, s := range samples {
		if s.Outcome == outcome {
			count++
		}
	}
	return count
}

// checkCounter fails if the counter under name has lost one of updates, or counts one twice.
func (d *device) checkCounter(ctx context.Context, name string, updates []sample) error {
	found, err := d.peer.Get(ctx, pollen.Address{Owner: d.key.Owner(), Name: name})
	if err != nil {
		return err
	}
	count, err := decodeCounter(found.Value)
	savedCount, unknownCount := countOutcome(updates, outcomeOK), countOutcome(updates, outcomeUnknown)
	if err == nil && (count < savedCount || count > savedCount+unknownCount) {
		err = fmt.Errorf("counter is %d after %d saved updates and %d unknown outcomes", count, savedCount, unknownCount)
	}
	return err
}

func (w workload) checkValue(value []byte) error {
	if !bytes.Equal(value, bytes.Repeat([]byte("x"), w.ValueSize)) {
		return fmt.Errorf("get returned %d bytes, expected the %d preloaded bytes", len(value), w.ValueSize)
	}
	return nil
}

func (w workload) checkResults(results []pollen.Result) (err error) {
	for _, result := range results {
		if result.Record == nil {
			return errors.Join(fmt.Errorf("no record at %s", result.Address), result.Err)
		}
		err = errors.Join(err, w.checkValue(result.Record.Value))
	}
	return err
}
