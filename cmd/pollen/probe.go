package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/export"
	"pollen.example/pollen/internal/operator/probe"
)

const (
	// routeWorkerCount is the number of routes that a probe resolves at a time.
	routeWorkerCount = 32
	maxProbeRate     = 1000
)

type probeCommand struct {
	networkFlag
	metricsFlag
	timeoutFlag
	jsonFlag

	ProbeKey string        `help:"Key of the probe's records, which is created if necessary (default: ${probe_key_file})." default:"${probe_key_file}" placeholder:"FILE" type:"path"`
	Interval time.Duration `help:"With --metrics-listen, the shortest time between two rounds over all ranges." default:"15s"`
	Rate     float64       `help:"Ranges per second." default:"10"`
}

// Validate is a kong hook.
func (c *probeCommand) Validate() error {
	isRateValid := c.Rate >= 1.0/maxProbeRate && c.Rate <= maxProbeRate
	if c.Interval < time.Second || !isRateValid {
		return fmt.Errorf("--interval is %s and --rate is %g, expected at least 1s, and %g to %d", c.Interval, c.Rate, 1.0/maxProbeRate, maxProbeRate)
	}
	return c.timeoutFlag.Validate()
}

func (c *probeCommand) Run(ctx context.Context) (err error) {
	network, err := c.loadNetwork()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.ProbeKey), fileio.DirectoryMode); err != nil {
		return err
	}
	key, err := keyfile.LoadOrCreate(c.ProbeKey)
	if err != nil {
		return err
	}
	var clients [2]*daemon.Daemon
	for index := range clients {
		clients[index], err = daemon.Start(buildOperatorOptions(network))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, clients[index].Close()) }()
	}
	options := probe.Options{
		Writer: (*pollen.Client)(clients[0]), Reader: (*pollen.Client)(clients[1]), Key: (*pollen.Key)(key),
		Spacing: time.Duration(float64(time.Second) / c.Rate), Timeout: c.Timeout,
		ListRanges: func(ctx context.Context) ([]keyspace.Prefix, error) { return listRanges(ctx, clients[0]) },
	}
	if c.MetricsListen != "" {
		return c.serveMetrics(ctx, options)
	}
	results, err := probe.New(options).RunRound(ctx)
	if err != nil {
		return err
	}
	return c.printResults(results)
}

// listRanges also returns the prefixes for which it finds no group, so that their failures show.
func listRanges(ctx context.Context, d *daemon.Daemon) ([]keyspace.Prefix, error) {
	return daemon.Await(ctx, d, func(n *node.Node, finish func([]keyspace.Prefix, error)) env.Cancel {
		var prefixes, gaps []keyspace.Prefix
		visit := func(prefix keyspace.Prefix, route *ring.Proof, onVisited func([]keyspace.Prefix)) env.Cancel {
			if route == nil {
				gaps = append(gaps, prefix)
			} else {
				prefixes = append(prefixes, prefix)
			}
			return d.GetEnv().After(0, func() { onVisited(nil) })
		}
		onDone := func() { finish(append(prefixes, keyspace.Union(gaps)...), nil) }
		return export.NewClient(d.GetEnv(), d.Network(), n).Walk([]keyspace.Prefix{{}}, routeWorkerCount, visit, onDone)
	})
}

func (c *probeCommand) serveMetrics(ctx context.Context, options probe.Options) error {
	metrics, logger := probe.NewMetrics(), newWarningLogger()
	options.OnResult = func(result probe.Result) {
		metrics.AddResult(result)
		if result.HasFailed() {
			logger.Warn("probe failed", "prefix", result.Prefix, "write_error", result.Write.Error, "lookup_error", result.Lookup.Error)
		}
	}
	routes := httpapi.AddMetrics(metrics.Collect, []httpapi.Route{httpapi.NewHealthRoute("live", func(context.Context) error { return nil })})
	server, err := httpapi.StartMonitoring(c.MetricsListen, routes, logger)
	if err != nil {
		return err
	}
	defer server.Close()
	printProgress("serving %s/metrics", server.URL)
	prober := probe.New(options)
	for {
		nextRound := time.After(c.Interval)
		results, err := prober.RunRound(ctx)
		if err == nil {
			metrics.AddRound(len(results))
		} else if ctx.Err() == nil {
			return err
		}
		select {
		case <-nextRound:
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *probeCommand) printResults(results []probe.Result) error {
	var rows []string
	for _, r := range results {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%.3f\t%s\t%.3f", r.Prefix, r.Write.Outcome, r.Write.Seconds, r.Lookup.Outcome, r.Lookup.Seconds))
	}
	text := formatReport(fmt.Sprintf("Ranges\t%d\n", len(results)), "PREFIX\tWRITE\tSECONDS\tLOOKUP\tSECONDS", rows)
	err := c.printResult(map[string]any{"ranges": results}, text)
	index := slices.IndexFunc(results, probe.Result.HasFailed)
	if err != nil || index < 0 {
		return err
	}
	failed := results[index]
	err = fmt.Errorf("range %s: %s", failed.Prefix, cmp.Or(failed.Lookup.Error, failed.Write.Error))
	return &commandError{err, exitUnavailable, `check the range with "pollen ring status"`}
}
