package syncgroup

import (
	"time"

	"pollen.example/pollen/internal/testnet/virtual"
)

// ShareBusyCore moves hosts to a core that has a load of busyShare besides, and runs network until they have measured that.
func ShareBusyCore(network *virtual.Network, busyShare float64, hosts ...*virtual.Host) {
	const period, firstAddressIndex = 10 * time.Millisecond, 1000
	core, neighbour := network.AddCore(), network.AddHost("neighbour", virtual.MakeAddress(firstAddressIndex+int(100*busyShare)))
	core.SetCosts(virtual.Costs{Send: time.Duration(busyShare * float64(period))})
	neighbour.SetCore(core)
	for _, host := range hosts {
		host.SetCore(core)
		host.GetProcessorUtilization()
	}
	var chargeCore func()
	chargeCore = func() {
		neighbour.After(period, chargeCore)
		neighbour.ChargeSend()
	}
	chargeCore()
	network.RunFor(10 * time.Second)
}
