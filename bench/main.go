// Command bench compares Pollen with other DHTs on one in-memory network model and workload.
// README.md describes the method.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"pollen.example/pollen/bench/internal/report"
	"pollen.example/pollen/bench/internal/system"
	"pollen.example/pollen/bench/internal/workload"
	"pollen.example/pollen/internal/testnet/scenario"
)

type arguments struct {
	Systems  []string      `default:"${systems}" enum:"${systems}" help:"Systems to run, in one process each, at the same time."`
	Scenario string        `default:"../scenarios/open_network.toml" help:"Scenario that supplies rtt_ms and the median of loss_percent."`
	Seed     uint64        `default:"1" help:"Seed of the topology and the workload."`
	Nodes    int           `default:"256" help:"Nodes in each system."`
	Keys     int           `default:"150" help:"Records, each updated once per condition."`
	Lookups  int           `default:"400" help:"Lookups per condition."`
	Rate     float64       `default:"10" help:"Operations started per second, in the whole network."`
	Timeout  time.Duration `default:"10s" help:"Timeout of one operation."`
	Idle     time.Duration `default:"20s" help:"Duration of the idle measurement."`
	Cores    int           `default:"6" help:"GOMAXPROCS of each process."`
	Report   string        `default:"../reports/bench/comparison.json" help:"Path of the JSON report."`
	Plot     string        `default:"../docs/comparison.svg" help:"Path of the latency plot."`
	Worker   string        `hidden:"" help:"Run this system in this process and write its result to standard output."`
}

func main() {
	var names []string
	for _, s := range system.All {
		names = append(names, s.Name)
	}
	var a arguments
	parser := kong.Parse(&a, kong.Name("bench"), kong.Description("Compare Pollen with other DHTs on an in-memory network."),
		kong.Vars{"systems": strings.Join(names, ",")})
	parser.FatalIfErrorf(a.run())
}

func (a *arguments) run() error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	options := workload.Options{
		Seed: a.Seed, NodeCount: a.Nodes, KeyCount: a.Keys, LookupCount: a.Lookups, Rate: a.Rate, Timeout: a.Timeout, IdleDuration: a.Idle,
	}
	if err := options.Validate(); err != nil {
		return err
	}
	if a.Cores < 1 {
		return fmt.Errorf("core count is %d, expected at least 1", a.Cores)
	}
	loaded, err := scenario.Load(a.Scenario)
	if err != nil {
		return err
	}
	if a.Worker != "" {
		return runWorker(ctx, a.Worker, loaded, options)
	}
	return a.compareSystems(ctx, report.New(loaded.Name, options, a.Cores))
}

func (a *arguments) compareSystems(ctx context.Context, comparison *report.Report) error {
	comparison.Systems = make([]report.System, len(a.Systems))
	workers, ctx := errgroup.WithContext(ctx)
	for index, name := range a.Systems {
		workers.Go(func() error {
			result, err := spawnWorker(ctx, name, a.Cores)
			comparison.Systems[index] = report.System{Name: name, Result: result}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	fmt.Print(comparison.FormatTables())
	if err := writeFile(a.Report, comparison.EncodeJSON); err != nil {
		return err
	}
	return writeFile(a.Plot, comparison.EncodePlot)
}

func writeFile(path string, encode func() ([]byte, error)) error {
	content, err := encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
