package main

import (
	"context"
	"fmt"
	"path/filepath"

	"pollen.example/pollen/internal/testnet/localnet"
)

type upCommand struct {
	Peers       int    `required:"" placeholder:"N" help:"Number of peers."`
	Supervisors int    `default:"1" placeholder:"N" help:"Number of supervisors, at most 16 (default 1)."`
	GroupSize   int    `default:"64" help:"Slots in a full group. With fewer peers, one group holds them all."`
	Directory   string `name:"dir" required:"" placeholder:"D" help:"Directory for network.toml, processes.json, data and logs. A stopped network in it is restarted."`
}

func (c *upCommand) Run(ctx context.Context) error {
	executable, err := localnet.FindExecutable()
	if err != nil {
		return err
	}
	options := localnet.Options{Directory: c.Directory, PeerCount: c.Peers, GroupSize: c.GroupSize, SupervisorCount: c.Supervisors, Executable: executable}
	if _, err := localnet.Up(ctx, options); err != nil {
		return err
	}
	fmt.Printf("The ring serves writes. Peers: %d\nNetwork:   %s\nProcesses: %s\n", c.Peers,
		filepath.Join(c.Directory, localnet.NetworkFileName), filepath.Join(c.Directory, localnet.ProcessesFileName))
	return nil
}
