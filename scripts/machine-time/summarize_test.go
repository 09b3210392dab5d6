//go:build linux

package main

import (
	"strings"
	"testing"
)

func TestTableSeparatesTheLastMachinesOfAPhase(t *testing.T) {
	var machines []*machine
	for index := range 10 {
		m := &machine{
			samples: []sample{{VerifyMicroseconds: 50}, {At: 400, PeerUser: 160, PeerKernel: 40, Idle: 120, Sent: 4000, VerifyMicroseconds: 50}},
			log:     []logEntry{{20, "preloading 5 records"}, {float64(120 + index), "waiting for the other machines after the preload"}},
		}
		if index == 9 {
			m.samples = []sample{
				{VerifyMicroseconds: 100},
				{At: 100, PeerUser: 40, PeerKernel: 10, Stolen: 30, Sent: 1000, VerifyMicroseconds: 100, RoundTrips: []int64{900, 2}, TimerDelays: []int64{7}},
				{At: 400, PeerUser: 160, PeerKernel: 40, Stolen: 120, Sent: 4000, VerifyMicroseconds: 100},
			}
			m.log = m.log[:1]
		}
		machines = append(machines, m)
	}
	var output strings.Builder
	writeTable(&output, machines, 120)
	expected := "| Preload | All | 104; 108; 380 (1 unfinished) | 55 | 40 | 10 | 0 | 20 | 3 | 0 | 27 | 0 | 0 | 10 | 0 | 2; 900; 900 | 7; 7; 7 |\n" +
		"|  | Worst tenth |  | 100 | 40 | 10 | 0 | 20 | 30 | 0 | 0 | 0 | 0 | 10 | 0 | 2; 900; 900 | 7; 7; 7 |\n"
	if !strings.HasSuffix(output.String(), expected) {
		t.Errorf("table is\n%s\nexpected it to end with\n%s", &output, expected)
	}
}
