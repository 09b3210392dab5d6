package driver

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/shard"
)

const (
	bytesPerKbit = 125
	// rttSampleCount is the number of pairs from which the report describes the round-trip times.
	rttSampleCount = 20_000
)

// allocateSite returns an unused host, in region unless region is empty.
func (d *driver) allocateSite(region string) link.Site {
	for {
		site := link.Site{Host: d.shard.Globalize(d.hostCount)}
		d.hostCount++
		if site.Host >= link.MaxHosts || (d.shard.IsPartial() && d.hostCount > shard.ProcessPortCount) {
			d.finish(fmt.Errorf("the run needs more than %d addresses on this machine", d.hostCount-1))
			return link.Site{}
		}
		if d.scenario.Network.Regions[region] == 0 || d.getRegion(site) == region {
			return site
		}
	}
}

// getRegion returns the name of the region of site, or "" in a scenario without regions.
func (d *driver) getRegion(site link.Site) string {
	if names := d.scenario.Network.Regions.Names(); len(names) > 0 {
		return names[d.topology.Region(site.Host)]
	}
	return ""
}

func (d *driver) findRegion(name string) int {
	return slices.Index(d.scenario.Network.Regions.Names(), name)
}

// DrawHomeProfile returns a random home link, without a site.
func DrawHomeProfile(network *scenario.Network, random *rand.Rand) link.Profile {
	return link.Profile{
		Jitter:      scaleDuration(time.Millisecond, network.JitterMilliseconds.Draw(random)),
		LossShare:   network.LossPercent.Draw(random) / 100,
		UplinkRate:  network.UplinkKbit.Draw(random) * bytesPerKbit,
		UplinkQueue: scaleDuration(time.Millisecond, network.UplinkQueueMilliseconds),
		NAT: link.NAT{
			Type:    link.NATType(network.NAT.Choose(random.Float64())),
			Timeout: scaleDuration(time.Second, network.NATTimeoutSeconds.Draw(random)), MaxMappings: network.NATMaxMappings,
		},
	}
}

// addHomeProcess adds an honest peer or client with a random home link and clock.
func (d *driver) addHomeProcess(kind ProcessKind, region string) *process {
	network := &d.scenario.Network
	p := d.addProcess(ProcessSpec{
		Kind: kind, UploadLimit: d.scenario.Pollen.UploadLimit, ClockOffset: d.drawSeconds(network.ClockOffsetSeconds),
		Profile: DrawHomeProfile(network, d.random),
	})
	if network.ClockRateErrorPPM != nil {
		p.spec.ClockRateError = network.ClockRateErrorPPM.Draw(d.random) / 1e6
	}
	if network.DuplicatePercent != nil {
		p.spec.Profile.DuplicateShare = network.DuplicatePercent.Draw(d.random) / 100
	}
	p.spec.Profile.Site = d.allocateSite(region)
	p.isMultiDevice = d.drawBernoulli(d.scenario.Load.MultiDeviceShare)
	return p
}

func (p *process) hasHardNAT() bool {
	return p.spec.Profile.NAT.Type == link.Symmetric || p.spec.Profile.NAT.Type == link.UDPBlocked
}

func (p *process) getNATName() string {
	return string(cmp.Or(p.spec.Profile.NAT.Type, link.Public))
}

// measureDistributions describes the links of the initial honest peers.
func (d *driver) measureDistributions() {
	peers := d.filterProcesses((*process).isHonestPeer)
	produced := &d.measured.Produced
	produced.NAT, produced.Regions = map[string]int{}, map[string]int{}
	for _, p := range peers {
		profile := p.spec.Profile
		produced.Samples.Add(map[string]float64{
			"jitter_ms": profile.Jitter.Seconds() * 1000, "loss_percent": profile.LossShare * 100,
			"uplink_kbit": profile.UplinkRate / bytesPerKbit, "nat_timeout_s": profile.NAT.Timeout.Seconds(),
			"clock_offset_s": p.spec.ClockOffset.Seconds(),
		})
		produced.NAT[p.getNATName()]++
		if region := d.getRegion(profile.Site); region != "" {
			produced.Regions[region]++
		}
	}
	for range d.shard.CountItems(rttSampleCount) {
		if first, second := peers[d.random.IntN(len(peers))], peers[d.random.IntN(len(peers))]; first != second {
			rtt := d.topology.RTT(first.spec.Profile.Site.Host, second.spec.Profile.Site.Host)
			produced.Samples.Add(map[string]float64{"rtt_ms": rtt.Seconds() * 1000})
		}
	}
	for _, k := range d.loadedKeys[0] {
		produced.Samples.Add(map[string]float64{"size_bytes": float64(d.deriveInitialSize(k))})
	}
}
