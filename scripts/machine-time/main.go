//go:build linux

// Command machine-time shows where the machines of a scenario run spend their time.
//
// Start "sample" on each machine beside pollen-testnet run, with the same --start, --hosts and --index. Collect one
// directory for each machine but the first, with those samples as samples.jsonl and the runner's
// standard error as run.log, and pass them to "summarize". It needs no report, so it also explains a
// run that was ended early.
package main

import "github.com/alecthomas/kong"

func main() {
	var commands struct {
		Sample    sampleCommand    `cmd:"" help:"Write this machine's counters to standard output, one JSON line at a time."`
		Summarize summarizeCommand `cmd:"" help:"Print the tables of a run in Markdown."`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
