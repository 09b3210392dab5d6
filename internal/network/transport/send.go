package transport

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
)

// label names the statistics and the queue of a message.
type label struct {
	name string
	flow overload.Flow
}

// priorityClasses holds the class of a message that the local peer sends for itself.
var priorityClasses = [...]overload.Class{
	message.PriorityMembership: overload.ClassMembership,
	message.PriorityControl:    overload.ClassOwn,
	message.PriorityNormal:     overload.ClassOwn,
	message.PriorityReconcile:  overload.ClassHandoff,
	message.PriorityBulk:       overload.ClassBulk,
}

// getLocalLabel gives each message type its own flow, so that a burst of one delays no other.
func getLocalLabel(messageType *message.Type) label {
	return label{messageType.Name, overload.Flow{Class: priorityClasses[messageType.Priority], Source: overload.Source(messageType.Kind), IsLocal: true}}
}

// getRemoteFlow returns the flow of work for source. Only the local peer's lookups are in ClassOwn.
func getRemoteFlow(class overload.Class, source overload.Source) overload.Flow {
	if class == overload.ClassOwn || class >= overload.ClassCount {
		class = overload.ClassRead
	}
	return overload.Flow{Class: class, Source: source}
}

// getLabel returns the label of one of the transport's own datagrams, which requester has caused.
func (t *Endpoint) getLabel(name string, class overload.Class, requester netip.AddrPort) label {
	return label{name, getRemoteFlow(class, t.limits.hashSource(requester))}
}

// sendTransfer queues the selected fragments of x. It returns false if the uplink refuses them.
func (t *Endpoint) sendTransfer(peer *link, via path, x *transfer, selected fragmentSet) bool {
	if !t.admitTransfer(x) {
		return false
	}
	via = t.applyMTU(peer, via)
	frames, padding := x.appendFrames(make([]frame, 0, 1), via, selected), 0
	if hop := via.getNextHop(peer); x.replySize > 0 && len(frames) > 0 && !hop.isAccepted(t.env.Now()) {
		padding = t.padRequest(hop, via, x, &frames[0])
	} else if x.isFullSize && via.relay == nil {
		padding = maxFrameSize - paddingHeaderSize - frames[0].getSize()
	}
	for _, f := range frames {
		t.sendFrame(peer, via, x, f, padding)
		padding = 0
	}
	return true
}

// padRequest earns the credit for the replies to x. It returns the padding that fits beside the
// first frame, and sends the rest to hop in separate datagrams ahead of it.
func (t *Endpoint) padRequest(hop *link, via path, x *transfer, first *frame) (padding int) {
	capacity := t.getFrameLimit(hop) - paddingHeaderSize - first.getSize()
	if via.relay != nil {
		capacity -= envelopeSize
	}
	for padding = computePadding(via, len(x.payload), x.replySize); padding > max(capacity, 0); {
		size := min(padding, t.getFrameLimit(hop)-frameHeaderSize)
		filler := &transfer{label: label{namePadding, x.flow}, deadline: x.deadline, longHeader: x.longHeader}
		t.sendFrame(hop, path{address: via.address, isReturn: via.isReturn}, filler, buildPadding(t.newExchange(), size), 0)
		padding -= size
	}
	return padding
}

// sendSingleFrame sends a frame that is not part of a message, unless the uplink refuses it.
func (t *Endpoint) sendSingleFrame(peer *link, via path, label label, f frame) {
	if x := (&transfer{label: label, deadline: noDeadline}); t.admitTransfer(x) {
		t.sendFrame(peer, via, x, f, 0)
	}
}

// sendFrame queues f for peer, in an envelope for the relay of via if there is one.
func (t *Endpoint) sendFrame(peer *link, via path, x *transfer, f frame, padding int) {
	now, hop := t.env.Now(), via.getNextHop(peer)
	peer.lastSent, hop.lastSent = now, now
	if via.relay != nil {
		inner := t.sealFrames(peer, hop, t.chooseForm(peer, f.kind, true), f)
		f = frame{kind: kindForward, argument: uint8(x.getRelayClass()), exchange: t.newExchange(), payload: slices.Concat(peer.id[:], inner)}
	}
	x.queuedCount++
	entry := &queueEntry{Value: outgoing{
		frame: f, padding: padding, transfer: x, address: via.address, hop: hop, form: t.chooseForm(hop, f.kind, x.longHeader), isReturn: via.isReturn,
	}}
	if via.isReturn {
		t.sendWithinCredit(entry)
	} else {
		t.queueEntry(entry)
	}
}

// getRelayClass returns the class of x in the upload queue of a relay. A write in ClassOwn would delay the reads there.
func (x *transfer) getRelayClass() overload.Class {
	if x.flow.Class == overload.ClassOwn && isWrite(x.payload) {
		return overload.ClassWrite
	}
	return x.flow.Class
}

// chooseForm returns the shortest form from which peer can tell the sender.
func (t *Endpoint) chooseForm(peer *link, kind frameKind, forceLong bool) packet.Form {
	switch {
	case kind.isResponse():
		return packet.FormResponse
	case !forceLong && env.IsRecent(peer.linkConfirmedAt, t.env.Now(), shortHeaderLifetime):
		return packet.FormShort
	default:
		return packet.FormLong
	}
}
