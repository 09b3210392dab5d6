// Package history reads and writes operation histories: one JSON object for each operation.
package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// FileName is the name of the history in an output directory.
const FileName = "history.jsonl"

// maxLineBytes limits one line of a history.
const maxLineBytes = 1 << 20

// The values of Entry.Op.
const (
	OpGet = "get"
	OpPut = "put"
)

// The values of Entry.Outcome.
const (
	OK          = "ok"
	NotFound    = "not_found"
	Unavailable = "unavailable"
	Aborted     = "aborted"
	Saved       = "saved"
	Refused     = "refused"
	Unknown     = "unknown"
)

// The values of Entry.Phase. The empty string means PhaseMeasure.
const (
	PhasePreload = "preload"
	PhaseWarmup  = "warmup"
	PhaseMeasure = "measure"
	PhaseAudit   = "audit"
)

var (
	outcomes = map[string][]string{OpGet: {OK, NotFound, Unavailable, Aborted}, OpPut: {Saved, Refused, Unknown}}
	phases   = []string{PhasePreload, PhaseWarmup, PhaseMeasure, PhaseAudit}
)

// Entry is one operation.
type Entry struct {
	// Client names one run of one process.
	Client string `json:"client"`
	Op     string `json:"op"`
	// Key is OWNER/NAME.
	Key string `json:"key"`
	// Start is the scheduled time. It and End are in nanoseconds on the runner's clock.
	Start   int64  `json:"start_ns"`
	End     int64  `json:"end_ns"`
	Outcome string `json:"outcome"`
	// Sequence and Hash identify the signed record that was sent or returned, if any.
	Sequence uint64 `json:"sequence,omitempty"`
	Hash     string `json:"hash,omitempty"`
	Phase    string `json:"phase,omitempty"`
	Cold     bool   `json:"cold,omitempty"`
	// Unanswered marks a lookup whose client gave no result within the timeout.
	Unanswered bool `json:"unanswered,omitempty"`
	// Late marks a result that arrived after the timeout, or after its client was suspended or stopped.
	Late bool `json:"late,omitempty"`
	// Watch marks a delivery of a watch. Each watch is a client of its own.
	Watch bool `json:"watch,omitempty"`
	// Deleted marks the put of a tombstone, or a not-found answer that reported a deletion.
	Deleted bool `json:"deleted,omitempty"`
	// Expired marks a not-found answer that reported an expiry.
	Expired bool `json:"expired,omitempty"`
	// Expiry is set for the put of a value that expires.
	Expiry *Expiry `json:"expiry,omitempty"`
	// Writer is, on several machines, the only machine that writes Key after the preload.
	Writer int `json:"writer,omitempty"`
	// Position is the start of the key's position on the ring, in hexadecimal.
	Position string `json:"position,omitempty"`
	// NAT and UplinkKbit describe the link of the client of a lookup.
	NAT        string `json:"nat,omitempty"`
	UplinkKbit int    `json:"uplink_kbit,omitempty"`
	// Login marks a lookup of a login.
	Login bool `json:"login,omitempty"`
	// Trace has the events of a lookup that was traced and slow.
	Trace []string `json:"trace,omitempty"`
}

// Expiry holds the times at which the fastest and the slowest honest clock reach an expiry time.
type Expiry struct {
	Earliest int64 `json:"earliest_ns"`
	Latest   int64 `json:"latest_ns"`
}

// Writer appends entries to a history.
type Writer struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
}

// NewWriter returns a buffered Writer.
func NewWriter(output io.Writer) *Writer {
	buffer := bufio.NewWriterSize(output, 1<<16)
	return &Writer{buffer, json.NewEncoder(buffer)}
}

// Write appends one entry.
func (w *Writer) Write(entry Entry) error { return w.encoder.Encode(entry) }

// Flush writes the buffered entries.
func (w *Writer) Flush() error { return w.buffer.Flush() }

// Read calls visit for each entry, with its line number. It skips blank lines, ignores unknown
// fields and stops at the first malformed line. Owners and hashes are converted to lowercase.
func Read(input io.Reader, visit func(line int, entry *Entry)) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	line := 1
	for ; scanner.Scan(); line++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		entry, err := parseEntry(text)
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		visit(line, entry)
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return nil
}

func parseEntry(text []byte) (*Entry, error) {
	entry := &Entry{Start: -1, End: -1}
	if err := json.Unmarshal(text, entry); err != nil {
		return nil, fmt.Errorf("invalid JSON object: %w", err)
	}
	if owner, name, hasName := strings.Cut(entry.Key, "/"); hasName {
		entry.Key = strings.ToLower(owner) + "/" + name
	}
	entry.Hash = strings.ToLower(entry.Hash)
	return entry, entry.validate()
}

func (e *Entry) validate() error {
	switch {
	case e.Client == "" || e.Key == "":
		return errors.New("client and key are required")
	case outcomes[e.Op] == nil:
		return fmt.Errorf("op is %.40q, expected %q or %q", e.Op, OpGet, OpPut)
	case !slices.Contains(outcomes[e.Op], e.Outcome):
		return fmt.Errorf("outcome of a %s is %.40q, expected one of %v", e.Op, e.Outcome, outcomes[e.Op])
	case e.Phase != "" && !slices.Contains(phases, e.Phase):
		return fmt.Errorf("phase is %.40q, expected one of %v", e.Phase, phases)
	case e.Start < 0 || e.End < 0:
		return errors.New("start_ns and end_ns are required and must not be negative")
	case e.End < e.Start:
		return fmt.Errorf("end_ns %d is before start_ns %d", e.End, e.Start)
	case (e.Outcome == OK || e.Outcome == Saved) && e.Hash == "":
		return fmt.Errorf("outcome %q requires sequence and hash", e.Outcome)
	}
	return nil
}
