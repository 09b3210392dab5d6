package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scenario"
)

//go:embed demo.toml
var demoScenario []byte

type demoCommand struct {
	Directory string `name:"dir" placeholder:"D" help:"Keep history.jsonl and report.json in this directory."`
}

func (c *demoCommand) Run(ctx context.Context) (err error) {
	demo, err := scenario.Parse(demoScenario)
	if err != nil {
		return err
	}
	directory := c.Directory
	if directory == "" {
		directory, err = os.MkdirTemp("", "pollen-demo-")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	fmt.Printf("Starting %d peer processes on emulated home links, in groups of %d. They save and look up\n"+
		"signed records for %s while peers are killed and colluders lie. Every answer is checked.\n\n",
		demo.PeerCount(), demo.Pollen.GroupSize, demo.Duration)
	return runProcesses(ctx, demo, driver.Options{Directory: directory}, slog.LevelWarn)
}
