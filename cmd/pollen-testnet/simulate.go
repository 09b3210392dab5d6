package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/simulate"
)

type simulateCommand struct {
	scenarioArguments
	Parallel    bool `help:"Use several cores, for large networks. The results differ from those of a sequential run."`
	SeedFingers bool `help:"Give the initial peers their fingers at genesis, for large networks."`
}

func (c *simulateCommand) Run(ctx context.Context) error {
	loaded, err := c.loadScenario()
	if err != nil {
		return err
	}
	backend := simulate.New(simulate.Options{LogOutput: os.Stderr, LogLevel: c.LogLevel, IsParallel: c.Parallel, SeedFingers: c.SeedFingers})
	err = runScenario(ctx, loaded, backend, driver.Options{Directory: c.Directory})
	findings := backend.Findings()
	if findings.BrokenAssumption != "" {
		fmt.Println("The run left the protocol's assumptions", findings.BrokenAssumption)
	}
	if findings.IsFailure() {
		return errors.Join(err, errors.New("invariant violated "+findings.Violation))
	}
	if findings.Violation != "" {
		fmt.Println("An invariant then failed", findings.Violation)
	}
	return err
}
