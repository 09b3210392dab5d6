package scale

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// backgroundBytes is the mean size of the datagrams that are not reads, both when calm and in a storm.
	backgroundBytes = 500

	maxPeersPerCore   = 1000
	maxPeersPerGroup  = 250
	maxBackgroundRate = 1000
	maxCPUSlowdown    = 1000
)

// MachineOptions make the members and clients of MeasureRate share cores. journal/cpu-model.md has the calibration.
type MachineOptions struct {
	// PeersPerCore is zero if computation is free.
	PeersPerCore int `json:"peers_per_core,omitempty"`
	// Peers is the size of the whole network. Zero selects one peer for each slot.
	Peers       int     `json:"peers,omitempty"`
	CPUSlowdown float64 `json:"cpu_slowdown,omitempty"`
	// BackgroundRate stands for writes, copies and membership, in datagrams that a peer sends and receives
	// each second. They take processor time, but no uplink.
	BackgroundRate float64 `json:"background_datagrams_s,omitempty"`
}

func (o MachineOptions) validate(groupCount int) error {
	switch {
	case o.PeersPerCore < 0 || o.PeersPerCore > maxPeersPerCore || o.Peers < 0 || o.Peers > maxPeersPerGroup*groupCount:
		return fmt.Errorf("there are %d peers and %d on each core, expected 0 to %d and 0 to %d",
			o.Peers, o.PeersPerCore, maxPeersPerGroup*groupCount, maxPeersPerCore)
	case o.PeersPerCore == 0 && o.BackgroundRate != 0:
		return fmt.Errorf("the background rate is %v, expected 0 without peers per core", o.BackgroundRate)
	case o.PeersPerCore == 0:
		return nil
	case math.IsNaN(o.CPUSlowdown) || o.CPUSlowdown <= 0 || o.CPUSlowdown > maxCPUSlowdown:
		return fmt.Errorf("the CPU slowdown is %v, expected above 0 and at most %d", o.CPUSlowdown, maxCPUSlowdown)
	case math.IsNaN(o.BackgroundRate) || o.BackgroundRate < 0 || o.BackgroundRate > maxBackgroundRate:
		return fmt.Errorf("the background rate is %v, expected 0 to %d", o.BackgroundRate, maxBackgroundRate)
	}
	return nil
}

// createCores adds the cores of the samples' share of the network. Clients and the members of other groups
// run on them too, so that they do all the work of the lookups, as the machines of a whole network do.
func (s *study) createCores(options RateOptions) {
	if options.PeersPerCore == 0 {
		return
	}
	peersPerGroup := float64(cmp.Or(options.Peers, s.network.GroupSize*options.Groups)) / float64(options.Groups)
	groupCount := options.Samples
	if options.HotRate > 0 {
		groupCount += aggregation.GroupCount
	}
	for range max(1, int(math.Round(float64(groupCount)*peersPerGroup/float64(options.PeersPerCore)))) {
		s.cores = append(s.cores, s.clock.AddCore())
	}
}

// startCharging sets the costs, and runs the background load for duration.
func (s *study) startCharging(options MachineOptions, duration time.Duration) {
	random, payload := rand.New(rand.NewPCG(s.scenario.Seed, 0)), make([]byte, backgroundBytes)
	end := s.clock.Now() + duration
	for index, core := range s.cores {
		core.SetCosts(virtual.ComputeRentedCosts(options.CPUSlowdown, index, len(s.cores)))
		for instance := range options.PeersPerCore {
			// No link has an address of 127.0.0.0/16.
			address := netip.AddrFrom4([4]byte{127, 0, byte(index >> 8), byte(index)})
			host := s.clock.AddHost("background", netip.AddrPortFrom(address, uint16(instance)))
			host.SetCore(core)
			host.SetReceiver(func(netip.AddrPort, []byte) {
				host.ChargeSend()
				core.ForwardPacket(func() {})
			})
			var scheduleDatagram func()
			scheduleDatagram = func() {
				seconds := random.ExpFloat64() / options.BackgroundRate
				if seconds < (end - s.clock.Now()).Seconds() {
					s.clock.After(time.Duration(seconds*float64(time.Second)), func() {
						core.ForwardPacket(func() { host.Receive(netip.AddrPort{}, payload) })
						scheduleDatagram()
					})
				}
			}
			scheduleDatagram()
		}
	}
}

// forwardPacket passes a packet through the network stack of the machine of site.
func (s *study) forwardPacket(site link.Site, onForwarded func()) {
	if len(s.cores) == 0 {
		onForwarded()
		return
	}
	s.cores[site.Host%len(s.cores)].ForwardPacket(onForwarded)
}

func (s *study) listBusyTimes() (busyTimes []time.Duration) {
	for _, core := range s.cores {
		busyTimes = append(busyTimes, core.BusyTime())
	}
	return busyTimes
}
