package main

import (
	"os"

	"pollen.example/pollen/internal/testnet/process"
)

// childCommand is one peer, client or supervisor of a scenario. Only run and demo start it.
type childCommand struct{}

func (*childCommand) Run() error { return process.RunChild(os.Stdin, os.Stdout) }
