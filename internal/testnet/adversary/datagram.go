package adversary

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
)

// The transport answers pings and relays datagrams by itself, so the tactics in this file act
// between the socket and the node.

func init() {
	registerTactic(tactic{strategy: "selective_response", name: "ignored_ping", precondition: "ping of a stranger", onDatagram: ignoreUnknownPeerPing})
	registerTactic(tactic{strategy: "delay", name: "late_pong", precondition: "ping of a member", onDatagram: delayMemberPing})
	registerTactic(tactic{strategy: "drop", name: "dropped_relay", precondition: "relaying", onDatagram: dropRelayedDatagram})
}

const pongDelay = 1400 * time.Millisecond

// The parts of the frame format of package transport that the tactics need.
const (
	frameKindMask                                     = 0x0f
	frameRequest, frameForward, frameOffer, frameEcho = 1, 5, 7, 8
	cookieFrameSize, requestHeaderSize                = 6, 2
)

// datagram is an incoming datagram that the colluder has decrypted.
type datagram struct {
	from   netip.AddrPort
	sealed []byte
	sender identity.ID
	// frames is the plaintext after any cookies. It is not empty.
	frames []byte
}

func (d *datagram) isPing() bool {
	return d.frames[0]&frameKindMask == frameRequest && bytes.Equal(d.frames[min(requestHeaderSize, len(d.frames)):], message.Encode(&message.Ping{}))
}

// keyCache holds the keys that a colluder shares with its peers.
type keyCache struct {
	deriver  *packet.KeyDeriver
	byPeer   *lru.Cache[identity.ID, packet.Keys]
	byLinkID *lru.Cache[packet.LinkID, identity.ID]
}

func newKeyCache(key *identity.Key, networkID [32]byte) keyCache {
	return keyCache{packet.NewKeyDeriver(key, networkID), lru.New[identity.ID, packet.Keys](maxKnownPeers), lru.New[packet.LinkID, identity.ID](maxKnownPeers)}
}

// addPeer returns the keys of peer, and makes its short headers readable.
func (k keyCache) addPeer(peer identity.ID) packet.Keys {
	keys, isKnown := k.byPeer.Get(peer)
	if !isKnown {
		keys, _ = k.deriver.DeriveKeys(peer) // The zero keys of an invalid peer open nothing.
		k.byPeer.Add(peer, keys)
		k.byLinkID.Add(keys.LinkID, peer)
	}
	return keys
}

// openDatagram returns nil for a response, and for a datagram that it cannot read.
func (k keyCache) openDatagram(from netip.AddrPort, sealed []byte) *datagram {
	header, _ := packet.ParseHeader(sealed)
	sender, isKnown := header.Sender, header.Form == packet.FormLong
	if header.Form == packet.FormShort {
		sender, isKnown = k.byLinkID.Get(header.LinkID)
	}
	if !isKnown {
		return nil
	}
	frames, _ := packet.Open(new(k.addPeer(sender)), sealed)
	for len(frames) > 0 {
		if kind := frames[0] & frameKindMask; kind != frameOffer && kind != frameEcho {
			return &datagram{from, sealed, sender, frames}
		}
		frames = frames[min(cookieFrameSize, len(frames)):]
	}
	return nil
}

func (c *Colluder) hasDatagramTactic() bool {
	return slices.ContainsFunc(c.tactics, func(t *tactic) bool { return t.onDatagram != nil })
}

// rememberLink prepares for the short headers of a peer that the colluder contacts first.
func (c *Colluder) rememberLink(peer identity.ID) {
	if c.hasDatagramTactic() {
		c.keys.addPeer(peer)
	}
}

// InterceptDatagram reports whether a tactic has taken an incoming datagram, which the caller then
// does not pass to the node.
func (c *Colluder) InterceptDatagram(from netip.AddrPort, sealed []byte) bool {
	if !c.hasDatagramTactic() {
		return false
	}
	opened := c.keys.openDatagram(from, sealed)
	return opened != nil && c.applyFirstTactic(c.getRanking(nil), func(t *tactic) bool { return t.onDatagram != nil && t.onDatagram(c, opened) })
}

func (c *Colluder) isSameGroupMember(id identity.ID) bool {
	return slices.ContainsFunc(c.memberships, func(s *membership) bool { return s.config.FindSlot(id) >= 0 })
}

// ignoreUnknownPeerPing answers only the pings on which the colluder's registration and slots depend.
func ignoreUnknownPeerPing(c *Colluder, d *datagram) bool {
	return d.isPing() && d.sender != c.network.Supervisor.ID && !c.isSameGroupMember(d.sender)
}

func delayMemberPing(c *Colluder, d *datagram) bool {
	if !d.isPing() || !c.isSameGroupMember(d.sender) {
		return false
	}
	sealed := bytes.Clone(d.sealed)
	c.env.After(pongDelay, func() { c.node.Receive(d.from, sealed) })
	return true
}

func dropRelayedDatagram(_ *Colluder, d *datagram) bool {
	return d.frames[0]&frameKindMask == frameForward
}
