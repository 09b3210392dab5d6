// Package gather merges the histories and measurements of the machines of one run.
package gather

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

// Options configure Run. Hosts, ClockError and Timeout are the same on all machines.
type Options struct {
	Hosts []netip.AddrPort
	Index int
	// Directory holds history.jsonl, and receives report.json on index 0.
	Directory string
	// ClockError is the largest difference between the clocks of two machines.
	ClockError time.Duration
	// Timeout is the time to wait for the other machines.
	Timeout  time.Duration
	Progress io.Writer
}

// Run returns the saved report on index 0, and nil elsewhere.
func Run(context.Context, Options, *scenario.Scenario, *report.Measurements) (*report.Report, error) {
	return nil, errors.ErrUnsupported
}
