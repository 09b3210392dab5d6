package main

import (
	"encoding/json"
	"fmt"
	"os"

	"pollen.example/pollen/internal/testnet/registrationload"
)

type registrationCommand struct {
	Peers int    `default:"300000" help:"Registering peers. They all run in this process."`
	Seed  uint64 `default:"1" help:"Random seed."`
}

func (c *registrationCommand) Run() error {
	report, err := registrationload.Run(c.Peers, c.Seed, func(phase registrationload.Phase) {
		fmt.Fprintf(os.Stderr, "%s: %.0f s at %.0f%% of a core\n", phase.Name, phase.Seconds, 100*phase.MeanCoreShare)
	})
	if err != nil {
		return err
	}
	return printJSON(report)
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
