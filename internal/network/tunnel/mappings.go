package tunnel

import (
	"maps"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// maxMappings limits the entries that a process creates in the NAT table of its router.
	maxMappings = 500
	// From gatewayThreshold mappings on, new destinations are reached through gateways. Callers, and
	// all datagrams while the gateways connect, may use up to maxUDPMappings. The remainder is for
	// streams, and then for the supervisor.
	gatewayThreshold  = 450
	maxUDPMappings    = 480
	maxStreamMappings = 496
	// mappingLifetime is the longest common NAT timeout. A process cannot observe the real one.
	mappingLifetime = 5 * time.Minute
	sweepInterval   = time.Second
)

// flow identifies a NAT mapping.
type flow struct {
	remote   netip.AddrPort
	isStream bool
}

// mappingTable holds the time of the latest packet of each flow that the router may still map.
type mappingTable struct {
	usedAt      map[flow]time.Duration
	nextSweepAt time.Duration
	// refusedCallerAt is the time of the latest incoming datagram for which no mapping was left.
	refusedCallerAt time.Duration
}

// reserve records a packet of f, unless that needs a mapping beyond limit.
func (m *mappingTable) reserve(f flow, now time.Duration, limit int) bool {
	if _, isMapped := m.usedAt[f]; !isMapped {
		if now >= m.nextSweepAt {
			m.nextSweepAt = now + sweepInterval
			maps.DeleteFunc(m.usedAt, func(_ flow, usedAt time.Duration) bool { return now-usedAt > mappingLifetime })
		}
		if len(m.usedAt) >= limit {
			return false
		}
	}
	m.usedAt[f] = now
	return true
}

// reserveMapping is mappingTable.reserve for the flows that pass a NAT, and true for all others.
func (t *Tunnel) reserveMapping(f flow, limit int) bool {
	if t.options.NeedsMapping == nil || !t.options.NeedsMapping(f.remote.Addr()) {
		return true
	}
	if t.options.Network.IsSupervisorAddress(f.remote) {
		limit = maxMappings
	}
	return t.mappings.reserve(f, t.Now(), limit)
}

// sendUDP drops datagram if no mapping is left for the address to.
func (t *Tunnel) sendUDP(to netip.AddrPort, datagram []byte) {
	if t.reserveMapping(flow{remote: to}, maxUDPMappings) {
		t.Env.Send(to, datagram)
	}
}

// HasTooManyCallers reports whether a caller has recently found no mapping left. The peer must then
// withdraw its address, because it cannot answer everybody who learns it.
func (t *Tunnel) HasTooManyCallers() bool {
	return env.IsRecent(t.mappings.refusedCallerAt, t.Now(), mappingLifetime)
}
