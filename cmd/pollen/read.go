package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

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

	Addresses []recordAddress `arg:"" name:"address" help:"OWNER/NAME, or that of a blob. With several, print one line for each."`
}

func convertAddresses(arguments []recordAddress) (addresses []pollen.Address) {
	for _, argument := range arguments {
		addresses = append(addresses, pollen.Address(argument))
	}
	return addresses
}

func (c *getCommand) Run(ctx context.Context) error {
	addresses := convertAddresses(c.Addresses)
	if len(addresses) > 1 && (c.Trace || c.HashFile != "") {
		return fmt.Errorf("%w: --trace and --hash-file take one address, not %d", pollen.ErrInvalid, len(addresses))
	}
	if len(addresses) > 1 {
		return c.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
			return c.printResults(client.GetBatch(ctx, addresses))
		})
	}
	address := addresses[0]
	return c.printValue(ctx, address, func(ctx context.Context, client *pollen.Client) (*pollen.Record, error) {
		return c.saveHash(func() (*pollen.Record, error) { return client.Get(ctx, address) })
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

// applyChanges passes each line of input to watcher. The watch continues after the end of input.
func applyChanges(watcher *pollen.Watcher, input io.Reader) error {
	lines := bufio.NewScanner(input)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		text, isAdded := strings.CutPrefix(lines.Text(), "+")
		if !isAdded && !strings.HasPrefix(text, "-") {
			return fmt.Errorf("line %d of the standard input is %q, expected +ADDRESS or -ADDRESS", lineNumber, text)
		}
		address, err := pollen.ParseAddress(lines.Text()[1:])
		if err == nil && isAdded {
			err = watcher.Add(address)
		} else if err == nil {
			watcher.Remove(address)
		}
		if err != nil {
			return fmt.Errorf("line %d of the standard input: %w", lineNumber, err)
		}
	}
	return lines.Err()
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
		go func() { inputErrors <- applyChanges(watcher, os.Stdin) }()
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
