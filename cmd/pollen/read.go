package main

import (
	"context"
	"errors"
	"fmt"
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
	Addresses []recordAddress `arg:"" name:"address" help:"OWNER/NAME."`
}

func (c *watchCommand) Run(ctx context.Context) (err error) {
	client, err := c.openClient()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	results, err := client.Watch(ctx, convertAddresses(c.Addresses)...)
	if err != nil {
		return err
	}
	warning := time.AfterFunc(c.Timeout, func() { printProgress("no quorum has answered within %s; still trying", c.Timeout) })
	lineCount := uint(0)
	for result := range results {
		warning.Stop()
		lineCount++
		if err := c.printResult(result, formatResult(result)); err != nil || lineCount == c.Count {
			return err
		}
	}
	return nil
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
