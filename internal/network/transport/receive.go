package transport

import (
	"bytes"
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
)

var encodedPing, encodedPathTest = message.Encode(&message.Ping{}), message.Encode(&message.PathTest{})

var writeKinds = []message.Kind{message.GetType(&message.Write{}).Kind, message.GetType(&message.WriteStored{}).Kind}

// incoming is an authenticated frame.
type incoming struct {
	frame
	peer *link
	// via is the return path.
	via path
	// call is set for a response.
	call *call
	// size is the share of its datagram that the frame accounts for, in bytes at the IP layer.
	size int
}

// Receive handles one datagram. It neither retains nor modifies the slice.
func (t *Endpoint) Receive(from netip.AddrPort, datagram []byte) {
	from = unmapAddress(from)
	t.stats.Received.Bytes += uint64(packet.GetIPSize(from, len(datagram)))
	t.stats.Received.Datagrams++
	t.load.AddLocalDelay(t.env.Now(), t.env.GetReceiveDelay())
	t.selectEndpoint(datagram).receiveDatagram(path{address: from, isReturn: true}, datagram)
}

func (t *Endpoint) receiveDatagram(via path, datagram []byte) {
	h, isValid := packet.ParseHeader(datagram)
	switch {
	case !isValid || via.relay != nil && h.Form != packet.FormLong && h.Form != packet.FormResponse:
		t.stats.Drops[dropMalformed]++
	case h.Form == packet.FormReset:
		t.handleReset(&h)
	case h.Form == packet.FormDiscover:
		t.answerStatelessly(via.address, nameDiscovery, packet.Header{Form: packet.FormIdentity, Sender: t.self, Exchange: h.Exchange})
	case h.Form.IsIdentity():
		t.handleIdentity(via.address, &h)
	default:
		dropReason := t.receiveSealed(via, &h, datagram)
		if dropReason != "" {
			t.stats.Drops[dropReason]++
		}
	}
}

// receiveSealed authenticates datagram, updates the link of its sender and handles its frames.
func (t *Endpoint) receiveSealed(via path, h *packet.Header, datagram []byte) (dropReason string) {
	peer, dropReason := t.findSender(via.address, h)
	if peer == nil {
		return dropReason
	}
	plaintext, err := packet.Open(&peer.keys, datagram)
	if err != nil {
		return dropForged
	}
	frames, isValid := parseFrames(make([]frame, 0, 4), h.Exchange, plaintext)
	if !isValid {
		return dropMalformed
	}
	now := t.env.Now()
	t.failureCount, t.lastReceivedAt = 0, now
	peer = t.links.retain(peer)
	peer.lastReceived, peer.linkConfirmedAt, peer.failureCount, peer.source = now, now, 0, via.address
	suppressed := t.resetSilence(peer)
	peer.mtu.isRequested = frames[0].kind == kindLowMTU
	if len(datagram) >= packet.MaxSize-frameHeaderSize {
		t.mtu.failureCount, t.mtu.fullArrivedAt = 0, now
	}
	if len(datagram) > packet.MaxSize {
		t.mtu.wideFailureCount = 0
	}
	if via.relay != nil {
		t.recordRelayedDatagram(peer, via)
	} else {
		peer.unansweredCount = 0
		t.openAddressUse(via.address).receivedAt = now
		t.validateSource(peer, via.address, frames, len(datagram))
	}
	overhead := packet.GetIPSize(via.address, len(datagram))
	for index := range frames {
		overhead -= len(frames[index].payload)
	}
	for _, f := range frames {
		dropReason := t.dispatchFrame(&incoming{frame: f, peer: peer, via: via, call: t.findCall(peer, &f), size: len(f.payload) + overhead/len(frames)})
		if dropReason != "" {
			t.stats.Drops[dropReason]++
		}
	}
	if via.relay == nil {
		t.challengeIfUseful(peer, via.address, slices.ContainsFunc(frames, expectsUnsolicited))
	}
	t.resumeCalls(suppressed)
	return ""
}

// expectsUnsolicited reports whether the sender of f probably expects datagrams that are no replies. That of a one-way
// message does, unless the message belongs to a write.
func expectsUnsolicited(f frame) bool {
	return f.kind == kindMessage && !isWrite(f.payload)
}

// isWrite reports whether payload begins with a message that belongs to a write.
func isWrite(payload []byte) bool {
	encoded, _ := splitPayload(payload)
	return len(encoded) > 0 && slices.Contains(writeKinds, message.Kind(encoded[0]))
}

