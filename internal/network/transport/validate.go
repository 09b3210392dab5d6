package transport

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
)

const (
	// amplificationFactor limits the bytes sent to an unverified address per byte received.
	amplificationFactor = 3
	maxCredit           = 16 << 10
	maxDeferredBytes    = 512 << 10

	// cookiePeriod is the shortest lifetime of a cookie. The longest is twice that.
	cookiePeriod = 2 * time.Minute
	// verificationLifetime is the validity of an address proof. Renewal starts halfway.
	verificationLifetime = time.Hour
	challengeInterval    = 200 * time.Millisecond
)

var challengeSize = packet.FormShort.GetOverhead() + cookieFrameSize

// cookie is a MAC of a peer and an address. Echoing it proves reception there. Zero is absent.
type cookie uint32

func (c cookie) buildFrame(kind frameKind, exchange packet.Exchange) frame {
	return frame{kind: kind, exchange: exchange, payload: binary.LittleEndian.AppendUint32(nil, uint32(c))}
}

// parseCookie returns zero if the payload of f is no cookie.
func parseCookie(f *frame) cookie {
	if len(f.payload) != cookieSize {
		return 0
	}
	return cookie(binary.LittleEndian.Uint32(f.payload))
}

// cookieIssuer computes cookies without state per peer.
type cookieIssuer struct {
	env    env.Env
	mac    hash.Hash
	buffer []byte
}

func newCookieIssuer(e env.Env, secret []byte) *cookieIssuer {
	return &cookieIssuer{env: e, mac: hmac.New(sha256.New, secret)}
}

// compute returns the cookie of the period that began periodAge periods before the current one.
func (c *cookieIssuer) compute(id identity.ID, address netip.AddrPort, periodAge time.Duration) cookie {
	c.buffer = binary.LittleEndian.AppendUint64(c.buffer[:0], uint64(c.env.Now()/cookiePeriod-periodAge))
	c.buffer = address.AppendTo(append(c.buffer, id[:]...))
	c.mac.Reset()
	c.mac.Write(c.buffer)
	c.buffer = c.mac.Sum(c.buffer[:0])
	return max(1, cookie(binary.LittleEndian.Uint32(c.buffer)))
}

func (c *cookieIssuer) verify(echo cookie, id identity.ID, address netip.AddrPort) bool {
	return echo != 0 && (echo == c.compute(id, address, 0) || echo == c.compute(id, address, 1))
}

func (l *link) isVerifiedAt(address netip.AddrPort, now time.Duration) bool {
	return l.address == address && env.IsRecent(l.verifiedAt, now, verificationLifetime)
}

func (l *link) needsProofAt(address netip.AddrPort, now time.Duration) bool {
	return l.address != address || !env.IsRecent(l.verifiedAt, now, verificationLifetime/2)
}

// isAccepted reports whether the peer has verified the local address or will on the next echo.
func (l *link) isAccepted(now time.Duration) bool {
	return env.IsRecent(l.acceptedAt, now, cookiePeriod)
}

// spendCredit deducts size from the credit of address if at least reserve remains.
func (l *link) spendCredit(address netip.AddrPort, size, reserve int) bool {
	if l.candidate != address || l.credit < size+reserve {
		return false
	}
	l.credit -= size
	return true
}

// validateSource updates the address state of the sender of a direct datagram of size bytes.
func (t *Endpoint) validateSource(peer *link, address netip.AddrPort, frames []frame, size int) {
	var offer, echo cookie
	var isAnswer, completesRoundTrip bool
	for index := range frames {
		switch f := &frames[index]; {
		case f.kind == kindOffer:
			offer = parseCookie(f)
		case f.kind == kindEcho:
			echo = parseCookie(f)
		case f.kind.isResponse() || f.kind == kindForwarded:
			c := t.findCall(peer, f)
			isAnswer, completesRoundTrip = true, completesRoundTrip || c != nil && c.onlyAddress == address
		}
	}
	now := t.env.Now()
	if offer != 0 || isAnswer {
		peer.cookie, peer.acceptedAt = offer, now
	}
	switch {
	case completesRoundTrip || peer.needsProofAt(address, now) && t.cookies.verify(echo, peer.id, address):
		peer.address, peer.verifiedAt, peer.addressSeenAt = address, now, now
		t.releaseDeferred(peer)
	case peer.isVerifiedAt(address, now):
		peer.addressSeenAt = now
	default:
		if peer.candidate != address {
			peer.candidate, peer.credit = address, 0
		}
		peer.credit = min(peer.credit+amplificationFactor*size, maxCredit)
	}
}

// challengeIfUseful asks the sender of a direct datagram to prove its address if it probably
// expects unsolicited datagrams there, if datagrams wait for the proof, or if the proof replaces
// a relay. An ordinary client is not challenged.
func (t *Endpoint) challengeIfUseful(peer *link, address netip.AddrPort, hasOneWayMessage bool) {
	if !peer.needsProofAt(address, t.env.Now()) {
		return
	}
	_, hasDeferred := t.deferred.get(peer.id)
	hasMoved := peer.address.IsValid() && peer.address != address
	if hasOneWayMessage || hasDeferred || hasMoved || peer.isRelayed(t.env.Now()) {
		t.sendChallenge(peer, address)
	}
}

func (t *Endpoint) sendChallenge(peer *link, address netip.AddrPort) {
	now := t.env.Now()
	if env.IsRecent(peer.challengedAt, now, challengeInterval) {
		return
	}
	if peer.isVerifiedAt(address, now) || peer.spendCredit(address, packet.GetIPSize(address, challengeSize), 0) {
		peer.challengedAt = now
		t.queueChallenge(peer, address, packet.FormShort)
	}
}

