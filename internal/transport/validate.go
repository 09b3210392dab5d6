package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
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
	challengeSize        = shortHeaderSize + 1 + 2*cookieSize + tagSize
)

// cookie is a MAC of a peer and an address. Echoing it proves reception there. Zero is absent.
type cookie uint32

// cookieIssuer computes cookies without state per peer.
type cookieIssuer struct {
	env    env.Env
	mac    hash.Hash
	buffer []byte
}

func newCookieIssuer(e env.Env) *cookieIssuer {
	var secret []byte
	for len(secret) < keySize {
		secret = binary.LittleEndian.AppendUint64(secret, e.Random().Uint64())
	}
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
func (t *Endpoint) validateSource(in *incoming, size int) {
	now, peer, address := t.env.Now(), in.peer, in.via.address
	if in.offer != 0 || in.kind.isResponse() || in.kind == kindForwarded {
		peer.cookie, peer.acceptedAt = in.offer, now
	}
	completesRoundTrip := in.call != nil && in.call.onlyAddress == address
	switch {
	case completesRoundTrip || peer.needsProofAt(address, now) && t.cookies.verify(in.echo, peer.id, address):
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
func (t *Endpoint) challengeIfUseful(in *incoming) {
	peer, address := in.peer, in.via.address
	if !peer.needsProofAt(address, t.env.Now()) {
		return
	}
	_, hasDeferred := t.deferred.get(peer.id)
	hasMoved := peer.address.IsValid() && peer.address != address
	if in.kind == kindMessage || hasDeferred || hasMoved || peer.isRelayed(t.env.Now()) {
		t.sendChallenge(peer, address)
	}
}

func (t *Endpoint) sendChallenge(peer *link, address netip.AddrPort) {
	now := t.env.Now()
	if env.IsRecent(peer.challengedAt, now, challengeInterval) {
		return
	}
	if peer.isVerifiedAt(address, now) || peer.spendCredit(address, getIPSize(address, challengeSize), 0) {
		peer.challengedAt = now
		t.queueChallenge(peer, address, header{form: formShort, linkID: peer.keys.linkID, exchange: t.newExchangeID()})
	}
}

func (t *Endpoint) queueChallenge(peer *link, address netip.AddrPort, h header) {
	challenge := frame{kind: kindControl, poll: true, offer: t.cookies.compute(peer.id, address, 0)}
	t.uplink.sendIfAdmitted(packet{class: classValidation, address: address, datagram: t.seal(peer, h, challenge)})
}

// answerChallenge echoes the cookie to the challenger. The answer is no larger than the challenge.
func (t *Endpoint) answerChallenge(in *incoming) {
	if in.poll && in.offer != 0 && in.via.relay == nil {
		h := header{form: formShort, linkID: in.peer.keys.linkID, exchange: t.newExchangeID()}
		answer := t.seal(in.peer, h, frame{kind: kindControl, echo: in.offer})
		// The answer spends credit like any other, but may use the reserve for a challenge.
		address := in.via.address
		if in.peer.isVerifiedAt(address, t.env.Now()) || in.peer.spendCredit(address, getIPSize(address, len(answer)), 0) {
			t.uplink.sendIfAdmitted(packet{class: classValidation, address: address, datagram: answer})
		}
	}
}

// sendWithinCredit sends p to an address that may be spoofed. What exceeds the credit waits
// for the answer to a challenge.
func (t *Endpoint) sendWithinCredit(p packet) {
	if p.hop.isVerifiedAt(p.address, t.env.Now()) || p.hop.spendCredit(p.address, p.getSize(), getIPSize(p.address, challengeSize)) {
		t.uplink.send(p)
		return
	}
	packets, _ := t.deferred.get(p.hop.id)
	if len(packets) > maxFragmentCount {
		t.stats.Drops[dropQueueFull]++
		p.discard()
	} else {
		t.deferred.put(p.hop.id, append(packets, p), (len(packets)+1)*MaxDatagramSize)
	}
	t.sendChallenge(p.hop, p.address)
}

// releaseDeferred sends the datagrams that waited for the verified address of peer.
func (t *Endpoint) releaseDeferred(peer *link) {
	packets := t.deferred.remove(peer.id)
	if len(packets) > 0 && !t.uplink.admit(packets[0].class, peer) {
		discardPackets(packets)
		return
	}
	for _, p := range packets {
		if p.address == peer.address {
			t.uplink.send(p)
		} else {
			p.discard()
		}
	}
}

// computePadding returns the bytes that a request of requestSize bytes lacks to earn the credit
// for replies of replySize bytes. It is zero if the credit would exceed its limit anyway.
func computePadding(via path, requestSize, replySize int) int {
	requestOverhead, replyOverhead := shortHeaderSize+tagSize, responseHeaderSize+maxFrameOverhead+tagSize
	if via.relay != nil {
		requestOverhead += idSize + longHeaderSize + tagSize
		replyOverhead += shortHeaderSize + 1 + tagSize
	}
	required := replySize + countFragments(replySize, via)*getIPSize(via.address, replyOverhead) + getIPSize(via.address, challengeSize)
	if replySize <= 0 || required > maxCredit {
		return 0
	}
	return max(0, (required+amplificationFactor-1)/amplificationFactor-requestSize-requestOverhead)
}
