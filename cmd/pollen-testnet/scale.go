package main

import (
	"context"
	"time"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scale"
)

type scaleCommand struct {
	Scenario    string        `arg:"" help:"Scenario file with the links, records, load, churn and attack."`
	Groups      int           `default:"4096" help:"Number of groups, a power of two."`
	Peers       int           `placeholder:"N" help:"Number of peers, which gives that of the records. The default is one for each slot."`
	Uniform     bool          `help:"Read uniform keys, instead of the scenario's distribution."`
	Clients     int           `default:"32" help:"Long-running peers that read at the scenario's rate."`
	Warmup      time.Duration `default:"30m" help:"Their time before the measurement."`
	Duration    time.Duration `default:"15m" help:"Their measured time."`
	Logins      int           `default:"30" help:"New peers that read load.login_lookups keys at once."`
	ColdClients int           `default:"500" help:"New clients that read one key, with and without saved routes."`
	Membership  bool          `help:"Measure the state and upload of one group of complete nodes, instead of lookups."`
	Seed        *uint64       `placeholder:"S" help:"Random seed, instead of the scenario's."`
}

func (c *scaleCommand) Run(ctx context.Context) error {
	loaded, err := (&scenarioArguments{Scenario: c.Scenario, Seed: c.Seed}).loadScenario()
	if err != nil {
		return err
	}
	if err := driver.ValidateAttack(&loaded.Attack); err != nil {
		return err
	}
	options := scale.Options{
		Groups: c.Groups, Peers: c.Peers, Clients: c.Clients, Warmup: c.Warmup, Duration: c.Duration, Logins: c.Logins, ColdClients: c.ColdClients,
	}
	if c.Membership {
		result, err := scale.MeasureGroup(ctx, loaded, options)
		if err != nil {
			return err
		}
		return printJSON(result)
	}
	if !c.Uniform {
		options.ZipfExponent = loaded.Load.ZipfExponent
	}
	result, err := scale.Run(ctx, loaded, options)
	if err != nil {
		return err
	}
	return printJSON(result)
}
