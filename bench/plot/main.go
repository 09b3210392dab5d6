// Command plot draws the timeline of a pollen-testnet report. It is not a subcommand of
// pollen-testnet, because every test peer would then load the fonts of the plotting library.
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"pollen.example/pollen/bench/internal/report"
	run "pollen.example/pollen/internal/testnet/report"
)

type arguments struct {
	Report string `arg:"" help:"report.json of a scenario run."`
	Image  string `arg:"" help:"SVG file to write."`
}

func main() {
	invocation := kong.Parse(new(arguments), kong.Name("plot"), kong.Description("Draw the timeline of a pollen-testnet report."))
	invocation.FatalIfErrorf(invocation.Run())
}

func (a *arguments) Run() error {
	data, err := os.ReadFile(a.Report)
	if err != nil {
		return err
	}
	var decoded run.Report
	if err := json.Unmarshal(data, &decoded); err != nil {
		return fmt.Errorf("decode %s: %w", a.Report, err)
	}
	image, err := report.EncodeTimeline(decoded.Timeline)
	if err != nil {
		return err
	}
	return os.WriteFile(a.Image, image, 0o644)
}
