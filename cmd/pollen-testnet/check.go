package main

import (
	"errors"
	"os"

	"pollen.example/pollen/internal/testnet/check"
)

type checkCommand struct {
	History string `arg:"" help:"History file, with one JSON object for each operation."`
}

func (c *checkCommand) Run() error {
	result, err := check.File(c.History)
	if err != nil {
		return err
	}
	result.WriteSummary(os.Stdout)
	if !result.Passed() {
		return errors.New("the history violates the promises")
	}
	return nil
}
