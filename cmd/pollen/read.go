package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
)

// readFlags are those of the commands that read one value.
type readFlags struct {
	clientFlags

	Trace  bool `help:"Print each hop, timeout and rejected answer to standard error."`
	Quorum bool `help:"Has no effect: every read asks a quorum." hidden:""`
}

// printValue writes the value that get returns for address.
func (f readFlags) printValue(ctx context.Context, address pollen.Address, get func(context.Context, *pollen.Client) (*pollen.Record, error)) error {
	if f.Trace {
		ctx = pollen.WithTrace(ctx, func(event pollen.TraceEvent) {
			printProgress("%8.1f ms  %-8s  %-8.8s  %s", float64(event.Elapsed)/float64(time.Millisecond), event.Kind, event.Peer, event.Detail)
		})
	}
	return f.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		found, err := get(ctx, client)
		var value string
		if err == nil {
			value = string(found.Value)
		}
		return errors.Join(err, f.printResult(pollen.Result{Address: address, Record: found, Err: err}, value))
	})
}

type getCommand struct {
	readFlags
	hashFileFlag

	Batch     string          `help:"Also read the address in each line of this file, or of standard input for -." placeholder:"FILE" env:"-"`
	Addresses []recordAddress `arg:"" optional:"" name:"address" help:"OWNER/NAME, or that of a blob. With several, print one line for each."`
}

func convertAddresses(arguments []recordAddress) (addresses []pollen.Address) {
	for _, argument := range arguments {
		addresses = append(addresses, pollen.Address(argument))
	}
	return addresses
}

// Validate implements kong.Validatable.
func (c *getCommand) Validate() error {
	switch {
	case len(c.Addresses) == 0 && c.Batch == "":
		return errors.New("expected an address, or --batch")
	case (len(c.Addresses) > 1 || c.Batch != "") && (c.Trace || c.HashFile != ""):
		return errors.New("--trace and --hash-file take one address")
	}
	return c.timeoutFlag.Validate()
}

func (c *getCommand) Run(ctx context.Context, command *kong.Context) error {
	addresses := convertAddresses(c.Addresses)
	if c.Batch != "" {
		listed, err := readAddresses(ctx, c.Batch)
		if err != nil {
			return fmt.Errorf("read --batch: %w", err)
		}
		addresses = append(addresses, listed...)
	} else if len(addresses) == 1 {
		return c.printValue(ctx, addresses[0], func(ctx context.Context, client *pollen.Client) (*pollen.Record, error) {
			return c.saveHash(func() (*pollen.Record, error) { return client.Get(ctx, addresses[0]) })
		})
	}
	return c.printBatch(ctx, command, func(ctx context.Context, client *pollen.Client) ([]pollen.Result, error) {
		return client.GetBatch(ctx, addresses), nil
	})
}

type blobGetCommand struct {
	readFlags

	Address recordAddress `arg:"" help:"OWNER/HASH or OWNER/HASH@EXPIRY."`
}

func (c *blobGetCommand) Run(ctx context.Context) error {
	address, err := pollen.ParseBlobAddress(pollen.Address(c.Address).String())
	if err != nil {
		return err
	}
	return c.printValue(ctx, pollen.Address(c.Address), func(ctx context.Context, client *pollen.Client) (*pollen.Record, error) {
		return client.GetBlobAt(ctx, address)
	})
}

type watchCommand struct {
	clientFlags

	Count     uint            `help:"Exit after this many lines (default: never)."`
	Stdin     bool            `help:"Read changes from the standard input: a line +ADDRESS adds an address, and -ADDRESS removes it."`
	Addresses []recordAddress `arg:"" optional:"" name:"address" help:"OWNER/NAME."`
}

// Validate implements kong.Validatable.
func (c *watchCommand) Validate() error {
	if len(c.Addresses) == 0 && !c.Stdin {
		return errors.New("expected an address, or --stdin")
	}
	return nil
}

// applyChange passes one line of the standard input to watcher.
func applyChange(watcher *pollen.Watcher, line string) error {
	if line[0] != '+' && line[0] != '-' {
		return fmt.Errorf("the line is %q, expected +ADDRESS or -ADDRESS", line)
	}
	address, err := parseAddressLine(line[1:])
	if err != nil {
		return err
	}
	if line[0] == '+' {
		return watcher.Add(address)
	}
	watcher.Remove(address)
	return nil
}

func (c *watchCommand) Run(ctx context.Context) (err error) {
	client, err := c.openClient()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	watcher, inputErrors := client.NewWatcher(ctx), make(chan error, 1)
	err = watcher.Add(convertAddresses(c.Addresses)...)
	warning := time.AfterFunc(c.Timeout, func() { printProgress("no quorum has answered within %s; still trying", c.Timeout) })
	if len(c.Addresses) == 0 {
		warning.Stop()
	}
	if c.Stdin {
		// The watch continues after the end of the input.
		go func() {
			inputErrors <- scanLines(os.Stdin, func(line string) error { return applyChange(watcher, line) })
		}()
	}
	for lineCount := uint(0); err == nil && (c.Count == 0 || lineCount < c.Count); {
		select {
		case err = <-inputErrors:
		case result, isOpen := <-watcher.Results():
			if !isOpen {
				return nil
			}
			warning.Stop()
			lineCount++
			err = c.printResult(result, formatResult(result))
		}
	}
	return err
}

// formatResult returns one line: address, outcome, sequence and quoted value, separated by tabs.
func formatResult(result pollen.Result) string {
	line := formatAddress(result.Address) + "\t" + result.Outcome()
	if result.Record != nil {
		line += fmt.Sprintf("\t%d", result.Record.Sequence)
	}
	if result.Err == nil {
		line += fmt.Sprintf("\t%q", result.Record.Value)
	}
	return line + "\n"
}

// formatAddress quotes an address whose name would break a line or a column, or control the terminal.
func formatAddress(address pollen.Address) string {
	if strings.ContainsFunc(address.Name, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) }) {
		return strconv.Quote(address.String())
	}
	return address.String()
}
