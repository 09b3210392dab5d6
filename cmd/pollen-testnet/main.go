// Command pollen-testnet starts and checks test networks of Pollen peers.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// commands lists the subcommands. Each has its own file and a Run method, which may take a
// context.Context that ends at Ctrl-C.
type commands struct {
	Demo         demoCommand         `cmd:"" help:"Save and look up records on a small network while peers crash and colluders lie."`
	Up           upCommand           `cmd:"" help:"Start pollen processes on loopback and wait until the ring serves writes."`
	Down         downCommand         `cmd:"" help:"Stop the processes that up started."`
	Run          runCommand          `cmd:"" help:"Run a scenario with one process for each peer."`
	Simulate     simulateCommand     `cmd:"" help:"Run a scenario on virtual time, in one process."`
	Scale        scaleCommand        `cmd:"" help:"Simulate lookups in a ring of up to 4,096 groups."`
	Campaign     campaignCommand     `cmd:"" help:"Test small rings with random faults, over many seeds."`
	Check        checkCommand        `cmd:"" help:"Check a history against the promises."`
	Plot         plotCommand         `cmd:"" help:"Print an SVG chart of the offered load and the goodput of runs."`
	Placement    placementCommand    `cmd:"" help:"Simulate targeted joining under sortition and three other placement rules."`
	Risk         riskCommand         `cmd:"" help:"Compute the risk of a captured group, and simulate nights and supervisor outages."`
	Registration registrationCommand `cmd:"" help:"Measure the supervisor while simulated peers register and reconnect."`
	Child        childCommand        `cmd:"" hidden:""`
}

func main() { os.Exit(runProgram(os.Args[1:])) }

func runProgram(arguments []string) (exitCode int) {
	parser := kong.Must(&commands{}, kong.Name("pollen-testnet"), kong.Description("Start and check Pollen test networks."))
	invocation, err := parser.Parse(arguments)
	if err != nil {
		parser.Errorf("%s (see pollen-testnet --help)", err)
		return exitUsage
	}
	// The provider runs only for a command that takes a context, so the others die at a signal.
	err = invocation.BindSingletonProvider(notifyInterrupt)
	if err == nil {
		err = invocation.Run()
	}
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "pollen-testnet:", err)
		return exitFailure
	}
	return 0
}

// notifyInterrupt returns a context that ends at the first termination signal. A second signal
// ends the program without cleanup.
func notifyInterrupt() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop)
	return ctx
}
