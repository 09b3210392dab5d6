package eventloop

import (
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

// GetProcessorUtilization implements env.Env. The loop's own share of the elapsed time shows what idle cores
// hide: one saturated thread among many cores, or a container that has used up its quota.
func (l *Loop) GetProcessorUtilization() float64 {
	now := l.Now()
	ofMachine := l.machineUtilization.Measure(now, func() time.Duration {
		idleTime, isKnown := readIdleTime(outranksNiceJobs())
		if !isKnown {
			return now
		}
		return idleTime
	})
	return max(ofMachine, l.ownUtilization.Measure(now, func() time.Duration { return now - l.busyTime }))
}

// ReadIdleTime returns the mean idle time of the cores on which this process may run, or false if that is unknown.
// A tickless kernel measures that time, whereas it samples the busy times. It excludes what a hypervisor withholds.
func ReadIdleTime() (time.Duration, bool) { return readIdleTime(false) }

// readIdleTime with includesNice also counts the time of jobs with a lowered priority, which yield the processor.
func readIdleTime(includesNice bool) (time.Duration, bool) {
	idleTime := computeIdleTime(readAllowedCores(), includesNice)
	return idleTime, idleTime > 0
}

func computeIdleTime(cores []cpu.TimesStat, includesNice bool) time.Duration {
	var seconds float64
	for _, core := range cores {
		seconds += core.Idle + core.Iowait
		if includesNice {
			seconds += core.Nice
		}
	}
	return time.Duration(seconds / float64(max(len(cores), 1)) * float64(time.Second))
}
