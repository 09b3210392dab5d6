package report

import (
	"cmp"
	"runtime"
	"slices"
	"time"
)

// maxBusiestMachines limits the machines that a report names.
const maxBusiestMachines = 5

// Usage is the use of resources between two polls.
type Usage struct {
	// SimulatedIndex identifies one of the machines of a simulation.
	SimulatedIndex    int
	Midpoint, Elapsed time.Duration
	// CPUShare is relative to all cores for a machine, and to one core for a process.
	CPUShare float64
	// BusyShare is the share of a machine's cores that was not idle.
	BusyShare   float64
	MemoryBytes uint64
	// SentBytes is measured only for the supervisor.
	SentBytes uint64
}

// Load describes a machine or the supervisor over a time range.
type Load struct {
	CPUPercent   Number `json:"cpu_percent"`
	PeakMemoryMB Number `json:"peak_memory_mb"`
	UploadBytes  Number `json:"upload_bytes_s"`
	busyPercent  Number
}

// summarizeLoad returns nil if no sample is in the range.
func summarizeLoad(samples []Usage, interval selection) *Load {
	var load Load
	var seconds Number
	for _, sample := range samples {
		if interval.contains(sample.Midpoint) {
			seconds += Number(sample.Elapsed.Seconds())
			load.CPUPercent += Number(sample.CPUShare * 100 * sample.Elapsed.Seconds())
			load.busyPercent += Number(sample.BusyShare * 100 * sample.Elapsed.Seconds())
			load.PeakMemoryMB = max(load.PeakMemoryMB, Number(sample.MemoryBytes)/bytesPerMB)
			load.UploadBytes += Number(sample.SentBytes)
		}
	}
	if seconds == 0 {
		return nil
	}
	return &Load{load.CPUPercent / seconds, load.PeakMemoryMB, load.UploadBytes / seconds, load.busyPercent / seconds}
}

// Machines describes the distribution of Load over the machines.
type Machines struct {
	Count int `json:"count"`
	// CPUPercent is the CPU time of the runner and its processes, relative to the cores that they may use.
	CPUPercent Quantiles `json:"cpu_percent"`
	// BusyPercent is the time for which those cores were not idle, so it shows saturation. It includes
	// kernel threads, other programs, and what a hypervisor withheld.
	BusyPercent  Quantiles `json:"busy_percent"`
	PeakMemoryMB Quantiles `json:"peak_memory_mb"`
	// Busiest lists the indexes of the machines with the highest CPU use.
	Busiest []int `json:"busiest"`
}

// summarizeMachines returns nil if no machine has a sample in the range.
func (d *Digest) summarizeMachines(interval selection) *Machines {
	var indexes []int
	var cpu, busy, memory []float64
	cpuByIndex := map[int]Number{}
	for index, samples := range d.Machines {
		if load := summarizeLoad(samples, interval); load != nil {
			indexes, cpuByIndex[index] = append(indexes, index), load.CPUPercent
			busy = append(busy, float64(load.busyPercent))
			cpu, memory = append(cpu, float64(load.CPUPercent)), append(memory, float64(load.PeakMemoryMB))
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(cpuByIndex[b], cpuByIndex[a]), a-b) })
	return &Machines{
		Count: len(indexes), CPUPercent: NewQuantiles(cpu), BusyPercent: NewQuantiles(busy),
		PeakMemoryMB: NewQuantiles(memory), Busiest: indexes[:min(len(indexes), maxBusiestMachines)],
	}
}

// MeasureLiveHeap collects garbage, and returns the bytes that remain on the heap.
func MeasureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
