package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"pollen.example/pollen/internal/testnet/localnet"
	"pollen.example/pollen/internal/testnet/registrationload"
)

type registrationCommand struct {
	Peers         int    `default:"600000" help:"Online peers. They all run in this process."`
	Shards        int    `default:"6" help:"Threads that run the peers."`
	Supervisors   int    `default:"1" help:"Supervisor processes. If there are several, one stays down in the storm."`
	EmulateOthers bool   `help:"Run only one supervisor as a process, with the load that it has beside the others."`
	Speedup       int    `default:"1" help:"Divides all intervals, which gives the request rates of that many times the peers."`
	Seed          uint64 `default:"1" help:"Random seed."`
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
		Executable: executable, Directory: directory, PeerCount: c.Peers, ShardCount: c.Shards, SupervisorCount: c.Supervisors,
		EmulatesOthers: c.EmulateOthers, Speedup: c.Speedup, Seed: c.Seed, OnProgress: printRegistrationProgress,
	})
	if len(report.Phases) > 0 {
		err = errors.Join(err, printJSON(report))
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func printRegistrationProgress(phase registrationload.Phase) {
	busiest := slices.MaxFunc(phase.Supervisors, func(a, b registrationload.Load) int { return cmp.Compare(a.MeanCores, b.MeanCores) })
	fmt.Fprintf(os.Stderr, "%s at %.0f s: %.1f%% registered, %d groups with a list, generator lag up to %d ms; busiest supervisor: %.2f cores, %d MB, up to %.1f MB/s up\n",
		phase.Name, phase.Seconds, 100*phase.RegisteredShare, phase.ListedCount, phase.MaxGeneratorLagMS, busiest.MeanCores, busiest.MaxResidentBytes/1e6, busiest.PeakUploadRate/1e6)
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
