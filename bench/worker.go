package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"time"

	"pollen.example/pollen/bench/internal/memnet"
	"pollen.example/pollen/bench/internal/system"
	"pollen.example/pollen/bench/internal/workload"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
)

// spawnWorker runs one system in a child process, which has its own CPU time and heap.
func spawnWorker(ctx context.Context, name string, coreCount int) (result workload.Result, err error) {
	executable, err := os.Executable()
	if err != nil {
		return result, fmt.Errorf("find executable: %w", err)
	}
	command := exec.CommandContext(ctx, executable, slices.Concat(os.Args[1:], []string{"--worker", name})...)
	command.Env, command.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coreCount)), os.Stderr
	output, err := command.Output()
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(output)).Decode(&result)
	}
	if err != nil {
		return result, fmt.Errorf("system %s: %w", name, err)
	}
	return result, nil
}

func runWorker(ctx context.Context, name string, loaded *scenario.Scenario, options workload.Options) error {
	index := slices.IndexFunc(system.All, func(s system.System) bool { return s.Name == name })
	if index < 0 {
		return fmt.Errorf("unknown system %q", name)
	}
	topology := link.NewTopology(options.Seed, nil, func(probability float64) time.Duration {
		return time.Duration(loaded.Network.RTTMilliseconds.Quantile(probability) * float64(time.Millisecond))
	})
	network := memnet.New(topology, loaded.Network.LossPercent.Quantile(0.5)/100)
	result, err := workload.Run(ctx, system.All[index].Start, network, options, slog.With("system", name))
	if err != nil {
		return err
	}
	return gob.NewEncoder(os.Stdout).Encode(result)
}