// findSender returns the link of the claimed sender, or else nil and the reason to drop the datagram.
func (t *Endpoint) findSender(from netip.AddrPort, h *packet.Header) (peer *link, dropReason string) {
	switch {
	case h.Form == packet.FormResponse:
		if c := t.calls[h.Exchange]; c != nil && c.peer != nil && c.peer.endpoint == t {
			return c.peer, ""
		}
		t.measureLateReply(h.Exchange)
		return nil, dropLateReply
	case h.Form == packet.FormShort:
		peer = t.links.byLinkID[h.LinkID]
		if peer == nil {
			t.answerStatelessly(from, nameRepair, packet.Header{Form: packet.FormReset, LinkID: h.LinkID, Exchange: h.Exchange})
		}
		return peer, dropUnknownLink
	case t.isLocalID(h.Sender):
		return nil, dropForged
	}
	peer = t.links.find(h.Sender)
	if peer != nil || !t.limits.admitUnknownSender(from) {
		return peer, dropRateLimit
	}
	return t.links.derive(h.Sender), dropForged
}

// findCall returns the pending call to peer that f responds to, or nil. Exchanges are public, so the
// response must come under the local key of the call.
func (t *Endpoint) findCall(peer *link, f *frame) *call {
	if f.kind.isResponse() {
		if c := t.calls[f.exchange]; c != nil && c.peer != nil && c.peer.id == peer.id && c.peer.endpoint == peer.endpoint {
			return c
		}
	}
	return nil
}

func (t *Endpoint) dispatchFrame(in *incoming) (dropReason string) {
	switch {
	case in.call != nil:
	case in.kind.isResponse():
		return dropLateReply
	case !in.peer.requestRate.Take(t.env.Now(), linkRate):
		return dropRateLimit
	case t.isLate(in):
		return dropLateRequest
	}
	switch in.kind {
	case kindMessage, kindRequest:
		t.handleRequest(in)
	case kindReply:
		t.handleReply(in)
	case kindFetch:
		t.handleFetch(in)
	case kindMissing:
		t.handleMissing(in)
	case kindForward:
		t.handleForward(in)
	case kindForwarded:
		t.handleForwarded(in)
	case kindOffer:
		t.answerChallenge(in)
	case kindEcho, kindPadding, kindLowMTU, kindDelayedReply:
	}
	return ""
}

// isLate reports whether in starts new work and has waited too long for the processor. Dropping it
// bounds the receive queue. Other frames complete work, and the reply to a ping prevents an eviction.
func (t *Endpoint) isLate(in *incoming) bool {
	delay := t.env.GetReceiveDelay()
	isProbe := bytes.Equal(in.payload, encodedPing) || bytes.Equal(in.payload, encodedPathTest)
	startsWork := in.kind == kindMessage || in.kind == kindForward || in.kind == kindRequest && !isProbe
	return startsWork && delay > min(overload.MaxQueueDelay, in.getDeadline(0))
}

// answerStatelessly sends a bare header, which is no larger than the datagram that it answers.
func (t *Endpoint) answerStatelessly(to netip.AddrPort, name string, h packet.Header) {
	if t.env.GetReceiveDelay() <= overload.MaxQueueDelay && t.limits.admitUnknownSender(to) {
		t.queueDatagram(t.getLabel(name, overload.ClassRead, to), to, h.AppendTo(nil))
	}
}

// handleReset returns to long headers for a peer that has lost the link, and repeats the requests
// of the datagram that it could not read. A forged reset costs at most one retransmission of each.
func (t *Endpoint) handleReset(h *packet.Header) {
	peer := t.links.byLinkID[h.LinkID]
	if peer == nil {
		return
	}
	lost := []packet.Exchange{h.Exchange}
	if peer.hasBundledRequests {
		peer.hasBundledRequests = false
		for exchange, c := range t.calls {
			if c.peer == peer && c.request.wasBundled {
				lost = append(lost, exchange)
			}
		}
		slices.Sort(lost)
	}
	peer.linkConfirmedAt, peer.acceptedAt = 0, 0
	for _, exchange := range lost {
		if c := t.calls[exchange]; c != nil && c.peer == peer && c.attemptCount == 1 && !c.wasReset {
			c.attemptCount, c.wasReset, c.request.longHeader = 0, true, true
			t.transmitRequest(c)
		}
	}
}
