//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// progressLine matches the time and the text of a line of the runner's log.
var progressLine = regexp.MustCompile(`(?m)^\[ *(\d+) s\] (.*)$`)

type logEntry struct {
	at   float64
	text string
}

// machine is what one machine has recorded.
type machine struct {
	samples []sample
	log     []logEntry
}

func loadMachine(directory string) (*machine, error) {
	samples, sampleErr := os.ReadFile(filepath.Join(directory, "samples.jsonl"))
	log, logErr := os.ReadFile(filepath.Join(directory, "run.log"))
	if err := errors.Join(sampleErr, logErr); err != nil {
		return nil, err
	}
	m := &machine{}
	for line := range bytes.Lines(samples) {
		var s sample
		if err := json.Unmarshal(line, &s); err != nil {
			return nil, fmt.Errorf("sample %d of %s: %w", len(m.samples)+1, directory, err)
		}
		if len(m.samples) > 0 && s.Runner < m.samples[len(m.samples)-1].Runner {
			break // The runner has exited, and its counters are gone.
		}
		m.samples = append(m.samples, s)
	}
	if len(m.samples) < 2 {
		return nil, fmt.Errorf("%s has %d samples, expected at least 2", directory, len(m.samples))
	}
	for _, match := range progressLine.FindAllSubmatch(log, -1) {
		at, _ := strconv.ParseFloat(string(match[1]), 64) // It has only digits.
		m.log = append(m.log, logEntry{at, string(match[2])})
	}
	return m, nil
}

// findEntry returns the time of the first log line that matches.
func (m *machine) findEntry(pattern *regexp.Regexp) (at float64, isFound bool) {
	index := slices.IndexFunc(m.log, func(entry logEntry) bool { return pattern.MatchString(entry.text) })
	if index < 0 {
		return 0, false
	}
	return m.log[index].at, true
}

// interpolate returns the value of a counter at a time, limited to the time of the samples.
func (m *machine) interpolate(read func(*sample) float64, at float64) float64 {
	index := slices.IndexFunc(m.samples, func(s sample) bool { return s.At >= at })
	if index < 0 {
		return read(&m.samples[len(m.samples)-1])
	}
	if index == 0 {
		return read(&m.samples[0])
	}
	before, after := &m.samples[index-1], &m.samples[index]
	return read(before) + (read(after)-read(before))*(at-before.At)/(after.At-before.At)
}

// computeRate returns the increase of a counter for each second between two times.
func (m *machine) computeRate(read func(*sample) float64, from, to float64) float64 {
	return (m.interpolate(read, to) - m.interpolate(read, from)) / (to - from)
}

// getVerifyMicroseconds returns the median of the run.
func (m *machine) getVerifyMicroseconds() float64 {
	var values []float64
	for _, s := range m.samples {
		values = append(values, s.VerifyMicroseconds)
	}
	return findQuantile(values, 50)
}

// findQuantile uses the nearest rank. It sorts values, which must not be empty.
func findQuantile(values []float64, percent int) float64 {
	slices.Sort(values)
	return values[max(0, (len(values)*percent+99)/100-1)]
}
