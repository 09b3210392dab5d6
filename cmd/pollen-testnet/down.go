package main

import (
	"context"
	"fmt"

	"pollen.example/pollen/internal/testnet/localnet"
)

type downCommand struct {
	Directory string `name:"dir" required:"" placeholder:"D" help:"Directory that was passed to up."`
}

func (c *downCommand) Run() error {
	stoppedCount, err := localnet.Down(context.Background(), c.Directory)
	if err != nil {
		return err
	}
	fmt.Printf("Stopped %d processes. Their data remains in %s\n", stoppedCount, c.Directory)
	return nil
}
