package simulate

import (
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/virtual"
)

type diskImage struct {
	id    driver.ProcessID
	image int
}

// prepareDisk makes the disk ready for a start on host.
func (m *machine) prepareDisk(host *virtual.Host) {
	if m.disk == nil {
		m.disk = store.NewMemoryDisk(host)
	}
	m.disk.Crash()
	m.disk.Capacity = 0
	if m.isDiskFull {
		m.disk.Capacity, m.isDiskFull = max(1, m.disk.Size()), false
	}
}

// SaveDisk implements driver.Backend.
func (b *Backend) SaveDisk(id driver.ProcessID, image int) {
	if disk := b.getMachine(id).disk; disk != nil {
		b.images[diskImage{id, image}] = disk.Snapshot()
	}
}

// RestoreDisk implements driver.Backend.
func (b *Backend) RestoreDisk(id driver.ProcessID, image int) {
	if m := b.getMachine(id); m.disk != nil {
		m.disk.Restore(b.images[diskImage{id, image}])
		m.hasOldDisk = true
	}
}

// DamageDisk implements driver.Backend.
func (b *Backend) DamageDisk(id driver.ProcessID, fault driver.DiskFault) {
	m := b.getMachine(id)
	switch {
	case fault == driver.DiskFull:
		m.isDiskFull = true
	case fault == driver.DiskErased:
		m.disk, m.hasOldDisk = nil, false
	case m.disk != nil:
		m.disk.Corrupt()
	}
}
