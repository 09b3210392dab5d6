package transport

import (
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
)

// class is the statistics label and the priority of a datagram.
type class struct {
	name     string
	priority message.Priority
}

func getClass(m message.Message) class {
	messageType := message.GetType(m)
	return class{messageType.Name, messageType.Priority}
}

// The classes of the transport's own datagrams.
var (
	classRepair     = class{"repair", message.PriorityMembership}
	classValidation = class{"validation", message.PriorityMembership}
	classDiscovery  = class{"discovery", message.PriorityNormal}
	classRelay      = class{"relay", message.PriorityNormal}
)

const paddingClassName = "padding"

// sendTransfer queues the selected fragments of x. It returns false if the uplink sheds them.
func (t *Endpoint) sendTransfer(peer *link, via path, x *transfer, selected fragmentSet) bool {
	hop := via.getNextHop(peer)
	if !t.uplink.admit(x.class, hop) {
		return false
	}
	frames := x.split(via, selected)
	if x.replySize > 0 && len(frames) > 0 && !hop.isAccepted(t.env.Now()) {
		t.padRequest(hop, via, x, &frames[0])
	}
	for _, f := range frames {
		t.sendFrame(peer, via, x, f)
	}
	return true
}

// padRequest earns the credit for the replies to x. Padding that does not fit the first frame
// goes to hop in separate datagrams ahead of it.
func (t *Endpoint) padRequest(hop *link, via path, x *transfer, first *frame) {
	const maxPadding = maxDirectPayload - paddingHeaderSize
	capacity := maxPadding - len(first.payload)
	if via.relay != nil || first.isFragment() {
		capacity = fragmentSize - paddingHeaderSize - len(first.payload)
	}
	padding := computePadding(via, len(x.payload), x.replySize)
	for padding > max(capacity, 0) {
		size := min(padding, maxPadding)
		filler := &transfer{class: class{paddingClassName, x.priority}, exchange: t.newExchangeID(), longHeader: x.longHeader}
		t.sendFrame(hop, path{address: via.address, isReturn: via.isReturn}, filler, frame{kind: kindControl, padding: size})
		padding -= size
	}
	first.padding = padding
}

// sendSingleFrame sends a frame that is not part of a message, unless the uplink sheds it.
func (t *Endpoint) sendSingleFrame(peer *link, via path, c class, exchange exchangeID, f frame) {
	if t.uplink.admit(c, via.getNextHop(peer)) {
		t.sendFrame(peer, via, &transfer{class: c, exchange: exchange}, f)
	}
}

// sendFrame seals f for peer, wraps it for the relay of via if there is one, and queues it.
func (t *Endpoint) sendFrame(peer *link, via path, x *transfer, f frame) {
	now, hop, exchange := t.env.Now(), via.getNextHop(peer), x.exchange
	peer.lastSent, hop.lastSent = now, now
	if via.relay != nil {
		inner := t.seal(peer, t.buildHeader(peer, f.kind, exchange, true), f)
		// The poll flag asks the relay for membership priority.
		f, exchange = frame{kind: kindForward, poll: x.priority == message.PriorityMembership, payload: append(peer.id[:idSize:idSize], inner...)}, t.newExchangeID()
	}
	if via.isReturn && hop.needsProofAt(via.address, now) {
		f.offer = t.cookies.compute(hop.id, via.address, 0)
	}
	if hop.isAccepted(now) {
		f.echo = hop.cookie
	}
	datagram := t.seal(hop, t.buildHeader(hop, f.kind, exchange, x.longHeader), f)
	x.queuedCount++
	p := packet{class: x.class, address: via.address, datagram: datagram, hop: hop, transfer: x}
	if via.isReturn {
		t.sendWithinCredit(p)
	} else {
		t.uplink.send(p)
	}
}

// buildHeader returns the shortest header from which peer can tell the sender.
func (t *Endpoint) buildHeader(peer *link, kind frameKind, exchange exchangeID, forceLong bool) header {
	switch {
	case kind.isResponse():
		return header{form: formResponse, exchange: exchange}
	case !forceLong && env.IsRecent(peer.knewLinkAt, t.env.Now(), shortHeaderLifetime):
		return header{form: formShort, linkID: peer.keys.linkID, exchange: exchange}
	default:
		return header{form: formLong, sender: t.self, exchange: exchange}
	}
}

func (t *Endpoint) seal(peer *link, h header, f frame) []byte {
	t.counter++
	h.counter = t.counter
	return sealDatagram(&peer.keys.send, &h, &f)
}
