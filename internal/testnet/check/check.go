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
	"strings"
	"time"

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
	// RolledBack counts lookups that returned less than a write that was saved before they began,
	// or an expired value.
	RolledBack int `json:"rolled_back"`
	// FalseNotFound counts not-found answers after a saved write, and false reports of a deletion or an expiry.
	FalseNotFound int `json:"false_not_found"`
	// ConflictingAcks counts additional records that were saved under one key and sequence number,
	// except by overlapping puts of different clients.
	ConflictingAcks int `json:"conflicting_acks"`
	// LostWrites counts audited keys whose newest saved write no audit lookup returned, and writes that
	// were saved below an earlier write of any client, whatever its outcome.
	LostWrites int `json:"lost_writes"`
	// Unanswered counts lookups without a result within the timeout.
	Unanswered int `json:"unanswered"`
	// NonMonotonic counts lookups that returned less than their own client had already returned.
	NonMonotonic int `json:"non_monotonic"`
	// WithinClockError counts the further violations if all clocks are taken to be exact.
	WithinClockError int `json:"within_clock_error,omitempty"`
	// Unverified counts the answers for keys whose puts may be in a missing history. They are checked
	// only against the known puts. UnmatchedAnswers counts those whose record no known put had sent.
	Unverified       int `json:"unverified,omitempty"`
	UnmatchedAnswers int `json:"unmatched_answers,omitempty"`
	// UncheckedPartitions counts the parts of the key space whose checker failed. No count includes them.
	UncheckedPartitions int      `json:"unchecked_partitions,omitempty"`
	Examples            []string `json:"examples,omitempty"`
}

// Passed reports whether the history has no violation.
func (r *Result) Passed() bool { return r.countViolations() == 0 }

func (r *Result) countViolations() int {
	return r.Forged + r.RolledBack + r.FalseNotFound + r.ConflictingAcks + r.LostWrites + r.Unanswered + r.NonMonotonic
}

// Merge adds the result for other keys.
func (r *Result) Merge(other *Result) {
	r.Operations += other.Operations
	r.Keys += other.Keys
	r.Forged += other.Forged
	r.RolledBack += other.RolledBack
	r.FalseNotFound += other.FalseNotFound
	r.ConflictingAcks += other.ConflictingAcks
	r.LostWrites += other.LostWrites
	r.Unanswered += other.Unanswered
	r.NonMonotonic += other.NonMonotonic
	r.WithinClockError += other.WithinClockError
	r.Unverified += other.Unverified
	r.UnmatchedAnswers += other.UnmatchedAnswers
	for _, example := range other.Examples {
		kind, _, _ := strings.Cut(example, ":")
		r.addExample(kind, example)
	}
}

// addExample keeps at most maxExamples examples that start with kind.
func (r *Result) addExample(kind, example string) {
	count := 0
	for _, known := range r.Examples {
		if strings.HasPrefix(known, kind) {
			count++
		}
	}
	if count < maxExamples {
		r.Examples = append(r.Examples, example)
	}
}

// WriteSummary prints the counts, the examples and the verdict.
func (r *Result) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "History: %d operations on %d keys\n", r.Operations, r.Keys)
	fmt.Fprintf(output, "  forged %d, rolled back %d, false not-found %d, conflicting acks %d, lost %d, unanswered %d, non-monotonic %d\n",
		r.Forged, r.RolledBack, r.FalseNotFound, r.ConflictingAcks, r.LostWrites, r.Unanswered, r.NonMonotonic)
	if r.WithinClockError+r.Unverified > 0 {
		fmt.Fprintf(output, "  not counted: %d within the clock error, %d answers for keys with missing puts, %d of them unmatched\n",
			r.WithinClockError, r.Unverified, r.UnmatchedAnswers)
	}
	for _, example := range r.Examples {
		fmt.Fprintf(output, "  %s\n", example)
	}
	outcome := "FAIL"
	if r.Passed() {
		outcome = "PASS"
	}
	fmt.Fprintf(output, "  checker: %s\n", outcome)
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
	var c Checker
	if err := history.Read(input, func(line int, entry *history.Entry) { c.Add(Origin{Line: line}, entry) }); err != nil {
		return nil, err
	}
	if len(c.byKey) == 0 {
		return nil, errors.New("no operations")
	}
	return c.Check(Options{}), nil
}

// Origin locates an entry. The entries of one machine share a clock.
type Origin struct{ Machine, Line int }

func (o Origin) String() string {
	if o.Machine == 0 {
		return fmt.Sprintf("line %d", o.Line)
	}
	return fmt.Sprintf("line %d of machine %d", o.Line, o.Machine)
}

// Options describe histories from several machines.
type Options struct {
	// ClockError is the largest difference between the clocks of two machines.
	ClockError time.Duration
	// MissingWriters lists the machines whose entries from after the preload may be missing.
	MissingWriters []int
	// IsIncomplete means that puts of any key may be missing.
	IsIncomplete bool
}

// Checker collects entries in any order. It needs all entries of a key or none.
type Checker struct{ byKey map[string][]operation }

// Add collects one entry.
func (c *Checker) Add(origin Origin, entry *history.Entry) {
	if c.byKey == nil {
		c.byKey = map[string][]operation{}
	}
	c.byKey[entry.Key] = append(c.byKey[entry.Key], newOperation(origin, entry))
}

// Check verifies the collected entries.
func (c *Checker) Check(options Options) *Result {
	result, exact := &Result{Keys: len(c.byKey)}, new(Result)
	for _, key := range slices.Sorted(maps.Keys(c.byKey)) {
		operations := c.byKey[key]
		result.Operations += len(operations)
		slices.SortStableFunc(operations, func(a, b operation) int { return cmp.Compare(a.end, b.end) })
		keyOptions := options
		keyOptions.IsIncomplete = options.IsIncomplete || slices.Contains(options.MissingWriters, int(operations[0].writer))
		checkKey(result, keyOptions, key, operations)
		if options.ClockError > 0 {
			checkKey(exact, Options{IsIncomplete: keyOptions.IsIncomplete}, key, operations)
		}
	}
	result.WithinClockError = max(0, exact.countViolations()-result.countViolations())
	return result
}
