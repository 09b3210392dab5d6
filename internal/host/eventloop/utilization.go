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
		idleTime, isKnown := ReadIdleTime()
		if !isKnown {
			return now
		}
		return idleTime
	})
	return max(ofMachine, l.ownUtilization.Measure(now, func() time.Duration { return now - l.busyTime }))
}

// ReadIdleTime returns the mean idle time of the cores on which this process may run, or false if that is unknown.
// A tickless kernel measures that time, whereas it samples the busy times. It excludes what a hypervisor withholds.
func ReadIdleTime() (time.Duration, bool) {
	cores, _ := cpu.Times(true)
	var seconds, coreCount float64
	for _, core := range selectAllowedCores(cores) {
		seconds, coreCount = seconds+core.Idle+core.Iowait, coreCount+1
	}
	return time.Duration(seconds / max(coreCount, 1) * float64(time.Second)), seconds > 0
}
