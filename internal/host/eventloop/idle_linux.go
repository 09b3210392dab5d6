package eventloop

import (
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"
)

// ReadIdleTime returns the mean idle time of the cores on which this process may run, or false if that is unknown.
// A tickless kernel measures that time, whereas it samples the busy times.
func ReadIdleTime() (time.Duration, bool) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // It fails only with over 1,024 cores.
	cores, _ := cpu.Times(true)
	var seconds, coreCount float64
	for _, core := range cores {
		index, err := strconv.Atoi(strings.TrimPrefix(core.CPU, "cpu"))
		if err == nil && allowed.IsSet(index) {
			seconds, coreCount = seconds+core.Idle+core.Iowait, coreCount+1
		}
	}
	return time.Duration(seconds / max(coreCount, 1) * float64(time.Second)), seconds > 0
}
