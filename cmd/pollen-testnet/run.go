package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/process"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/shard"
)

// scenarioArguments are common to run and simulate.
type scenarioArguments struct {
	Scenario  string     `arg:"" help:"Scenario file."`
	Peers     int        `placeholder:"N" help:"Number of peers, instead of the scenario's."`
	Seed      *uint64    `placeholder:"S" help:"Random seed, instead of the scenario's."`
	Directory string     `name:"dir" required:"" placeholder:"D" help:"Directory for history.jsonl and report.json."`
	LogLevel  slog.Level `default:"warn" help:"Lowest level in the log of the peers: debug, info, warn or error."`
}

func (a *scenarioArguments) loadScenario() (*scenario.Scenario, error) {
	loaded, err := scenario.Load(a.Scenario)
	if err != nil {
		return nil, err
	}
	return loaded, loaded.Override(a.Peers, a.Seed)
}

// maxStartDelay rejects a start time in the wrong zone or unit.
const maxStartDelay = 30 * time.Minute

type runCommand struct {
	scenarioArguments
	SeedStores     bool          `help:"Put the initial records directly into the stores, instead of writing them through the network."`
	Hosts          string        `and:"machines" group:"Several machines" placeholder:"FILE" help:"List of machines, one HOST:PORT on each line. The first runs the supervisor."`
	Index          *int          `and:"machines" group:"Several machines" placeholder:"I" help:"Index of this machine in the list, from 0."`
	Start          time.Time     `and:"machines" group:"Several machines" placeholder:"TIME" help:"Start time of all machines, such as 2030-01-02T15:04:05Z."`
	ClockError     time.Duration `default:"100ms" group:"Several machines" help:"Largest difference between the clocks of two machines."`
	MachineTimeout time.Duration `default:"2m" group:"Several machines" help:"How long the machines wait for one that is late."`
}

func (c *runCommand) loadShard(ctx context.Context) (shard.Shard, error) {
	if c.Index == nil {
		return shard.Shard{}, nil
	}
	hosts, err := shard.LoadHosts(ctx, c.Hosts)
	switch {
	case err != nil:
	case *c.Index < 0 || *c.Index >= len(hosts):
		err = fmt.Errorf("--index is %d, expected 0 to %d", *c.Index, len(hosts)-1)
	case time.Until(c.Start).Abs() > maxStartDelay:
		err = fmt.Errorf("--start is %v, expected a time within %v of now", c.Start, maxStartDelay)
	case c.ClockError < 0:
		err = fmt.Errorf("--clock-error is %v, expected at least 0", c.ClockError)
	}
	return shard.Shard{Hosts: hosts, Index: *c.Index, Start: c.Start}, err
}

func (c *runCommand) Run(ctx context.Context) error {
	loaded, err := c.loadScenario()
	if err != nil {
		return err
	}
	machine, err := c.loadShard(ctx)
	if err != nil {
		return err
	}
	options := driver.Options{Directory: c.Directory, Shard: machine, ClockError: c.ClockError, MachineTimeout: c.MachineTimeout, SeedsStores: c.SeedStores}
	return runProcesses(ctx, loaded, options, c.LogLevel)
}

func runProcesses(ctx context.Context, s *scenario.Scenario, options driver.Options, logLevel slog.Level) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	backend := process.New(process.Options{Command: []string{executable, "child"}, Directory: options.Directory, LogLevel: logLevel})
	return runScenario(ctx, s, backend, options)
}

// runScenario prints progress and a summary, and fails unless every expectation holds.
func runScenario(ctx context.Context, s *scenario.Scenario, backend driver.Backend, options driver.Options) error {
	options.Progress = os.Stderr
	report, err := driver.Run(ctx, s, backend, options)
	if err != nil || report == nil {
		return err
	}
	report.WriteSummary(os.Stdout)
	if !report.Passed {
		return errors.New("an expectation does not hold")
	}
	return nil
}
