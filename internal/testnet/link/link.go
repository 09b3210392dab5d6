// Package link models the home link of one process in a test network: latency, loss, the uplink
// queue, NAT and injected faults. It does no I/O and reads no clock, so the process backend and
// the simulator share it. The sender's Link decides whether and when a packet arrives, and the
// receiver's Link decides at that time whether it is delivered.
//
// Times are offsets from an origin that all links of a network share. Every address is in
// 127.0.0.0/8, and a Link drops packets to any other address.
package link

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// HeaderBytes is the size of the IPv4 and UDP headers of a datagram.
	HeaderBytes = 28
	// minRateShare is the fraction of a fully saturated uplink that remains for the peer.
	minRateShare = 0.05
)

// Profile holds the fixed properties of a link. Zero values mean no such fault or limit.
type Profile struct {
	Site Site
	Role Role
	// Jitter is the upper bound of a uniform extra delay for each packet sent.
	Jitter time.Duration
	// LossShare and DuplicateShare are probabilities for each packet sent.
	LossShare, DuplicateShare float64
	// UplinkRate is in bytes per second at the IP layer.
	UplinkRate float64
	// UplinkQueue is the longest wait for the uplink. A packet that would wait longer is dropped.
	UplinkQueue time.Duration
	NAT         NAT
}

// Packet is the envelope of a datagram in flight.
type Packet struct {
	// From is the sender's external address, which the receiver sees.
	From, To   netip.AddrPort
	SenderRole Role
	ArrivesAt  time.Duration
	// CopyCount is the number of times that the datagram arrives: 1, or 2 for a duplicate.
	CopyCount int
}

// Stats are cumulative counters of one link.
type Stats struct {
	// SentBytes is at the IP layer. It and SentPackets include the packets that were dropped later.
	SentBytes, SentPackets uint64
	// LossDrops are random losses, QueueDrops are uplink overflows, FaultDrops are due to stalls and
	// partitions, and NATDrops are due to filtering, a full table or an outdated address.
	LossDrops, QueueDrops, FaultDrops, NATDrops uint64
	// BacklogIntegral sums the time that the queued packets need to leave, over time, in square seconds.
	// Its rate of growth is the mean delay that they add to the other traffic of the household.
	BacklogIntegral float64
	// PeakMappings is the largest size of the NAT table.
	PeakMappings int
}

// Link is the state of one process's link. It is not safe for concurrent use.
type Link struct {
	topology     *Topology
	profile      Profile
	conditions   Conditions
	random       *rand.Rand
	nat          natTable
	uplinkFreeAt time.Duration
	isBypassed   bool
	stats        Stats
}

// New returns a healthy link. seed varies its random decisions, for example between restarts.
func New(topology *Topology, profile Profile, seed uint64) *Link {
	return &Link{
		topology: topology,
		profile:  profile,
		random:   rand.New(rand.NewPCG(topology.seed^seed, packEndpoint(profile.Site.Address(0)))),
		nat:      natTable{NAT: profile.NAT, mappings: map[uint64]mapping{}},
	}
}

// Address returns the current listening address. Only a Public link accepts packets on its port.
func (l *Link) Address() netip.AddrPort { return l.profile.Site.Address(l.conditions.AddressChanges) }

// SetConditions replaces the current faults.
func (l *Link) SetConditions(conditions Conditions) {
	if conditions.AddressChanges != l.conditions.AddressChanges {
		l.nat.discardMappings()
	}
	l.conditions = conditions
}

// SetBypass turns loss, jitter and the uplink limit off or on again. NAT and the round-trip time
// apply in both cases, so that peers learn no wrong addresses or timeouts.
func (l *Link) SetBypass(isBypassed bool) { l.isBypassed = isBypassed }

// Stats returns the counters.
func (l *Link) Stats() Stats {
	stats := l.stats
	stats.PeakMappings = l.nat.peakCount
	return stats
}

