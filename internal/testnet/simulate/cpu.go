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

// startCharging sets the costs. Sends stay free, and the calibrated slowdowns make up for that.
func (b *Backend) startCharging() {
	for index, core := range b.cpu.cores {
		core.SetCosts(virtual.ComputeCosts(cmp.Or(b.options.CPUSlowdown, 1), index, len(b.cpu.cores)))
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
