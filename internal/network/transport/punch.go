package transport

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// punchThreshold is the number of relayed datagrams from one peer, without a gap of
	// pathLifetime, that start a hole punch. A punch costs about as many datagrams.
	punchThreshold = 8
	// Each failure multiplies the threshold by 4, up to maxPunchBackoff times.
	maxPunchBackoff = 5
	// minPunchInterval separates the requests for one peer, and the probes to it.
	minPunchInterval = 2 * time.Second
)

// punchRate limits the probes to all peers, and so their NAT mappings: 124 in 5 minutes.
var punchRate = ratelimit.Rate{Interval: 5 * time.Second, Burst: 64}

// punchState decides when to replace the relayed path to one peer.
type punchState struct {
	// datagramCount counts relayed datagrams since the latest request, and failureCount the
	// requests since the latest direct datagram.
	datagramCount, failureCount int
	requestedAt, probedAt       time.Duration
}

// recordRelayedDatagram remembers the relay of via, and asks it for an introduction if the
// sender's traffic is sustained.
func (t *Endpoint) recordRelayedDatagram(peer *link, via path) {
	now := t.env.Now()
	if peer.relayed == nil {
		peer.relayed = new(relayedPath)
	}
	state := &peer.relayed.punch
	if !peer.isRelayed(now) {
		state.datagramCount = 0
	}
	if peer.addressSeenAt > state.requestedAt {
		state.failureCount = 0
	}
	peer.relayed.path, peer.relayed.seenAt = via, now
	if env.IsRecent(peer.addressSeenAt, now, minPunchInterval) || env.IsRecent(max(state.requestedAt, state.probedAt), now, minPunchInterval) {
		return
	}
	state.datagramCount++
	if state.datagramCount >= punchThreshold<<(2*state.failureCount) {
		state.datagramCount, state.failureCount, state.requestedAt = 0, min(state.failureCount+1, maxPunchBackoff), now
		t.Send(ring.Contact{ID: via.relay.id}, &message.IntroductionRequest{Target: peer.id})
	}
}

// introducePeers sends the requester and the target each other's verified address. Both probes
// then leave before the other arrives, which a NAT that tracks unsolicited datagrams requires.
func (t *Endpoint) introducePeers(request *rpc.Request, targetID identity.ID) {
	now, requester, target := t.env.Now(), t.links.find(request.From), t.links.find(targetID)
	if !request.Verified || requester == nil || target == nil || !target.isVerifiedAt(target.address, now) {
		return
	}
	if request.Admit(overload.Work{Class: overload.ClassRead}) {
		t.Send(ring.Contact{ID: target.id}, &message.Introduction{Peer: ring.Member{ID: requester.id, Address: requester.address}})
		t.Send(ring.Contact{ID: requester.id}, &message.Introduction{Peer: ring.Member{ID: target.id, Address: target.address}})
	}
}

// sendPunchProbe sends one challenge to the introduced address, which opens the local NAT to it.
// Only the relay that currently carries the datagrams of that peer can introduce it.
func (t *Endpoint) sendPunchProbe(request *rpc.Request, introduced ring.Member) {
	now, peer := t.env.Now(), t.links.find(introduced.ID)
	if peer == nil || !peer.isRelayed(now) || peer.relayed.relay.id != request.From ||
		peer.relayed.address != request.Address || !rpc.IsInScope(request.Address.Addr(), introduced.Address.Addr()) {
		return
	}
	if state := &peer.relayed.punch; !env.IsRecent(state.probedAt, now, minPunchInterval) && t.limits.punches.Take(now, punchRate) {
		state.probedAt, peer.lastSent = now, now
		// The long header earns the credit for an answer and for a challenge in return.
		t.queueChallenge(peer, introduced.Address, packet.FormLong)
	}
}
