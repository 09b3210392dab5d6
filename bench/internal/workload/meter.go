package workload

import (
	"fmt"
	"math"
	"os"
	"time"

	"github.com/shirou/gopsutil/v4/load"
	"github.com/shirou/gopsutil/v4/process"

	"pollen.example/pollen/bench/internal/memnet"
)

// measureUsage returns what the process and network consume while action runs.
func measureUsage(network *memnet.Network, action func()) (Usage, error) {
	self := process.Process{Pid: int32(os.Getpid())}
	cpuBefore, err := self.Times()
	if err != nil {
		return Usage{}, fmt.Errorf("read CPU time: %w", err)
	}
	startedAt, before := time.Now(), network.Counters()
	action()
	duration, after := time.Since(startedAt), network.Counters()
	cpuAfter, err := self.Times()
	if err != nil {
		return Usage{}, fmt.Errorf("read CPU time: %w", err)
	}
	loadAverage, err := load.Avg()
	if err != nil {
		return Usage{}, fmt.Errorf("read load average: %w", err)
	}
	return Usage{
		Seconds:    roundToHundredths(duration.Seconds()),
		CPUSeconds: roundToHundredths(cpuAfter.User + cpuAfter.System - cpuBefore.User - cpuBefore.System),
		Bytes:      after.Bytes - before.Bytes, Datagrams: after.Datagrams - before.Datagrams,
		LateDatagrams: after.LateDatagrams - before.LateDatagrams, LoadAverage: loadAverage.Load1,
	}, nil
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }
