package transport

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
)

// pathLifetime is the shortest common NAT timeout. A path that has been silent for longer
// ranks below the paths of a contact.
const pathLifetime = 30 * time.Second

// relayTrialInterval separates the requests that take a relay to an address that does not answer.
const relayTrialInterval = 500 * time.Millisecond

// relayDelayStep is the resolution at which callers compare the queues of relays. A relay's own report holds for relayReportLifetime.
const relayDelayStep, relayReportLifetime = 100 * time.Millisecond, time.Second

// path is a way to a peer.
type path struct {
	// address is the next hop: the relay, or else the peer.
	address netip.AddrPort
	relay   *link
	// isReturn marks an address that was read from an incoming datagram and so may be spoofed.
	isReturn bool
	// isLowMTU is set by applyMTU.
	isLowMTU bool
}

func (p path) getFragmentSize() int {
	if p.isLowMTU {
		return lowMTUFragmentSize
	}
	return fragmentSize
}

// relayedPath is the path of the latest relayed datagram from a peer.
type relayedPath struct {
	path
	seenAt time.Duration
	punch  punchState
}

// isRelayed reports whether a datagram of the peer has arrived through a relay within pathLifetime.
func (l *link) isRelayed(now time.Duration) bool {
	return l.relayed != nil && env.IsRecent(l.relayed.seenAt, now, pathLifetime)
}

// getNextHop returns the link to the owner of p.address.
func (p path) getNextHop(peer *link) *link {
	if p.relay != nil {
		return p.relay
	}
	return peer
}

// rankQueue ranks a relay by the queue that it reports, or that its round trips show. A false report gains nothing over an
// honest relay without a queue.
func (l *link) rankQueue(now time.Duration) int {
	delay := min(l.rtt.smoothed-l.rtt.minimum, relayDelayStep)
	if env.IsRecent(l.queueReportedAt, now, relayReportLifetime) {
		delay = max(delay, l.queueDelay)
	}
	return int(delay / relayDelayStep)
}

// sortByQueue reorders relayed paths if the first has a queue. So a peer with a slow or busy uplink or processor relays only where no other
// can. A dead relay reports no queue, so one that forwards nothing gets only one trial in relayReportLifetime.
func (t *Endpoint) sortByQueue(paths pathList) {
	now := t.env.Now()
	if len(paths) == 0 || paths[0].relay.rankQueue(now) == 0 {
		return
	}
	getRank := func(relay *link) int {
		isOnTrial := env.IsRecent(relay.lastSent, now, relayReportLifetime) && !env.IsRecent(relay.queueReportedAt, now, relayReportLifetime)
		if isOnTrial || t.rankSilence(relay) > 0 {
			return math.MaxInt
		}
		return relay.rankQueue(now)
	}
	slices.SortStableFunc(paths, func(a, b path) int { return cmp.Compare(getRank(a.relay), getRank(b.relay)) })
}

// pathList holds distinct paths, best first.
type pathList []path

func (l *pathList) add(p path) {
	isSame := func(other path) bool { return other.address == p.address }
	if p.address.IsValid() && !slices.ContainsFunc(*l, isSame) {
		*l = append(*l, p)
	}
}

// listDirectPaths returns the paths to peer that are expected to work without a relay.
func (t *Endpoint) listDirectPaths(peer *link, contact ring.Contact) pathList {
	paths, now := make(pathList, 0, 2), t.env.Now()
	isUnconfirmed := len(contact.Relays) > 0 && (t.isRelayDue(peer) || peer.isBypassed(now))
	isOwnClient := !isUnconfirmed && slices.ContainsFunc(contact.Relays, func(relay ring.Contact) bool { return relay.ID == t.primary.self })
	if isOwnClient || env.IsRecent(peer.addressSeenAt, now, pathLifetime) && !peer.isBypassed(now) {
		paths.add(path{address: peer.address})
	}
	// Both keys use one socket, and so the same NAT mappings.
	if t != t.primary {
		if known := t.primary.links.find(peer.id); known != nil && (isOwnClient || env.IsRecent(known.addressSeenAt, now, pathLifetime)) {
			paths.add(path{address: known.address})
		}
	}
	if len(contact.Relays) == 0 || !contact.IsUnconfirmed && !isUnconfirmed {
		paths.add(path{address: unmapAddress(contact.Address)})
	}
	return paths
}

