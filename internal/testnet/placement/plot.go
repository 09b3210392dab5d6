package placement

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The layout of the plot, in pixels.
const (
	plotLeft, plotTop     = 60.0, 40.0
	plotWidth, plotHeight = 560.0, 340.0
	legendLineHeight      = 22.0
)

var seriesColors = []string{"#0072b2", "#56b4e9", "#009e73", "#7a7a7a", "#b8a000", "#000000", "#d55e00", "#e69f00", "#cc79a7"}

// DrawPlot returns an SVG chart of each case's worst colluder share per day, on a logarithmic time axis.
func DrawPlot(cases []Case) []byte {
	dayCount := 2
	for _, c := range cases {
		dayCount = max(dayCount, len(c.DailyMaxShares))
	}
	getX := func(day int) float64 { return plotLeft + plotWidth*math.Log(float64(day))/math.Log(float64(dayCount)) }
	getY := func(share float64) float64 { return plotTop + plotHeight*(1-share) }
	var svg bytes.Buffer
	drawText := func(x, y float64, anchor, color, text string) {
		fmt.Fprintf(&svg, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
	}
	drawLevel := func(share float64, style, label string) {
		fmt.Fprintf(&svg, `<path d="M%.0f %.0fh%.0f" %s/>`+"\n", plotLeft, getY(share), plotWidth, style)
		drawText(plotLeft-6, getY(share)+4, "end", "black", label)
	}
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 430" font-family="sans-serif" font-size="13">` + "\n")
	svg.WriteString(`<rect width="960" height="430" fill="white"/>` + "\n")
	drawText(plotLeft, plotTop-18, "start", "black", "Highest colluder share of any group, per day")
	for percent := 0; percent <= 100; percent += 20 {
		drawLevel(float64(percent)/100, `stroke="#ddd"`, fmt.Sprintf("%d%%", percent))
	}
	drawLevel(1.0/3, `stroke="red" stroke-dasharray="5"`, "limit")
	for day := 1; day <= dayCount; day *= 2 {
		drawText(getX(day), getY(0)+18, "middle", "black", fmt.Sprint(day))
	}
	drawText(plotLeft+plotWidth/2, getY(0)+38, "middle", "black", "simulated day")
	for index, c := range cases {
		color := seriesColors[index%len(seriesColors)]
		fmt.Fprintf(&svg, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, color)
		for day, share := range c.DailyMaxShares {
			fmt.Fprintf(&svg, "%.1f,%.0f ", getX(day+1), getY(share))
		}
		svg.WriteString(`"/>` + "\n")
		drawText(plotLeft+plotWidth+16, plotTop+legendLineHeight*float64(index+1), "start", color, c.Name)
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}
