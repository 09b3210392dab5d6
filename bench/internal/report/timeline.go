package report

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg/draw"

	run "pollen.example/pollen/internal/testnet/report"
)

// legendShare is the part of a panel's range that is added above the curves, for the legend.
const legendShare = 0.4

// series is one value of each row. A NaN is a value without samples, or an infinite latency.
type series struct {
	name     string
	getValue func(*run.Row) run.Number
}

type timelinePanel struct {
	title, unit string
	// isPercentage fits the axis to values near 100.
	isPercentage bool
	series       []series
}

// describeMachines and describeSupervisor give zero for a row without such samples.
func describeMachines(getValue func(*run.Machines) run.Number) func(*run.Row) run.Number {
	return func(r *run.Row) run.Number { return getValue(cmp.Or(r.Machines, new(run.Machines))) }
}

func describeSupervisor(getValue func(*run.Load) run.Number) func(*run.Row) run.Number {
	return func(r *run.Row) run.Number { return getValue(cmp.Or(r.Supervisor, new(run.Load))) }
}

var timelinePanels = []timelinePanel{
	{title: "Latency", unit: "ms", series: []series{
		{"lookup p50", func(r *run.Row) run.Number { return r.LookupP50 }},
		{"lookup p99", func(r *run.Row) run.Number { return r.LookupP99 }},
		{"write p99", func(r *run.Row) run.Number { return r.WriteP99 }},
	}},
	{title: "Success", unit: "%", isPercentage: true, series: []series{
		{"lookups", func(r *run.Row) run.Number { return 100 * r.LookupSuccess }},
		{"writes", func(r *run.Row) run.Number { return 100 * r.WriteSuccess }},
	}},
	{title: "Goodput", unit: "lookups/s", series: []series{
		{"offered", func(r *run.Row) run.Number { return r.OfferedRate }},
		{"successful", func(r *run.Row) run.Number { return r.Goodput }},
	}},
	{title: "Datagrams", unit: "1/s", series: []series{{"peer mean", func(r *run.Row) run.Number { return r.UploadDatagrams }}}},
	{title: "Upload", unit: "kB/s", series: []series{
		{"peer mean", func(r *run.Row) run.Number { return r.UploadMeanBytes / 1000 }},
		{"peer p99", func(r *run.Row) run.Number { return r.UploadP99Bytes / 1000 }},
		{"supervisor", describeSupervisor(func(l *run.Load) run.Number { return l.UploadBytes / 1000 })},
	}},
	{title: "Peers online", unit: "peers", series: []series{{"peers", func(r *run.Row) run.Number { return run.Number(r.Peers) }}}},
	{title: "Group health", unit: "groups", series: []series{
		{"all", func(r *run.Row) run.Number { return run.Number(r.Groups) }},
		{"without a quorum, worst poll", func(r *run.Row) run.Number { return run.Number(r.MaxWithoutQuorum) }},
		{"full", func(r *run.Row) run.Number { return run.Number(r.GroupsFull) }},
	}},
	{title: "Colluder share", unit: "%", series: []series{
		{"worst group", func(r *run.Row) run.Number { return 100 * r.MaxColluderShare }},
		{"limit", func(*run.Row) run.Number { return 100.0 / 3 }},
	}},
	{title: "CPU", unit: "% busy", series: []series{
		{"median machine", describeMachines(func(m *run.Machines) run.Number { return m.CPUPercent.P50 })},
		{"busiest machine", describeMachines(func(m *run.Machines) run.Number { return m.CPUPercent.Max })},
		{"supervisor", describeSupervisor(func(l *run.Load) run.Number { return l.CPUPercent })},
	}},
	{title: "Memory", unit: "MB", series: []series{
		{"median machine", describeMachines(func(m *run.Machines) run.Number { return m.PeakMemoryMB.P50 })},
		{"fullest machine", describeMachines(func(m *run.Machines) run.Number { return m.PeakMemoryMB.Max })},
		{"supervisor", describeSupervisor(func(l *run.Load) run.Number { return l.PeakMemoryMB })},
	}},
}

// EncodeTimeline returns the timeline of a scenario run as SVG. A cross at the top of a panel marks
// an infinite latency or a row without samples.
func EncodeTimeline(rows []run.Row) ([]byte, error) {
	if len(rows) == 0 {
		return nil, errors.New("the report has no timeline")
	}
	var panels []*plot.Plot
	for _, description := range timelinePanels {
		panel, err := description.build(rows)
		if err != nil {
			return nil, fmt.Errorf("plot %s: %w", description.title, err)
		}
		panels = append(panels, panel)
	}
	return encodePanels(slices.Collect(slices.Chunk(panels, columnCount)))
}

func (t timelinePanel) build(rows []run.Row) (*plot.Plot, error) {
	panel := newPanel(t.title, "minute", t.unit)
	panel.Legend.Top = true
	low, high := t.findRange(rows)
	for index, s := range t.series {
		var points, missing plotter.XYs
		for _, row := range rows {
			if value := float64(s.getValue(&row)); math.IsNaN(value) {
				missing = append(missing, plotter.XY{X: row.FromSeconds / 60, Y: high})
			} else {
				points = append(points, plotter.XY{X: row.FromSeconds / 60, Y: value})
			}
		}
		curve, curveErr := plotter.NewLine(points)
		crosses, err := plotter.NewScatter(missing)
		if err := errors.Join(curveErr, err); err != nil {
			return nil, err
		}
		curve.Color, curve.Dashes, curve.Width = curveColors[index], plotutil.Dashes(index), 1.5
		crosses.Color, crosses.Shape = curve.Color, draw.CrossGlyph{}
		panel.Add(curve, crosses)
		panel.Legend.Add(s.name, curve)
	}
	panel.Y.Min, panel.Y.Max = low, high+legendShare*(high-low)
	if t.isPercentage {
		panel.Y.Min, panel.Y.Max, panel.Legend.Top = low-legendShare*(high-low), high, false
	}
	return panel, nil
}

func (t timelinePanel) findRange(rows []run.Row) (low, high float64) {
	low, high = 0, 1
	if t.isPercentage {
		low, high = 99.9, 100
	}
	for _, s := range t.series {
		for _, row := range rows {
			if value := float64(s.getValue(&row)); !math.IsNaN(value) {
				low, high = min(low, value), max(high, value)
			}
		}
	}
	return low, high
}
