package report

import (
	"bytes"
	"fmt"
	"image/color"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"pollen.example/pollen/bench/internal/workload"
)

const (
	plotWidth, rowHeight = 9 * vg.Inch, 3 * vg.Inch
	panelPadding         = 12
	columnCount          = 2
	// maxCurvePoints keeps the file small.
	maxCurvePoints = 200
	// minPlottedMilliseconds is the left end of the logarithmic axis.
	minPlottedMilliseconds = 30
)

// curveColors stay distinct under colour blindness.
var curveColors = []color.RGBA{{0, 114, 178, 255}, {86, 180, 233, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {90, 90, 90, 255}}

// EncodePlot returns the cumulative distribution of lookup latency as SVG, one panel per condition.
func (r *Report) EncodePlot() ([]byte, error) {
	rows := make([][]*plot.Plot, len(workload.Conditions)/columnCount)
	for index := range workload.Conditions {
		panel, err := r.buildPanel(index)
		if err != nil {
			return nil, fmt.Errorf("plot condition %d: %w", index, err)
		}
		rows[index/columnCount] = append(rows[index/columnCount], panel)
	}
	return encodePanels(rows)
}

func encodePanels(rows [][]*plot.Plot) ([]byte, error) {
	image := vgsvg.New(plotWidth, rowHeight*vg.Length(len(rows)))
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	tiles := plot.Align(rows, draw.Tiles{
		Rows: len(rows), Cols: columnCount, PadX: 2 * panelPadding, PadY: 2 * panelPadding,
		PadTop: panelPadding, PadBottom: panelPadding, PadLeft: panelPadding, PadRight: panelPadding,
	}, canvas)
	for row := range rows {
		for column, panel := range rows[row] {
			panel.Draw(tiles[row][column])
		}
	}
	var encoded bytes.Buffer
	_, err := image.WriteTo(&encoded)
	return encoded.Bytes(), err
}

func newPanel(title, xLabel, yLabel string) *plot.Plot {
	panel, grid := plot.New(), plotter.NewGrid()
	panel.Title.Text, panel.X.Label.Text, panel.Y.Label.Text = title, xLabel, yLabel
	panel.Legend.TextStyle.Font.Size = 10
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	panel.Add(grid)
	return panel
}

func (r *Report) buildPanel(conditionIndex int) (*plot.Plot, error) {
	panel := newPanel(workload.Conditions[conditionIndex].Name, "lookup latency, ms", "correct answers, %")
	panel.X.Scale = plot.LogScale{}
	var ticks plot.ConstantTicks
	for _, milliseconds := range []float64{30, 100, 300, 1000, 3000, 10000} {
		ticks = append(ticks, plot.Tick{Value: milliseconds, Label: fmt.Sprint(milliseconds)})
	}
	panel.X.Tick.Marker = ticks
	for index, system := range r.Systems {
		curve, err := plotter.NewLine(buildCurve(system.Conditions[conditionIndex].Lookups.Latencies, r.Options.Timeout))
		if err != nil {
			return nil, err
		}
		curve.Color, curve.Dashes, curve.Width = curveColors[index%len(curveColors)], plotutil.Dashes(index), 1.5
		panel.Add(curve)
		if conditionIndex == 0 {
			panel.Legend.Add(system.Name, curve)
		}
	}
	panel.X.Min, panel.X.Max, panel.Y.Min, panel.Y.Max = minPlottedMilliseconds, float64(r.Options.Timeout.Milliseconds()), 0, 100
	return panel, nil
}

// buildCurve returns the share of the sorted latencies below each point, up to timeout.
func buildCurve(latencies []time.Duration, timeout time.Duration) plotter.XYs {
	points := plotter.XYs{{X: minPlottedMilliseconds}}
	stride, percent := max(1, len(latencies)/maxCurvePoints), 0.0
	for index, latency := range latencies {
		if latency >= timeout {
			break
		}
		percent = 100 * float64(index+1) / float64(len(latencies))
		if index%stride == 0 || index == len(latencies)-1 {
			points = append(points, plotter.XY{X: max(latency.Seconds()*1000, minPlottedMilliseconds), Y: percent})
		}
	}
	return append(points, plotter.XY{X: float64(timeout.Milliseconds()), Y: percent})
}