// Send accounts for a datagram of payloadBytes. Unless the datagram is dropped, the caller passes
// the packet, at its ArrivesAt, to Receive of the link at FindSite(to).
func (l *Link) Send(now time.Duration, to netip.AddrPort, payloadBytes int) (packet Packet, isSent bool) {
	l.stats.SentPackets++
	l.stats.SentBytes += uint64(payloadBytes + HeaderBytes)
	destination, isRoutable := FindSite(to)
	if !isRoutable {
		return Packet{}, false
	}
	from, isMapped := l.translateSource(now, to)
	if !isMapped {
		return Packet{}, countDrop(&l.stats.NATDrops)
	}
	packet = Packet{From: from, To: to, SenderRole: l.profile.Role}
	if !l.transmit(now, &packet, payloadBytes+HeaderBytes, l.topology.RTT(l.profile.Site.Host, destination.Host)/2) {
		return Packet{}, false
	}
	return packet, true
}

// transmit sets the arrival time and the copy count of packet, or returns false if it is dropped.
func (l *Link) transmit(now time.Duration, packet *Packet, packetBytes int, latency time.Duration) (isSent bool) {
	packet.ArrivesAt, packet.CopyCount = now+latency, 1
	if l.isBypassed {
		return true
	}
	departsAt, isQueued := l.enqueueUplink(now, packetBytes)
	switch {
	case !isQueued:
		return countDrop(&l.stats.QueueDrops)
	case l.conditions.isStalled(now, Outbound):
		return countDrop(&l.stats.FaultDrops)
	case l.random.Float64() < l.profile.LossShare:
		return countDrop(&l.stats.LossDrops)
	}
	packet.ArrivesAt = departsAt + latency + scaleDuration(l.profile.Jitter, l.random.Float64())
	if l.random.Float64() < l.profile.DuplicateShare {
		packet.CopyCount = 2
	}
	return true
}

func (l *Link) translateSource(now time.Duration, to netip.AddrPort) (from netip.AddrPort, isMapped bool) {
	if l.nat.isPublic() {
		return l.Address(), true
	}
	port, isMapped := l.nat.mapOutbound(now, to, l.random)
	return netip.AddrPortFrom(l.Address().Addr(), port), isMapped
}

// enqueueUplink returns the time at which the last byte of a packet leaves the uplink.
func (l *Link) enqueueUplink(now time.Duration, packetBytes int) (departsAt time.Duration, isQueued bool) {
	saturation := l.conditions.Saturation
	startsAt := max(now, l.uplinkFreeAt)
	if l.profile.UplinkQueue > 0 && startsAt-now > l.profile.UplinkQueue {
		return 0, false
	}
	l.uplinkFreeAt = startsAt
	if l.profile.UplinkRate > 0 {
		rate := l.profile.UplinkRate * max(1-saturation.Utilization, minRateShare)
		seconds := float64(packetBytes) / rate
		l.uplinkFreeAt += scaleDuration(time.Second, seconds)
		l.stats.BacklogIntegral += seconds * ((startsAt - now).Seconds() + seconds/2)
	}
	return l.uplinkFreeAt + scaleDuration(saturation.Queue, min(saturation.Utilization, 1)), true
}

// Receive reports whether packet, which came from Send, reaches the process at its ArrivesAt.
func (l *Link) Receive(packet Packet) (isDelivered bool) {
	if l.conditions.isStalled(packet.ArrivesAt, Inbound) || l.isPartitioned(packet) {
		return countDrop(&l.stats.FaultDrops)
	}
	if !l.acceptDestination(packet) {
		return countDrop(&l.stats.NATDrops)
	}
	return true
}

func (l *Link) acceptDestination(packet Packet) bool {
	if l.nat.isPublic() {
		return packet.To == l.Address()
	}
	return packet.To.Addr() == l.Address().Addr() && l.nat.acceptInbound(packet.ArrivesAt, packet.From, packet.To.Port())
}

func (l *Link) isPartitioned(packet Packet) bool {
	return slices.ContainsFunc(l.conditions.Partitions, func(partition Partition) bool {
		source, _ := FindSite(packet.From)
		return partition.separates(
			party{l.topology.Region(source.Host), packet.SenderRole},
			party{l.topology.Region(l.profile.Site.Host), l.profile.Role})
	})
}

// countDrop increments counter and returns false, the result for a dropped packet.
func countDrop(counter *uint64) bool {
	*counter++
	return false
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
