// Command pollen creates Pollen networks, runs their daemons, and reads and writes records.
// docs/interfaces.md is its manual.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"strconv"
	"syscall"

	"github.com/alecthomas/kong"

	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/supervisor"
)

const description = `A distributed hash table for owner-signed records that tolerates colluding peers.

Settings come from flags, then POLLEN_* environment variables, then the configuration file.

Exit codes: 0 success, 1 error, 2 usage, 3 not found, 4 unavailable, 5 precondition failed, 6 saved without its output.`

// commandLine is the grammar of the program.
type commandLine struct {
	Config  string           `help:"TOML file with default settings (default: ${config_file})." placeholder:"FILE" type:"path"`
	Version kong.VersionFlag `help:"Print the version." env:"-"`

	Keygen  keygenCommand  `cmd:"" group:"Records" help:"Create an owner key and print the owner id."`
	Put     putCommand     `cmd:"" group:"Records" help:"Save a value from a file or standard input."`
	Get     getCommand     `cmd:"" group:"Records" help:"Write a value to standard output, byte for byte."`
	Update  updateCommand  `cmd:"" group:"Records" help:"Change a value with a program, without losing the write of another device."`
	Delete  deleteCommand  `cmd:"" group:"Records" help:"Replace a record with a tombstone."`
	Revoke  revokeCommand  `cmd:"" group:"Records" help:"Delete a record permanently, so that a thief of the key cannot write it."`
	Watch   watchCommand   `cmd:"" group:"Records" help:"Print records and then each new version."`
	Blob    blobCommand    `cmd:"" group:"Records" help:"Save and read immutable values by their hash."`
	Large   largeCommand   `cmd:"" group:"Records" help:"Save and read immutable values of up to 1 MiB." set:"default_timeout=10m"`
	Account accountCommand `cmd:"" group:"Records" help:"Let several devices write, and revoke a lost one."`
	Inbox   inboxCommand   `cmd:"" group:"Records" help:"Receive entries from any sender."`

	Peer       peerCommand       `cmd:"" group:"Daemons" help:"Run a peer and its local HTTP API."`
	Supervisor supervisorCommand `cmd:"" group:"Daemons" help:"Run the supervisor and its status page."`
	Status     statusCommand     `cmd:"" group:"Daemons" help:"Show the state of a local daemon, or else of the network."`
	Set        setCommand        `cmd:"" group:"Daemons" help:"Change the role or the upload limit of a running peer, until it stops."`

	Network networkCommand `cmd:"" group:"Operators" help:"Create a network, or change its hosts and keys."`
	Export  exportCommand  `cmd:"" group:"Operators" help:"Write the records of a running network, or of stopped peers, to an archive."`
	Probe   probeCommand   `cmd:"" group:"Operators" help:"Measure a write and a lookup in every range: once, or with --metrics-listen until it is stopped."`
	Ring    ringCommand    `cmd:"" group:"Operators" help:"Inspect and repair the ring through the running supervisor."`

	Completion completionCommand `cmd:"" help:"Print a completion script for a shell."`
	Complete   completeCommand   `cmd:"" hidden:"" passthrough:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := run(ctx, os.Args[1:]); err != nil {
		os.Exit(reportError(err))
	}
}

func run(ctx context.Context, arguments []string) error {
	parser := kong.Must(new(commandLine),
		kong.Name("pollen"), kong.Description(description), kong.DefaultEnvars("POLLEN"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.NamedMapper("path", kong.MapperFunc(decodePath)), kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		kong.Vars{
			"version": "pollen " + capabilities.GetVersion(), "config_file": locateConfigFile("config.toml"), "key_file": locateConfigFile("owner.key"),
			"probe_key_file": locateConfigFile("probe.key"), "cache_directory": locateCacheDirectory(), "api_address": httpapi.DefaultAddress,
			"group_size": strconv.Itoa(supervisor.DefaultGroupSize), "genesis_peers": strconv.Itoa(supervisor.DefaultGenesisPeers),
		})
	command, err := parser.Parse(arguments)
	if err != nil {
		return newUsageError(err)
	}
	return command.Run()
}

// printProgress writes one line to standard error, which keeps standard output for results.
func printProgress(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, format+"\n", arguments...)
}