func (t *Endpoint) queueChallenge(peer *link, address netip.AddrPort, form packet.Form) {
	challenge := t.cookies.compute(peer.id, address, 0).buildFrame(kindOffer, t.newExchange())
	challenge.poll = true
	t.queueValidation(peer, address, form, challenge)
}

func (t *Endpoint) queueValidation(peer *link, address netip.AddrPort, form packet.Form, f frame) {
	t.queueDatagram(t.getLabel(nameValidation, overload.ClassMembership, address), address, bytes.Clone(t.sealFrames(peer, peer, form, f)))
}

// answerChallenge echoes the cookie to the challenger. The answer is no larger than the challenge.
// It spends credit like any other, but may use the reserve for a challenge.
func (t *Endpoint) answerChallenge(in *incoming) {
	address, offer := in.via.address, parseCookie(&in.frame)
	if !in.poll || offer == 0 || in.via.relay != nil {
		return
	}
	if in.peer.isVerifiedAt(address, t.env.Now()) || in.peer.spendCredit(address, packet.GetIPSize(address, challengeSize), 0) {
		t.queueValidation(in.peer, address, packet.FormShort, offer.buildFrame(kindEcho, t.newExchange()))
	}
}

// sendWithinCredit sends entry to an address that may be spoofed. What exceeds the credit waits
// for the answer to a challenge.
func (t *Endpoint) sendWithinCredit(entry *queueEntry) {
	hop, address := entry.Value.hop, entry.Value.address
	entries, _ := t.deferred.get(hop.id)
	// A short last fragment that overtook the others would make the receiver fetch a second copy of them.
	followsDeferred := len(entries) > 0 && entries[len(entries)-1].Value.transfer == entry.Value.transfer
	if hop.isVerifiedAt(address, t.env.Now()) || !followsDeferred && hop.spendCredit(address, entry.Value.getSize(), packet.GetIPSize(address, challengeSize)) {
		t.queueEntry(entry)
		return
	}
	if len(entries) > maxFragmentCount {
		t.stats.Drops[dropQueueFull]++
		entry.Value.transfer.queuedCount--
	} else {
		t.deferred.put(hop.id, append(entries, entry), (len(entries)+1)*MaxDatagramSize)
	}
	t.sendChallenge(hop, address)
}

// limitNamedRelay returns via for an attempt of c. A relay that a request has named may be any victim, so it counts as
// a source address until it has proved it. Its credit comes from that request.
func (t *Endpoint) limitNamedRelay(c *call, via path) path {
	hop := via.relay
	if c.cause == nil || !c.options.IsNamedByRequester || hop == nil || via.isReturn || hop.isVerifiedAt(via.address, t.env.Now()) {
		return via
	}
	if hop.candidate != via.address {
		hop.candidate, hop.credit = via.address, 0
	}
	// The relay answers a challenge also while the requester is offline, and that releases the waiting datagrams.
	credit, challengeCost := &c.cause.request.Credit, packet.GetIPSize(via.address, packet.MaxOverhead+cookieFrameSize)
	if *credit >= challengeCost && env.TryStartInterval(t.env, &hop.challengedAt, challengeInterval) {
		*credit -= challengeCost
		t.queueChallenge(hop, via.address, packet.FormLong)
		size := len(c.request.payload) + envelopeSize + packet.MaxOverhead + frameHeaderSize + 2*cookieFrameSize
		required := max(packet.GetIPSize(via.address, size)+packet.GetIPSize(via.address, challengeSize)-hop.credit, 0)
		// One datagram need not wait, if the credit still suffices to challenge the other relays.
		if *credit >= required+len(c.contact.Relays)*challengeCost {
			hop.credit, *credit = hop.credit+required, *credit-required
		}
	}
	via.isReturn = true
	return via
}

// releaseDeferred sends the frames that waited for the verified address of peer.
func (t *Endpoint) releaseDeferred(peer *link) {
	entries := t.deferred.remove(peer.id)
	isAdmitted := len(entries) > 0 && t.admitTransfer(entries[len(entries)-1].Value.transfer)
	for _, entry := range entries {
		if isAdmitted && entry.Value.address == peer.address {
			t.queueEntry(entry)
		} else {
			entry.Value.transfer.queuedCount--
		}
	}
}

func discardEntries(entries []*queueEntry) {
	for _, entry := range entries {
		entry.Value.transfer.queuedCount--
	}
}

// computePadding returns the bytes that a request of requestSize bytes lacks to earn the credit
// for replies of replySize bytes. It is zero if the credit would exceed its limit anyway.
func computePadding(via path, requestSize, replySize int) int {
	requestOverhead, replyOverhead := packet.FormShort.GetOverhead(), packet.FormResponse.GetOverhead()+2*cookieFrameSize+frameHeaderSize+fragmentHeaderSize
	if via.relay != nil {
		requestOverhead += envelopeSize
		replyOverhead += packet.FormShort.GetOverhead() + frameHeaderSize
	}
	required := replySize + countFragments(replySize, via)*packet.GetIPSize(via.address, replyOverhead) + packet.GetIPSize(via.address, challengeSize)
	if replySize <= 0 || required > maxCredit {
		return 0
	}
	return max(0, (required+amplificationFactor-1)/amplificationFactor-requestSize-requestOverhead)
}
