// Package resultmerge synchronizes the phases of the machines of one run, and merges their results.
//
// Each machine sends its report.Digest to index 0, which answers with the roster of the machines
// that did so in time. Some machines of the roster each fetch one partition of all histories, check
// it and send the result to index 0. No message is a command.
package resultmerge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

// shutdownTimeout limits the time to finish the last responses.
const shutdownTimeout = 10 * time.Second

// Options configure Start. Hosts, ClockError, Timeout and MaxMissing are the same on all machines.
type Options struct {
	// Hosts has the TCP address of each machine. Connections from other addresses are refused.
	Hosts []netip.AddrPort
	Index int
	// Directory holds the history, and receives the report on index 0.
	Directory string
	// ClockError is the largest difference between the clocks of two machines.
	ClockError time.Duration
	// Timeout is how long index 0 waits for a late machine, at a barrier and for its results. A
	// machine that fails after it has reported delays the report by up to twice as long again.
	Timeout time.Duration
	// MaxMissing is the number of machines that the run expects to lose.
	MaxMissing int
	// IsRestarted means that the local history lacks the entries from before a restart.
	IsRestarted bool
	// Progress, if not nil, receives a line for each step.
	Progress io.Writer
}

// Machine is one index's end of the exchange.
type Machine struct {
	Options
	client *http.Client
	server *http.Server
	// collector is nil except on index 0.
	collector *collector
	// partitions holds the encoded parts of the local history, once it is complete.
	partitions atomic.Pointer[[][]byte]
}

// Start serves the other machines until Close.
func Start(ctx context.Context, options Options) (*Machine, error) {
	if options.Index < 0 || options.Index >= len(options.Hosts) || options.Timeout <= 0 {
		return nil, fmt.Errorf("merge results: index is %d and timeout is %v, expected an index below %d and a positive timeout",
			options.Index, options.Timeout, len(options.Hosts))
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.Hosts[options.Index].String())
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	m, routes := &Machine{Options: options, client: newClient(options.Hosts[options.Index].Addr())}, http.NewServeMux()
	routes.HandleFunc("GET /history/{partition}", m.servePartition)
	routes.HandleFunc("GET /liveness", func(http.ResponseWriter, *http.Request) {})
	if m.Index == 0 {
		m.collector = newCollector(ctx, m, routes)
	}
	m.server = &http.Server{Handler: restrictToHosts(m.Hosts, routes), ReadHeaderTimeout: attemptTimeout}
	go func() {
		if err := m.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			m.logProgress("server failed: %v", err)
		}
	}()
	return m, nil
}

// Close finishes the last responses, unless ctx has ended, and stops the server.
func (m *Machine) Close(ctx context.Context) {
	m.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	_ = m.server.Shutdown(ctx) // Close ends what remains.
	_ = m.server.Close()
}

// MergeResults returns the saved report on index 0, and nil elsewhere. It returns when index 0 has
// all results. Missing machines are subject to an expectation, and are not an error.
func (m *Machine) MergeResults(ctx context.Context, s *scenario.Scenario, measured *report.Measurements) (*report.Report, error) {
	partitions, err := m.splitHistory()
	if err != nil {
		return nil, fmt.Errorf("merge results: %w", err)
	}
	m.partitions.Store(&partitions)
	digest := report.NewDigest(s, measured, m.Index)
	if m.collector != nil {
		return m.collector.collectReport(ctx, s, digest)
	}
	if err := m.contribute(ctx, digest); err != nil {
		return nil, fmt.Errorf("merge results: %w", err)
	}
	return nil, nil //nolint:nilnil // Only index 0 has a report.
}

// contribute does the part of an index other than 0.
func (m *Machine) contribute(ctx context.Context, digest *report.Digest) error {
	path := fmt.Sprintf("/digest/%d", m.Index)
	if err := m.call(ctx, m.Timeout, 0, path, digest, nil); err != nil {
		return fmt.Errorf("send measurements: %w", err)
	}
	m.logProgress("sent the measurements")
	var members roster
	if err := m.call(ctx, m.Timeout+attemptTimeout, 0, "/roster", nil, &members); err != nil {
		return fmt.Errorf("get roster: %w", err)
	}
	err := m.checkPartitions(ctx, members, func(partition int, result *verdict) error {
		return m.call(ctx, m.Timeout, 0, fmt.Sprintf("/verdict/%d", partition), result, nil)
	})
	if err != nil {
		return fmt.Errorf("send check result: %w", err)
	}
	return m.waitForEnd(ctx)
}

func (m *Machine) logProgress(format string, arguments ...any) {
	if m.Progress != nil {
		fmt.Fprintf(m.Progress, "merge results: "+format+"\n", arguments...)
	}
}
