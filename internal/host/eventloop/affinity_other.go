//go:build !linux

package eventloop

import "github.com/shirou/gopsutil/v4/cpu"

func readAllowedCores() []cpu.TimesStat {
	cores, _ := cpu.Times(true) // Without them, the utilization is unknown.
	return cores
}

func outranksNiceJobs() bool { return false }
