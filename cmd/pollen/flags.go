package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
)

// progressInterval separates the progress lines of a slow operation.
const progressInterval = 3 * time.Second

type networkFlag struct {
	Network string `help:"The network file." default:"network.toml" placeholder:"FILE" type:"path"`
}

func (f networkFlag) loadNetwork() (*pollen.Network, error) {
	network, err := pollen.LoadNetwork(f.Network)
	return network, addHint(err, fs.ErrNotExist, `name your network's file with --network, or create a network with "pollen network init"`)
}

type keyFlag struct {
	Key string `help:"The owner's key file (default: ${key_file})." default:"${key_file}" placeholder:"FILE" type:"path"`
}

func loadKey(path string) (*pollen.Key, error) {
	key, err := pollen.LoadKey(path)
	return key, addHint(err, fs.ErrNotExist, `name your key with --key, or create one with "pollen keygen"`)
}

type jsonFlag struct {
	JSON bool `help:"Print JSON."`
}

// printResult writes value as one line of JSON, or else text.
func (f jsonFlag) printResult(value any, text string) error {
	if f.JSON {
		return json.NewEncoder(os.Stdout).Encode(value)
	}
	_, err := os.Stdout.WriteString(text)
	return err
}

// printSaved is printResult for a saved change.
func (f jsonFlag) printSaved(value any, text string) error {
	return reportSaved(func() error { return f.printResult(value, text) })
}

type timeoutFlag struct {
	Timeout time.Duration `help:"Time after which the operation is unavailable." default:"${default_timeout=10s}"`
}

// countFromProgress lets the client count the timeout from its latest progress, unless the user has set one.
func (f *timeoutFlag) countFromProgress(command *kong.Context) {
	_, hasVariable := os.LookupEnv("POLLEN_TIMEOUT")
	if !hasVariable && !slices.ContainsFunc(command.Path, func(path *kong.Path) bool { return path.Flag != nil && path.Flag.Name == "timeout" }) {
		f.Timeout = 0
	}
}

// Validate is a kong hook.
func (f timeoutFlag) Validate() error {
	if f.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.Timeout)
	}
	return nil
}

// runWithProgress runs operation within the timeout unless that is zero, and reports the wait if it is long.
func (f timeoutFlag) runWithProgress(ctx context.Context, operation func(context.Context) error) error {
	if f.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.Timeout)
		defer cancel()
	}
	finished := make(chan error, 1)
	go func() { finished <- operation(ctx) }()
	for elapsed := progressInterval; ; elapsed += progressInterval {
		select {
		case err := <-finished:
			return err
		case <-time.After(progressInterval):
			printProgress("waiting for the network (%s)", elapsed)
		}
	}
}

type clientFlags struct {
	connectionFlags
	jsonFlag
}

// connectionFlags are those of the commands that contact the network without a daemon.
type connectionFlags struct {
	networkFlag
	timeoutFlag

	CacheDir string `help:"Directory for routes; empty for none (default: ${cache_directory})." default:"${cache_directory}" placeholder:"DIR" type:"path"`
}

func (f connectionFlags) openClient() (*pollen.Client, error) {
	network, err := f.loadNetwork()
	if err != nil {
		return nil, err
	}
	return pollen.Open(network, pollen.Options{CacheDirectory: f.CacheDir, Logger: newWarningLogger()})
}

func newWarningLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
}

// useClient runs operation on a new client, within the timeout.
func (f connectionFlags) useClient(ctx context.Context, operation func(context.Context, *pollen.Client) error) error {
	client, err := f.openClient()
	if err != nil {
		return err
	}
	defer closeClient(client)
	return f.runWithProgress(ctx, func(ctx context.Context) error { return operation(ctx, client) })
}

// closeClient only warns of a failure, which does not change the outcome of an operation.
func closeClient(client *pollen.Client) {
	if err := client.Close(); err != nil {
		printProgress("warning: %v", err)
	}
}

// result is the output of a command: value with --json, and otherwise text.
type result struct {
	value any
	text  string
}

// emptyResult is that of a command whose success needs no text.
var emptyResult = result{value: struct{}{}}

// describeField returns a result of one line, or of one JSON field.
func describeField(name string, value any) result {
	return result{map[string]any{name: value}, fmt.Sprintln(value)}
}

// signingFlags are those of the commands that need a key and a client.
type signingFlags struct {
	clientFlags
	keyFlag
}

// printSignedCall is useClient with the key. It prints the result of call, which saves a change, unless that fails.
func (f signingFlags) printSignedCall(ctx context.Context, call func(context.Context, *pollen.Client, *pollen.Key) (result, error)) error {
	key, err := loadKey(f.Key)
	if err != nil {
		return err
	}
	return f.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		output, err := call(ctx, client, key)
		if err != nil {
			return err
		}
		return f.printSaved(output.value, output.text)
	})
}
