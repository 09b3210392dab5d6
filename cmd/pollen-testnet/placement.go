package main

import (
	"encoding/json"
	"fmt"
	"os"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/testnet/placement"
)

type placementCommand struct {
	Peers  int    `default:"300000" help:"Online peers."`
	Groups int    `default:"4096" help:"Groups."`
	Days   int    `default:"12" help:"Simulated days of each ring."`
	Runs   int    `default:"4" help:"Independent runs of sortition. Each uses one core."`
	Rings  int    `default:"8" help:"Rings that sample the registry of one run, in the two main cases."`
	Seed   uint64 `default:"1" help:"Random seed."`
	Plot   string `placeholder:"FILE" help:"Write an SVG plot of the worst group per day."`
	Report string `placeholder:"FILE" help:"Write the results as JSON."`
}

func (c *placementCommand) Run() error {
	var cases []placement.Case
	scale := placement.Scale{PeerCount: c.Peers, GroupCount: c.Groups, DayCount: c.Days, RunCount: c.Runs, RingCount: c.Rings, Seed: c.Seed}
	err := placement.RunStudy(scale, func(finished placement.Case) {
		fmt.Fprintln(os.Stderr, "finished:", finished.Name)
		cases = append(cases, finished)
	})
	if err != nil {
		return err
	}
	if err := placement.WriteTable(os.Stdout, cases); err != nil {
		return err
	}
	if c.Plot != "" {
		if err := fileio.Replace(c.Plot, placement.DrawPlot(cases), 0o644); err != nil {
			return err
		}
	}
	if c.Report == "" {
		return nil
	}
	data, err := json.Marshal(cases)
	if err != nil {
		return err
	}
	return fileio.Replace(c.Report, append(data, '\n'), 0o644)
}
