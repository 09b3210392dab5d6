package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"pollen.example/pollen"
)

// sequenceVariable tells the program of an update which version it gets.
const sequenceVariable = "POLLEN_CURRENT_SEQUENCE"

type updateCommand struct {
	writeFlags
	accountFlag

	ExpiresIn  time.Duration `help:"Lifetime of the new value, such as 90s or 24h (default: unlimited)."`
	Idempotent bool          `help:"Continue after an unknown outcome, which may apply the change twice." env:"-"`
	Name       recordName    `arg:"" help:"The name of the record."`
	Program    []string      `arg:"" help:"After --, a program and its arguments."`
}

// Help is a kong hook.
func (*updateCommand) Help() string {
	return `The program reads the current value from standard input and prints the new one. It runs again if another write
comes between, and its failure ends the update. If the name has no value, the input is empty and ` + sequenceVariable + ` is 0.

    pollen update visits -- sh -c 'read count; echo $((count + 1))'`
}

func (c *updateCommand) Run(ctx context.Context) error {
	options := []pollen.WriteOption{pollen.WithLifetime(c.ExpiresIn)}
	if c.Idempotent {
		options = append(options, pollen.Idempotent())
	}
	return c.saveRecord(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (*pollen.Record, error) {
		change := func(current *pollen.Record) ([]byte, error) { return c.runProgram(ctx, current) }
		return client.Update(ctx, key, string(c.Name), change, c.addAccount(options...)...)
	})
}

// runProgram returns what the program prints for current, which may be nil.
func (c *updateCommand) runProgram(ctx context.Context, current *pollen.Record) ([]byte, error) {
	if current == nil {
		current = new(pollen.Record)
	}
	program := exec.CommandContext(ctx, c.Program[0], c.Program[1:]...)
	program.Env = append(os.Environ(), fmt.Sprint(sequenceVariable, "=", current.Sequence))
	var output valueWriter
	program.Stdin, program.Stdout, program.Stderr = bytes.NewReader(current.Value), &output, os.Stderr
	// A child of the program may keep its output open.
	program.WaitDelay = time.Second
	switch err := program.Run(); {
	case len(output) > pollen.MaxValueSize:
		return nil, fmt.Errorf("%w: the output of %s exceeds %d bytes", pollen.ErrValueTooLarge, c.Program[0], pollen.MaxValueSize)
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return nil, fmt.Errorf("%w: timeout while waiting for %s", pollen.ErrUnavailable, c.Program[0])
	case err != nil:
		return nil, fmt.Errorf("run %s: %w", c.Program[0], err)
	}
	return output, nil
}

// valueWriter collects a value, and fails once that is too large.
type valueWriter []byte

func (w *valueWriter) Write(data []byte) (int, error) {
	*w = append(*w, data...)
	if len(*w) > pollen.MaxValueSize {
		return 0, io.ErrShortWrite
	}
	return len(data), nil
}
