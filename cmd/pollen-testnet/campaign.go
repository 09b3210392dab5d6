package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"pollen.example/pollen/internal/testnet/faultinjection"
)

// campaignGCPercent trades memory, of which a seed needs little, for fewer collections.
const campaignGCPercent = 400

type campaignCommand struct {
	Seeds     uint64  `default:"1000" placeholder:"N" help:"Number of seeds (default ${default})."`
	FirstSeed uint64  `default:"1" placeholder:"S" help:"First seed (default ${default})."`
	Workers   int     `placeholder:"N" help:"Number of seeds to run at once (default: one for each core)."`
	FailFast  bool    `help:"Start no further seed after a failure."`
	Seed      *uint64 `placeholder:"S" help:"Run only this seed, and print the log of all peers."`
}

func (c *campaignCommand) Run(ctx context.Context) error {
	if c.Seed != nil {
		result := faultinjection.RunSeed(*c.Seed, os.Stdout)
		fmt.Print(result.Describe())
		if result.IsFailure() {
			return errors.New("the seed failed")
		}
		return nil
	}
	debug.SetGCPercent(campaignGCPercent)
	runContext, stop := context.WithCancel(ctx)
	defer stop()
	summary := faultinjection.Run(runContext, faultinjection.Options{
		FirstSeed: c.FirstSeed, SeedCount: c.Seeds, WorkerCount: cmp.Or(c.Workers, runtime.GOMAXPROCS(0)),
		OnResult: func(result faultinjection.Result) {
			if result.IsFailure() {
				fmt.Print(result.Describe())
				if c.FailFast {
					stop()
				}
			}
		},
	})
	summary.Write(os.Stdout)
	return cmp.Or(summary.Check(), ctx.Err())
}
