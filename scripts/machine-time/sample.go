//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"pollen.example/pollen/internal/testnet/shard"
)

// ticksPerSecond is the unit of the times in /proc/PID/stat.
const ticksPerSecond = 100

// sample holds the cumulative counters of a machine. Times are in seconds, as means over its cores.
type sample struct {
	// At is the time since the start of the run.
	At float64
	// PeerUser and PeerKernel cover the runner's children. The kernel time is that of their sockets, files and wake-ups.
	PeerUser, PeerKernel float64
	Runner               float64
	// Idle excludes DiskWait. Stolen is what a hypervisor withheld.
	Idle, DiskWait, Stolen float64
	// CPUStall and DiskStall are the times for which any task waited for a core, or for the disk.
	CPUStall, DiskStall float64
	// Sent counts all UDP datagrams, and Dropped those that found a full receive buffer.
	Sent, Dropped float64
	// VerifyMicroseconds is not cumulative: it is the time of one signature check, as a measure of the processor's speed.
	VerifyMicroseconds float64
	// RoundTrips has those of the probes since the previous sample, and TimerDelays how late each probe was sent, in ms.
	// A round trip includes one wait of this program for the core, which TimerDelays shows by itself.
	RoundTrips, TimerDelays []int64 `json:",omitempty"`
}

type sampleCommand struct {
	Start    time.Time     `required:"" help:"Start time of the run."`
	Interval time.Duration `default:"10s" help:"Time between two samples."`
	Duration time.Duration `default:"1h" help:"Time after which the command exits."`
	Hosts    string        `and:"probes" placeholder:"FILE" help:"Host list of the run. With it, the machines probe each other on the UDP ports of that list."`
	Index    int           `and:"probes" placeholder:"I" help:"Index of this machine in the list."`
}

// startProbes returns nil without a host list.
func (c *sampleCommand) startProbes() (*prober, error) {
	if c.Hosts == "" {
		return nil, nil
	}
	hosts, err := shard.LoadHosts(context.Background(), c.Hosts)
	if err != nil {
		return nil, err
	}
	if c.Index < 0 || c.Index >= len(hosts) {
		return nil, fmt.Errorf("--index is %d, expected 0 to %d", c.Index, len(hosts)-1)
	}
	return startProber(hosts, c.Index)
}

func (c *sampleCommand) Run() error {
	probes, err := c.startProbes()
	if err != nil {
		return err
	}
	output := json.NewEncoder(os.Stdout)
	for at := max(0, time.Since(c.Start).Truncate(c.Interval)); at <= c.Duration; at += c.Interval {
		time.Sleep(time.Until(c.Start.Add(at)))
		s := sample{At: roundToCentiseconds(time.Since(c.Start).Seconds())}
		if err := s.readCounters(); err != nil {
			return fmt.Errorf("read counters: %w", err)
		}
		s.VerifyMicroseconds = measureVerification()
		if probes != nil {
			s.RoundTrips, s.TimerDelays = probes.takeMeasurements()
		}
		if err := output.Encode(s); err != nil {
			return err
		}
	}
	return nil
}

func roundToCentiseconds(seconds float64) float64 { return math.Round(100*seconds) / 100 }

func (s *sample) readCounters() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	self, selfErr := proc.Self()
	stat, statErr := proc.Stat()
	cpuPressure, cpuErr := proc.PSIStatsForResource("cpu")
	diskPressure, diskErr := proc.PSIStatsForResource("io")
	processes, processErr := proc.AllProcs()
	snmp, snmpErr := self.Snmp()
	if err := errors.Join(selfErr, statErr, cpuErr, diskErr, processErr, snmpErr); err != nil {
		return err
	}
	for _, process := range processes {
		s.addProcess(process)
	}
	s.Idle, s.DiskWait, s.Stolen = stat.CPUTotal.Idle, stat.CPUTotal.Iowait, stat.CPUTotal.Steal
	for _, seconds := range []*float64{&s.PeerUser, &s.PeerKernel, &s.Runner, &s.Idle, &s.DiskWait, &s.Stolen} {
		*seconds = roundToCentiseconds(*seconds / float64(len(stat.CPU)))
	}
	s.CPUStall = roundToCentiseconds(float64(cpuPressure.Some.Total) / 1e6)
	s.DiskStall = roundToCentiseconds(float64(diskPressure.Some.Total) / 1e6)
	s.Sent, s.Dropped = *snmp.Udp.OutDatagrams, *snmp.Udp.RcvbufErrors
	return nil
}

// addProcess ignores other programs, and a process that has ended: the runner's counters of its children include that.
func (s *sample) addProcess(process procfs.Proc) {
	stat, err := process.Stat()
	if err != nil || !strings.HasPrefix(stat.Comm, "pollen-testnet") {
		return
	}
	arguments, _ := process.CmdLine() // It is empty for a child that awaits its parent.
	if slices.Contains(arguments, "run") {
		s.Runner += stat.CPUTime()
		s.PeerUser += float64(stat.CUTime) / ticksPerSecond
		s.PeerKernel += float64(stat.CSTime) / ticksPerSecond
		return
	}
	s.PeerUser += float64(stat.UTime) / ticksPerSecond
	s.PeerKernel += float64(stat.STime) / ticksPerSecond
}

// measureVerification returns the median of a few checks, which a preemption does not change.
func measureVerification() (microseconds float64) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey, signature := ed25519.PublicKey(key[ed25519.SeedSize:]), ed25519.Sign(key, nil)
	durations := make([]time.Duration, 9)
	for index := range durations {
		start := time.Now()
		ed25519.Verify(publicKey, nil, signature)
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return float64(durations[len(durations)/2].Microseconds())
}
