package transport

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/packet"
)

// sealBundle returns a datagram with first and with the oldest other frames for its hop that fit,
// and the size of those others. The bundle passes a path with a low MTU, as each small message would.
func (t *Endpoint) sealBundle(first *outgoing, now time.Duration) (datagram []byte, bundledBytes int) {
	hop, form, exchange := first.hop, first.form, first.frame.exchange
	frames, isReturn := append(make([]frame, 0, 4), first.frame), first.isReturn
	// A request to a peer that has not verified the local address needs its own header, which earns credit.
	isShared := hop.isAccepted(now) || first.transfer.sharesDatagram
	for entry := hop.firstQueued; entry != nil && (isShared || isReturn && entry.Value.isReturn || entry.Value.transfer.sharesDatagram); entry = hop.firstQueued {
		next := &entry.Value
		size := next.frame.getSize()
		// A frame of another class would exceed the share of that class.
		isCompatible := next.address == first.address && next.transfer.flow.Class == first.transfer.flow.Class && next.padding == 0
		if !isCompatible || first.getFrameSize()+bundledBytes+size+len(frames)*bundleOverhead > lowMTUFrameSize {
			break
		}
		if t.dequeueEntry(entry, now) {
			// FormResponse would lose all frames if the first call has ended.
			frames, form, isReturn = append(frames, next.frame), min(form, next.form, packet.FormShort), isReturn || next.isReturn
			next.transfer.wasBundled, hop.hasBundledRequests = true, hop.hasBundledRequests || next.frame.kind == kindRequest
			bundledBytes += size
			t.stats.countSent(next.transfer.name, size, 0, 1)
		}
	}
	prefix := make([]frame, 0, 6)
	if isReturn && hop.needsProofAt(first.address, now) {
		prefix = append(prefix, t.cookies.compute(hop.id, first.address, 0).buildFrame(kindOffer, exchange))
	}
	if hop.cookie != 0 && hop.isAccepted(now) {
		prefix = append(prefix, hop.cookie.buildFrame(kindEcho, exchange))
	}
	if first.transfer.isFullSize && first.padding > 0 {
		first.padding += packet.MaxOverhead - form.GetOverhead() + (2-len(prefix))*cookieFrameSize
	}
	if first.padding > 0 {
		prefix = append(prefix, buildPadding(exchange, first.padding))
	}
	return t.sealFrames(hop, hop, form, append(prefix, frames...)...), bundledBytes
}

// sealFrames returns a datagram for peer, through hop, that is valid until the next call.
func (t *Endpoint) sealFrames(peer, hop *link, form packet.Form, frames ...frame) []byte {
	h := packet.Header{Form: form, Sender: peer.endpoint.self, LinkID: peer.keys.LinkID, Exchange: frames[0].exchange}
	t.plaintext = appendFrames(t.plaintext[:0], h.Exchange, frames)
	if (t.hasLowMTU(peer) || t.hasLowMTU(hop)) && len(t.plaintext) < fragmentSize {
		t.plaintext = slices.Insert(t.plaintext, 0, byte(kindLowMTU|flagLength), 0)
	}
	return peer.endpoint.sealer.Seal(&peer.keys, &h, t.plaintext)
}
