//go:build !linux

package eventloop

import "github.com/shirou/gopsutil/v4/cpu"

func selectAllowedCores(cores []cpu.TimesStat) []cpu.TimesStat { return cores }

func outranksNiceJobs() bool { return false }
