package transport

import "maps"

// Stats are the counters of an Endpoint since its start.
type Stats struct {
	// Sent is keyed by message type name. The transport's own datagrams are under "relay"
	// (forwarded for other peers), "repair", "validation", "padding", "discovery" and "tunnel".
	// A datagram with several messages counts for the first, and its bytes for each.
	Sent map[string]Traffic
	// Received covers all incoming datagrams.
	Received Traffic
	// Drops counts discarded datagrams and messages by reason.
	Drops map[string]uint64
}

// Traffic counts datagrams and their bytes at the IP layer.
type Traffic struct {
	Bytes, Datagrams uint64
	// Messages counts the sent messages and fragments, several of which can share a datagram.
	Messages uint64
}

// The keys of Stats.Sent that are not message types.
const (
	nameRelay      = "relay"
	nameRepair     = "repair"
	nameValidation = "validation"
	namePadding    = "padding"
	nameDiscovery  = "discovery"
	nameTunnel     = "tunnel"
)

// The keys of Stats.Drops.
const (
	dropMalformed   = "malformed"
	dropForged      = "unauthenticated"
	dropUnknownLink = "unknown_link"
	dropLateReply   = "late_reply"
	dropLateRequest = "late_request"
	dropOverload    = "overload"
	dropRateLimit   = "rate_limit"
	dropQueueFull   = "queue_full"
	dropExpired     = "expired"
	dropSilentPeer  = "silent_peer"
	dropNoPath      = "no_path"
)

// Stats returns a copy of the counters.
func (t *Endpoint) Stats() Stats {
	stats := t.stats
	stats.Sent, stats.Drops = maps.Clone(stats.Sent), maps.Clone(stats.Drops)
	return stats
}

// TotalSent returns the sum of Sent.
func (s Stats) TotalSent() (total Traffic) {
	for _, traffic := range s.Sent {
		total.Bytes += traffic.Bytes
		total.Datagrams += traffic.Datagrams
	}
	return total
}

func (s Stats) countSent(name string, byteCount int, datagramCount, messageCount uint64) {
	traffic := s.Sent[name]
	s.Sent[name] = Traffic{traffic.Bytes + uint64(byteCount), traffic.Datagrams + datagramCount, traffic.Messages + messageCount}
}
