package link

import (
	"math"
	"net/netip"
	"time"
)

const (
	// SegmentHeaderBytes is the size of the IPv4 and TCP headers, with timestamps.
	SegmentHeaderBytes = 52
	// RetransmissionInterval is what Linux adds to the round-trip time before it repeats a segment.
	RetransmissionInterval = 200 * time.Millisecond
	// MaxSegmentDelay is the wait for one segment after which a connection breaks.
	MaxSegmentDelay = 2 * time.Minute
	// maxTransmissions is the number of random losses of one segment that break a connection.
	maxTransmissions = 9
)

// Flow is the sending half of a TCP connection. TCP passes every NAT type outwards, and only a
// Public link accepts connections. Loss, a full uplink queue, a stall or a partition delays a segment
// and those behind it. The uplink queue takes the place of a congestion window.
type Flow struct {
	From, To netip.AddrPort
	// arrivesAt is the arrival time of the latest segment.
	arrivesAt time.Duration
	isBroken  bool
}

// NewFlow returns the flow of a new outgoing connection, from a random port.
func (l *Link) NewFlow(to netip.AddrPort) Flow {
	port := uint16(firstMappedPort + l.random.IntN(math.MaxUint16+1-firstMappedPort))
	return Flow{From: netip.AddrPortFrom(l.Address().Addr(), port), To: to}
}

// IsListening reports whether a connection to address reaches the process.
func (l *Link) IsListening(address netip.AddrPort) bool {
	return l.nat.isPublic() && address == l.Address()
}

// GetSegmentDelay returns how long a sender must wait before it asks again, or zero if it may call SendSegment.
func (l *Link) GetSegmentDelay(now time.Duration) time.Duration {
	switch {
	case l.conditions.isStalled(now, Outbound):
		return RetransmissionInterval
	case l.profile.UplinkQueue > 0:
		return max(0, l.uplinkFreeAt-now-l.profile.UplinkQueue)
	default:
		return 0
	}
}

// SendSegment is Send for a segment of flow. If one is not sent, the connection is broken and no
// later one is. The receiver passes the packet to ReceiveSegment.
func (l *Link) SendSegment(now time.Duration, flow *Flow, payloadBytes int) (packet Packet, isSent bool) {
	destination, isRoutable := FindSite(flow.To)
	if flow.isBroken || !isRoutable || flow.From.Addr() != l.Address().Addr() {
		return Packet{}, countDrop(&l.stats.NATDrops)
	}
	rtt := l.topology.RTT(l.profile.Site.Host, destination.Host)
	var delay time.Duration
	for transmissionCount := range maxTransmissions {
		l.stats.SentPackets++
		l.stats.SentBytes += uint64(payloadBytes + SegmentHeaderBytes)
		packet = Packet{From: flow.From, To: flow.To, SenderRole: l.profile.Role}
		if l.transmit(now, &packet, payloadBytes+SegmentHeaderBytes, rtt/2) {
			flow.arrivesAt = max(flow.arrivesAt, packet.ArrivesAt+delay)
			packet.ArrivesAt, packet.CopyCount = flow.arrivesAt, 1
			return packet, true
		}
		delay += (rtt + RetransmissionInterval) << transmissionCount
	}
	flow.isBroken = true
	return Packet{}, false
}

// ReceiveSegment is Receive for a packet from SendSegment. It counts an acknowledgement as sent.
// After a refusal, the caller holds the later segments, and adds RetransmissionInterval to ArrivesAt for the next call.
func (l *Link) ReceiveSegment(packet Packet) (isDelivered bool) {
	if l.conditions.isStalled(packet.ArrivesAt, Inbound) || l.isPartitioned(packet) {
		return countDrop(&l.stats.FaultDrops)
	}
	if packet.To.Addr() != l.Address().Addr() {
		return countDrop(&l.stats.NATDrops)
	}
	l.stats.SentPackets++
	l.stats.SentBytes += SegmentHeaderBytes
	return true
}
