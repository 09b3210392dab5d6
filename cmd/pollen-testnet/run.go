package main

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"pollen.example/pollen/internal/testnet/process"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/world"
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

type runCommand struct{ scenarioArguments }

func (c *runCommand) Run(ctx context.Context) error {
	loaded, err := c.loadScenario()
	if err != nil {
		return err
	}
	return runProcesses(ctx, loaded, c.Directory, c.LogLevel)
}

func runProcesses(ctx context.Context, s *scenario.Scenario, directory string, logLevel slog.Level) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	backend := process.New(process.Options{Command: []string{executable, "child"}, Directory: directory, LogLevel: logLevel})
	return runScenario(ctx, s, backend, directory)
}

// runScenario prints progress and a summary, and fails unless every expectation holds.
func runScenario(ctx context.Context, s *scenario.Scenario, backend world.Backend, directory string) error {
	report, err := world.Run(ctx, s, backend, world.Options{Directory: directory, Progress: os.Stderr})
	if err != nil {
		return err
	}
	report.WriteSummary(os.Stdout)
	if !report.Passed {
		return errors.New("an expectation does not hold")
	}
	return nil
}
