package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"pollen.example/pollen/internal/testnet/localnet"
	"pollen.example/pollen/internal/testnet/registrationload"
)

type registrationCommand struct {
	Peers   int    `default:"600000" help:"Online peers. They all run in this process."`
	Shards  int    `default:"6" help:"Threads that run the peers."`
	Speedup int    `default:"1" help:"Divides all intervals, which gives the request rates of that many times the peers."`
	Seed    uint64 `default:"1" help:"Random seed."`
}

func (c *registrationCommand) Run(ctx context.Context) error {
	executable, err := localnet.FindExecutable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "pollen-registration-")
	if err != nil {
		return err
	}
	report, err := registrationload.Run(ctx, registrationload.Options{
		Executable: executable, Directory: directory, PeerCount: c.Peers, ShardCount: c.Shards, Speedup: c.Speedup, Seed: c.Seed,
		OnProgress: func(phase registrationload.Phase) {
			fmt.Fprintf(os.Stderr, "%s at %.0f s: %d peers, %d groups with a list, %d headers, %d failed challenges, %.2f cores, generator lag up to %d ms\n",
				phase.Name, phase.Seconds, phase.Admission.PeerCount, phase.ListedCount, phase.EndorsementCount, phase.Admission.FailedChallengeCount, phase.MeanCores, phase.MaxGeneratorLagMS)
		},
	})
	if len(report.Phases) > 0 {
		err = errors.Join(err, printJSON(report))
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
