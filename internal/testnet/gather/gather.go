// Package gather merges the histories and measurements of the machines of one run.
//
// Each machine sends its report.Digest to index 0, which answers with the roster of the machines
// that did so in time. Some machines of the roster each fetch one partition of all histories, check
// it and send the result to index 0. The machines exchange only these data.
package gather

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

// shutdownTimeout limits the time to finish the last responses.
const shutdownTimeout = 10 * time.Second

// Options configure Run. Hosts, ClockError and Timeout are the same on all machines.
type Options struct {
	// Hosts has the TCP address of each machine. Connections from other addresses are refused.
	Hosts []netip.AddrPort
	Index int
	// Directory holds the history, and receives the report on index 0.
	Directory string
	// ClockError is the largest difference between the clocks of two machines.
	ClockError time.Duration
	// Timeout is how long index 0 waits for the other machines, and they for it. A machine that
	// fails after it has reported delays the report by up to twice as long again.
	Timeout time.Duration
	// Progress, if not nil, receives a line for each step.
	Progress io.Writer
}

// machine is the state that every index has.
type machine struct {
	Options
	client *http.Client
	// partitions holds the encoded parts of the local history.
	partitions [][]byte
}

// Run returns the saved report on index 0, and nil elsewhere. It returns when index 0 has all
// results. Missing machines are a failed expectation and not an error.
func Run(ctx context.Context, options Options, s *scenario.Scenario, measured *report.Measurements) (*report.Report, error) {
	if options.Index < 0 || options.Index >= len(options.Hosts) || options.Timeout <= 0 {
		return nil, fmt.Errorf("gather: index is %d and timeout is %v, expected an index below %d and a positive timeout",
			options.Index, options.Timeout, len(options.Hosts))
	}
	m := &machine{Options: options, client: newClient(options.Hosts[options.Index].Addr())}
	defer m.client.CloseIdleConnections()
	if err := m.splitHistory(); err != nil {
		return nil, fmt.Errorf("gather: %w", err)
	}
	digest, routes := report.NewDigest(s, measured, m.Index), http.NewServeMux()
	routes.HandleFunc("GET /history/{index}", m.servePartition)
	var c *collector
	if m.Index == 0 {
		c = newCollector(m, routes)
	}
	stop, err := m.startServer(ctx, routes)
	if err != nil {
		return nil, fmt.Errorf("gather: %w", err)
	}
	defer stop()
	if c != nil {
		return c.collectReport(ctx, s, digest)
	}
	if err := m.contribute(ctx, digest); err != nil {
		return nil, fmt.Errorf("gather: %w", err)
	}
	return nil, nil //nolint:nilnil // Only index 0 has a report.
}

// contribute does the part of an index other than 0.
func (m *machine) contribute(ctx context.Context, digest *report.Digest) error {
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

func (m *machine) startServer(ctx context.Context, routes http.Handler) (stop func(), err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", m.Hosts[m.Index].String())
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: restrictToHosts(m.Hosts, routes), ReadHeaderTimeout: attemptTimeout}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			m.logProgress("server failed: %v", err)
		}
	}()
	return func() {
		ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(ctx) // Close ends what remains.
		_ = server.Close()
	}, nil
}

func (m *machine) logProgress(format string, arguments ...any) {
	if m.Progress != nil {
		fmt.Fprintf(m.Progress, "gather: "+format+"\n", arguments...)
	}
}
