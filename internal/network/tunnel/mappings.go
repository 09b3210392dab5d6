package tunnel

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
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
	// Each source may have maxSourceMappings. Beyond that, all sources share maxSurplusMappings, which serve the many callers
	// behind a carrier-grade NAT. Further ones there get no direct answer, and so take the relay of the peer.
	maxSourceMappings  = 8
	maxSurplusMappings = 160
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
	// sourceCounts counts the flows of each source, and surplusCount those beyond maxSourceMappings.
	sourceCounts map[netip.Prefix]int
	surplusCount int
	// refusedCallerAt is the time of the latest incoming datagram for which no mapping was left.
	refusedCallerAt time.Duration
}

// mappingResult is the outcome of a reservation.
type mappingResult uint8

const (
	mappingReserved mappingResult = iota
	mappingTableFull
	mappingSourceFull
)

// reserve records a packet of f, unless that needs a mapping beyond limit, or beyond the share of a source that
// isChosen does not exempt.
func (m *mappingTable) reserve(f flow, now time.Duration, limit int, isChosen func(netip.AddrPort) bool) mappingResult {
	if _, isMapped := m.usedAt[f]; !isMapped {
		m.removeExpired(now)
		source := ratelimit.GetSource(f.remote)
		isSurplus := m.sourceCounts[source] >= maxSourceMappings
		switch {
		case isSurplus && (m.surplusCount >= maxSurplusMappings || len(m.usedAt) >= limit) && !isChosen(f.remote):
			return mappingSourceFull
		case len(m.usedAt) >= limit:
			return mappingTableFull
		case isSurplus:
			m.surplusCount++
		}
		m.sourceCounts[source]++
	}
	m.usedAt[f] = now
	return mappingReserved
}

func (m *mappingTable) removeExpired(now time.Duration) {
	if now < m.nextSweepAt {
		return
	}
	m.nextSweepAt = now + sweepInterval
	for f, usedAt := range m.usedAt {
		if now-usedAt <= mappingLifetime {
			continue
		}
		delete(m.usedAt, f)
		source := ratelimit.GetSource(f.remote)
		m.sourceCounts[source]--
		if count := m.sourceCounts[source]; count >= maxSourceMappings {
			m.surplusCount--
		} else if count == 0 {
			delete(m.sourceCounts, source)
		}
	}
}

// tryMapping is mappingTable.reserve for the flows that pass a NAT. All others need no mapping.
func (t *Tunnel) tryMapping(f flow, limit int) mappingResult {
	if t.options.NeedsMapping == nil || !t.options.NeedsMapping(f.remote.Addr()) {
		return mappingReserved
	}
	if t.options.Network.IsSupervisorAddress(f.remote) {
		limit = maxMappings
	}
	return t.mappings.reserve(f, t.Now(), limit, t.isOwnDestination)
}

func (t *Tunnel) reserveMapping(f flow, limit int) bool {
	return t.tryMapping(f, limit) == mappingReserved
}

// isOwnDestination reports whether the network file names address, or the process calls it by its own choice.
func (t *Tunnel) isOwnDestination(address netip.AddrPort) bool {
	return t.isShared(address) || t.endpoint.IsChosenDestination(address)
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
