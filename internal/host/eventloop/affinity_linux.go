package eventloop

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"
)

func selectAllowedCores(cores []cpu.TimesStat) []cpu.TimesStat {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // It fails only with over 1,024 cores.
	return slices.DeleteFunc(cores, func(core cpu.TimesStat) bool {
		index, err := strconv.Atoi(strings.TrimPrefix(core.CPU, "cpu"))
		return err != nil || !allowed.IsSet(index)
	})
}

// outranksNiceJobs reports whether the priority of this process is not lowered itself.
func outranksNiceJobs() bool {
	const defaultPriority = 20 // The system call returns 20 minus the nice value.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return err == nil && priority >= defaultPriority
}
