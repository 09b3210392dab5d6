package process

import (
	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/mem"
)

// MeasureMachine implements driver.MachineMeter. Time that a hypervisor took counts as busy. A value
// that the kernel does not supply is zero.
func (*Backend) MeasureMachine() (cpuShare float64, memoryBytes uint64) {
	if percents, err := cpu.Percent(0, false); err == nil && len(percents) > 0 {
		cpuShare = percents[0] / 100
	}
	if memory, err := mem.VirtualMemory(); err == nil {
		memoryBytes = memory.Total - memory.Available
	}
	return cpuShare, memoryBytes
}
