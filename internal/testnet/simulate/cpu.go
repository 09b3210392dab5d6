package simulate

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

// processors holds the cores that the peers and clients share. It has none if computation is free.
type processors struct {
	cores []*virtual.Core
	// measuredBusyTime is the sum over all cores at measuredAt.
	measuredBusyTime, measuredAt time.Duration
}

// computeCosts returns the costs on a core that is slowdown times as slow as the one on which a
// datagram between calm processes took 125 µs in all. journal/cpu-model.md has the calibration.
func computeCosts(slowdown float64) virtual.Costs {
	scale := func(microseconds float64) time.Duration {
		return time.Duration(microseconds * slowdown * float64(time.Microsecond))
	}
	return virtual.Costs{Wakeup: scale(35), Timer: scale(2), Send: scale(35), Receive: scale(35), ReceivedKilobyte: scale(50)}
}

func (b *Backend) createCores() {
	if peersPerCore := b.options.PeersPerCore; peersPerCore > 0 {
		for index := range (b.setup.Scenario.PeerCount()-1)/peersPerCore + 1 {
			b.cpu.cores = append(b.cpu.cores, b.lanes[index%len(b.lanes)].AddCore())
		}
	}
}

// getCoreIndex returns the index of the core of site, or of its host if there are no cores.
func (b *Backend) getCoreIndex(site link.Site) int {
	if len(b.cpu.cores) == 0 {
		return site.Host
	}
	return site.Host % len(b.cpu.cores)
}

// startCharging spreads the speeds of the cores over a factor of two, like those of rented machines.
func (b *Backend) startCharging() {
	for index, core := range b.cpu.cores {
		relativeCost := (1 + (float64(index)+0.5)/float64(len(b.cpu.cores))) / 1.5
		core.SetCosts(computeCosts(cmp.Or(b.options.CPUSlowdown, 1) * relativeCost))
	}
}

// MeasureMachine implements driver.MachineMeter. All cores count as one machine.
func (b *Backend) MeasureMachine() driver.MachineUsage {
	previous := b.cpu
	b.cpu.measuredBusyTime, b.cpu.measuredAt = 0, b.Now()
	for _, core := range b.cpu.cores {
		b.cpu.measuredBusyTime += core.BusyTime()
	}
	capacity := time.Duration(len(b.cpu.cores)) * (b.Now() - previous.measuredAt)
	share := float64(b.cpu.measuredBusyTime-previous.measuredBusyTime) / float64(max(1, capacity))
	return driver.MachineUsage{CPUShare: share, BusyShare: share}
}
