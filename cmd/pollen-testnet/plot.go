package main

import (
	"encoding/json"
	"fmt"
	"html"
	"os"
	"strings"
)

// The layout of one panel of a plot, in pixels.
const panelWidth, panelHeight, panelMargin = 420.0, 300.0, 50.0

type plotCommand struct {
	Reports []string `arg:"" help:"The report.json of each run."`
}

// goodputReport is the part of a report that a plot shows.
type goodputReport struct {
	Scenario string `json:"scenario"`
	Timeline []struct {
		OfferedRate float64 `json:"offered_lookups_s"`
		Goodput     float64 `json:"successful_lookups_s"`
	} `json:"timeline"`
}

func (c *plotCommand) Run() error {
	var panels strings.Builder
	for index, path := range c.Reports {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		panel, err := drawPanel(encoded)
		if err != nil {
			return fmt.Errorf("plot %s: %w", path, err)
		}
		fmt.Fprintf(&panels, "<g transform=\"translate(%g)\">\n%s</g>\n", float64(index)*panelWidth, panel)
	}
	_, err := fmt.Printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" font-family="sans-serif" font-size="13" text-anchor="middle">`+
		"\n<rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>\n%s</svg>\n", float64(len(c.Reports))*panelWidth, panelHeight, &panels)
	return err
}

// drawPanel returns the SVG elements for the offered load and the goodput of each minute of a report.
func drawPanel(encodedReport []byte) (string, error) {
	var run goodputReport
	if err := json.Unmarshal(encodedReport, &run); err != nil {
		return "", err
	}
	maxRate := 0.0
	for _, row := range run.Timeline {
		maxRate = max(maxRate, row.OfferedRate)
	}
	if maxRate == 0 {
		return "", fmt.Errorf("the timeline of scenario %q has no lookups", run.Scenario)
	}
	var svg strings.Builder
	drawText := func(x, y float64, text string) {
		fmt.Fprintf(&svg, "<text x=\"%.0f\" y=\"%.0f\">%s</text>\n", x, y, html.EscapeString(text))
	}
	getY := func(rate float64) float64 { return panelMargin + (panelHeight-2*panelMargin)*(1-rate/maxRate) }
	columnWidth := (panelWidth - panelMargin) / float64(len(run.Timeline))
	drawBar := func(x, rate float64, color string) {
		fmt.Fprintf(&svg, "<path d=\"M%.0f %.0fV%.1f\" stroke=%q stroke-width=\"%.1f\"/>\n", x, getY(0), getY(rate), color, columnWidth*0.9)
	}
	drawText(panelWidth/2, panelMargin/2, fmt.Sprintf("%s: goodput (blue) of up to %.0f lookups/s (grey)", run.Scenario, maxRate))
	drawText(panelWidth/2, panelHeight-panelMargin/4, "minute")
	for index, row := range run.Timeline {
		x := panelMargin/2 + columnWidth*(float64(index)+0.5)
		drawBar(x, row.OfferedRate, "#ddd")
		drawBar(x, row.Goodput, "#0072b2")
		drawText(x, getY(row.Goodput)-panelMargin/10, fmt.Sprintf("%.0f", row.Goodput))
		drawText(x, getY(0)+panelMargin/3, fmt.Sprint(index+1))
	}
	return svg.String(), nil
}