// isRelayDue reports whether several requests to peer have been unanswered for relayTrialInterval. One request then takes a
// relay, for the callers that never retransmit.
func (t *Endpoint) isRelayDue(peer *link) bool {
	return peer.unansweredCount > 1 && t.env.Now()-peer.unansweredSince >= overload.ExtendTimeout(t, relayTrialInterval, overload.Reply)
}

// recordRequest counts an attempt on the path via until the next direct datagram of the peer.
func (l *link) recordRequest(via path, now time.Duration) {
	if l.unansweredCount == 0 || via.relay != nil {
		l.unansweredSince = now
	}
	l.unansweredCount = min(l.unansweredCount+1, 2)
}

// rankSilence is 1 for a relay that does not answer its own requests, and else 0.
func (t *Endpoint) rankSilence(relay *link) int {
	if relay.failureCount > 0 || t.isRelayDue(relay) {
		return 1
	}
	return 0
}

// listFirstPaths returns the paths for a first attempt. It omits the relays if it can, because each costs a key agreement.
func (t *Endpoint) listFirstPaths(peer *link, contact ring.Contact) (paths pathList, isComplete bool) {
	paths = t.listDirectPaths(peer, contact)
	if len(paths) > 0 {
		return paths, false
	}
	return t.appendFallbackPaths(paths, peer, contact), true
}

// appendFallbackPaths appends the relays and the unconfirmed addresses of peer to paths.
func (t *Endpoint) appendFallbackPaths(paths pathList, peer *link, contact ring.Contact) pathList {
	directCount := len(paths)
	if peer.isRelayed(t.env.Now()) {
		working := peer.relayed.path
		isPublished := func(relay ring.Contact) bool { return relay.Address == working.address }
		working.isReturn = !slices.ContainsFunc(contact.Relays, isPublished)
		paths.add(working)
	}
	if len(paths) == 0 {
		peer.relayCursor++
	}
	knownCount := len(paths)
	for index := range contact.Relays {
		paths.add(t.findRelayPath(peer, contact.Relays[(index+int(peer.relayCursor))%len(contact.Relays)]))
	}
	slices.SortStableFunc(paths[knownCount:], func(a, b path) int {
		return cmp.Or(t.rankSilence(a.relay)-t.rankSilence(b.relay), cmp.Compare(a.relay.lostRaceAt, b.relay.lostRaceAt))
	})
	t.sortByQueue(paths[directCount:])
	// The unconfirmed addresses follow the best relay.
	otherRelays := slices.Clone(paths[min(directCount+1, len(paths)):])
	paths = paths[:len(paths)-len(otherRelays)]
	for _, address := range listAddresses(contact) {
		paths.add(path{address: address})
	}
	paths = append(paths, otherRelays...)
	paths.add(path{address: peer.address})
	if peer.relayed != nil && len(paths) == 0 {
		paths.add(peer.relayed.path)
	}
	if len(paths) == 0 {
		paths.add(path{address: peer.candidate, isReturn: true})
	}
	return paths
}

// rateRelays handles the first response to c, which took winner. The relays that c tried earlier are slow
// or drop datagrams. A timeout would not show that, because the peer itself may be slow or gone.
func (c *call) rateRelays(winner path, now time.Duration) {
	for _, tried := range c.paths[:min(c.attemptCount, len(c.paths))] {
		if tried.address == winner.address {
			break
		}
		if tried.relay != nil {
			tried.relay.lostRaceAt = now
		}
	}
	if winner.relay != nil {
		winner.relay.lostRaceAt, c.peer.bypassedAt = 0, max(c.peer.bypassedAt, c.startedAt)
	}
}

// findRelayPath returns the zero path if relay cannot forward to peer.
func (t *Endpoint) findRelayPath(peer *link, relay ring.Contact) path {
	if t.isLocalID(relay.ID) || relay.ID == peer.id {
		return path{}
	}
	hop := t.links.open(relay.ID)
	if hop == nil {
		return path{}
	}
	if env.IsRecent(hop.addressSeenAt, t.env.Now(), pathLifetime) {
		return path{address: hop.address, relay: hop}
	}
	return path{address: unmapAddress(relay.Address), relay: hop}
}

// unmapAddress converts an IPv4-mapped IPv6 address, as a dual-stack socket reports it, to IPv4.
func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
