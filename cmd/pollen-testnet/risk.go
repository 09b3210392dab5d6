package main

import (
	"fmt"
	"math"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/placement"
)

type riskCommand struct {
	Groups uint16 `default:"4096" help:"Groups."`
	Seed   uint64 `default:"1" help:"Random seed."`
}

func (c *riskCommand) Run() error {
	if c.Groups == 0 {
		return fmt.Errorf("--groups is %d, expected at least 1", c.Groups)
	}
	for _, limit := range []int{7, 11, 18, 21} {
		risk := placement.ComputeRisk(limit)
		fmt.Printf("more than %d colluders: %.2g%% of the groups; some group within a year: %.3g%%\n",
			limit, 100*risk.Share, -100*math.Expm1(-risk.YearlyCrossings*float64(c.Groups)))
	}
	for _, options := range []placement.DayOptions{{}, {HalvesAtNight: true, HasFixedShare: true}, {HalvesAtNight: true}} {
		fmt.Printf("population halves: %t; colluders stay 5%% of the samples: %t\n", options.HalvesAtNight, options.HasFixedShare || !options.HalvesAtNight)
		for _, hours := range []int{0, 2, 4, 6, 8, 12} {
			options.GroupCount, options.Seed, options.OutageHours = int(c.Groups), c.Seed, hours
			day := placement.SimulateDay(options)
			fmt.Printf("  outage of %2d h: %4.1f%% of the slots, %4d groups over 21 colluders, %4d over 11, %4d refuse writes\n",
				hours, 100*float64(day.ColluderSlotCount)/ring.MaxGroupSize/float64(c.Groups), day.OverFaultLimit, day.OverRecoveryLimit, day.RefusingWrites)
		}
	}
	return nil
}
