package simulate

import "pollen.example/pollen/internal/testnet/virtual"

// StopCharging makes computation free.
func (b *Backend) StopCharging() {
	for _, core := range b.cpu.cores {
		core.SetCosts(virtual.Costs{})
	}
}
