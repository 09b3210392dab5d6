// Package check verifies a history against the promises. It reads only the history and shares no
// code with the read path.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"pollen.example/pollen/internal/testnet/history"
)

// maxExamples limits the examples of each kind of violation in a Result.
const maxExamples = 3

// Result counts the operations and the violations of a history.
type Result struct {
	Operations int `json:"operations"`
	Keys       int `json:"keys"`
	// Forged counts lookups that returned a record that no put had started to send.
	Forged int `json:"forged"`
	// RolledBack counts lookups that returned less than a write that was saved before they began.
	RolledBack int `json:"rolled_back"`
	// FalseNotFound counts not-found answers after a saved write.
	FalseNotFound int `json:"false_not_found"`
	// ConflictingAcks counts additional records that were saved under one key and sequence number.
	ConflictingAcks int `json:"conflicting_acks"`
	// LostWrites counts audited keys whose newest saved write no audit lookup returned.
	LostWrites int `json:"lost_writes"`
	// Unanswered counts lookups without a result within the timeout.
	Unanswered int `json:"unanswered"`
	// NonMonotonic counts lookups that returned less than their own client had already returned.
	NonMonotonic int      `json:"non_monotonic"`
	Examples     []string `json:"examples,omitempty"`
}

// Passed reports whether the history has no violation.
func (r *Result) Passed() bool {
	return r.Forged+r.RolledBack+r.FalseNotFound+r.ConflictingAcks+r.LostWrites+r.Unanswered+r.NonMonotonic == 0
}

// WriteSummary prints the counts, the examples and the verdict.
func (r *Result) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "History: %d operations on %d keys\n", r.Operations, r.Keys)
	fmt.Fprintf(output, "  forged %d, rolled back %d, false not-found %d, conflicting acks %d, lost %d, unanswered %d, non-monotonic %d\n",
		r.Forged, r.RolledBack, r.FalseNotFound, r.ConflictingAcks, r.LostWrites, r.Unanswered, r.NonMonotonic)
	for _, example := range r.Examples {
		fmt.Fprintf(output, "  %s\n", example)
	}
	verdict := "FAIL"
	if r.Passed() {
		verdict = "PASS"
	}
	fmt.Fprintf(output, "  checker: %s\n", verdict)
}

// File checks the history at path.
func File(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	defer file.Close()
	result, err := Stream(file)
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", path, err)
	}
	return result, nil
}

// Stream checks a history whose lines may be in any order. An empty history is an error.
func Stream(input io.Reader) (*Result, error) {
	result := new(Result)
	byKey := map[string][]operation{}
	err := history.Read(input, func(line int, entry *history.Entry) {
		result.Operations++
		byKey[entry.Key] = append(byKey[entry.Key], newOperation(line, entry))
	})
	if err != nil {
		return nil, err
	}
	if result.Operations == 0 {
		return nil, errors.New("no operations")
	}
	result.Keys = len(byKey)
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		operations := byKey[key]
		slices.SortStableFunc(operations, func(a, b operation) int { return cmp.Compare(a.end, b.end) })
		checkKey(result, key, operations)
	}
	return result, nil
}
