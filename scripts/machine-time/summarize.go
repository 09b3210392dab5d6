//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
)

// phases lists the first and last log line of each phase that ends at a barrier.
var phases = []struct {
	name       string
	start, end *regexp.Regexp
}{
	{"Genesis", regexp.MustCompile(`^starting `), regexp.MustCompile(`other machines after the genesis`)},
	{"Preload", regexp.MustCompile(`^preloading `), regexp.MustCompile(`other machines after the preload`)},
	{"Audit", regexp.MustCompile(`^auditing `), regexp.MustCompile(`other machines after the audit`)},
}

var measurementStart = regexp.MustCompile(`^measurement for `)

// columns lists the rates that a row shows. The first seven add up to 100%.
var columns = []struct {
	name string
	read func(*sample) float64
}{
	{"Peers, user %", func(s *sample) float64 { return 100 * s.PeerUser }},
	{"Peers, kernel %", func(s *sample) float64 { return 100 * s.PeerKernel }},
	{"Runner %", func(s *sample) float64 { return 100 * s.Runner }},
	{"Other programs and interrupts %", func(s *sample) float64 {
		return 100 * (s.At - s.PeerUser - s.PeerKernel - s.Runner - s.Stolen - s.DiskWait - s.Idle)
	}},
	{"Stolen %", func(s *sample) float64 { return 100 * s.Stolen }},
	{"Idle, disk %", func(s *sample) float64 { return 100 * s.DiskWait }},
	{"Idle %", func(s *sample) float64 { return 100 * s.Idle }},
	{"A task awaits the core %", func(s *sample) float64 { return 100 * s.CPUStall }},
	{"A task awaits the disk %", func(s *sample) float64 { return 100 * s.DiskStall }},
	{"Datagrams/s", func(s *sample) float64 { return s.Sent }},
	{"Dropped/s", func(s *sample) float64 { return s.Dropped }},
}

type summarizeCommand struct {
	Directories []string `arg:"" help:"One directory for each machine."`
	RowSeconds  float64  `default:"120" help:"Time that a row of the measurement covers."`
}

func (c *summarizeCommand) Run() error {
	if c.RowSeconds < 1 {
		return fmt.Errorf("--row-seconds is %v, expected at least 1", c.RowSeconds)
	}
	var machines []*machine
	for _, directory := range c.Directories {
		m, err := loadMachine(directory)
		if err != nil {
			return err
		}
		machines = append(machines, m)
	}
	writeTable(os.Stdout, machines, c.RowSeconds)
	return nil
}

// writeTable gives each phase and each part of the measurement two rows of means: all machines, and
// the worst tenth. Those are the last to finish a phase, and the least idle in the measurement.
func writeTable(output io.Writer, machines []*machine, rowSeconds float64) {
	fmt.Fprint(output, "| Phase | Machines | 50%; 90%; last finished, s | Signature check, µs |")
	for _, column := range columns {
		fmt.Fprintf(output, " %s |", column.name)
	}
	fmt.Fprintf(output, " Probes, p50; p90; p99, ms | Timer delay, the same |\n|---|---|%s\n", strings.Repeat("--:|", 4+len(columns)))
	for _, phase := range phases {
		writePhase(output, phase.name, machines, phase.start, phase.end)
	}
	start, hasStarted := findMedianEntry(machines, measurementStart)
	end, hasEnded := findMedianEntry(machines, phases[len(phases)-1].start)
	if !hasEnded {
		end = machines[0].samples[len(machines[0].samples)-1].At
	}
	for from := start; hasStarted && from+rowSeconds/2 < end; from += rowSeconds {
		to := min(end, from+rowSeconds)
		writeRows(output, fmt.Sprintf("Load, %.0f to %.0f s", from-start, to-start), "", machines, from, to, func(m *machine) float64 {
			return -m.computeRate(func(s *sample) float64 { return s.Idle + s.DiskWait }, from, to)
		})
	}
}

func findMedianEntry(machines []*machine, pattern *regexp.Regexp) (at float64, isFound bool) {
	var times []float64
	for _, m := range machines {
		if at, isFound := m.findEntry(pattern); isFound {
			times = append(times, at)
		}
	}
	if len(times) == 0 {
		return 0, false
	}
	return findQuantile(times, 50), true
}

// writePhase covers the time until 90% of the machines had finished. A machine without the last line counts until its last sample.
func writePhase(output io.Writer, name string, machines []*machine, startPattern, endPattern *regexp.Regexp) {
	start, hasStarted := findMedianEntry(machines, startPattern)
	if !hasStarted {
		return
	}
	durations, unfinishedCount := map[*machine]float64{}, 0
	var values []float64
	for _, m := range machines {
		end, hasEnded := m.findEntry(endPattern)
		if !hasEnded {
			end = m.samples[len(m.samples)-1].At
			unfinishedCount++
		}
		durations[m] = end - start
		values = append(values, end-start)
	}
	times := fmt.Sprintf("%.0f; %.0f; %.0f", findQuantile(values, 50), findQuantile(values, 90), findQuantile(values, 100))
	if unfinishedCount > 0 {
		times += fmt.Sprintf(" (%d unfinished)", unfinishedCount)
	}
	writeRows(output, name, times, machines, start, start+max(1, findQuantile(values, 90)), func(m *machine) float64 { return durations[m] })
}

func writeRows(output io.Writer, name, times string, machines []*machine, from, to float64, getScore func(*machine) float64) {
	ranked := slices.SortedFunc(slices.Values(machines), func(a, b *machine) int { return cmp.Compare(getScore(b), getScore(a)) })
	writeRow(output, fmt.Sprintf("%s | All | %s", name, times), ranked, from, to)
	writeRow(output, " | Worst tenth | ", ranked[:(len(ranked)+9)/10], from, to)
}

func writeRow(output io.Writer, label string, machines []*machine, from, to float64) {
	computeMean := func(getValue func(*machine) float64) (mean float64) {
		for _, m := range machines {
			mean += getValue(m) / float64(len(machines))
		}
		return mean
	}
	fmt.Fprintf(output, "| %s | %.0f |", label, computeMean((*machine).getVerifyMicroseconds))
	for _, column := range columns {
		fmt.Fprintf(output, " %.0f |", computeMean(func(m *machine) float64 { return m.computeRate(column.read, from, to) }))
	}
	fmt.Fprintf(output, " %s | %s |\n",
		formatQuantiles(machines, from, to, func(s *sample) []int64 { return s.RoundTrips }),
		formatQuantiles(machines, from, to, func(s *sample) []int64 { return s.TimerDelays }))
}

// formatQuantiles pools the values of all samples between two times. The result is empty without any.
func formatQuantiles(machines []*machine, from, to float64, read func(*sample) []int64) string {
	var values []float64
	for _, m := range machines {
		for index := range m.samples {
			if s := &m.samples[index]; s.At > from && s.At <= to {
				for _, value := range read(s) {
					values = append(values, float64(value))
				}
			}
		}
	}
	if len(values) == 0 {
		return ""
	}
	return fmt.Sprintf("%.0f; %.0f; %.0f", findQuantile(values, 50), findQuantile(values, 90), findQuantile(values, 99))
}
