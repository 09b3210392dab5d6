package transport

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

const (
	maxSentReplyBytes = 2 << 20
	// maxStreamReplies limits the fragmented replies of one call that can be repaired at a time.
	maxStreamReplies = 4
)

func discardReply(message.Message) {}

// handleRequest handles a request or a one-way message, or a fragment of either.
func (t *Endpoint) handleRequest(in *incoming) {
	if replies, found := t.sentReplies.get(exchangeKey{in.peer.id, in.exchange}); found {
		// The caller has no fragment yet. The last one makes it fetch the others.
		latest := replies[len(replies)-1]
		t.resendFragments(in, latest, latest.selectLastFragment(in.via))
		return
	}
	if !in.isFragment() {
		t.deliverRequest(in, in.payload)
		return
	}
	parts, isNew := addFragment(t.requestParts, in)
	switch {
	case parts.isComplete() && (isNew || in.poll && in.kind == kindRequest):
		t.deliverRequest(in, parts.join())
	case in.poll && in.kind == kindRequest:
		t.reportMissing(in.peer, in.via, parts)
	}
}

// reportMissing asks for the fragments of a request that are still missing after reorderDelay.
func (t *Endpoint) reportMissing(peer *link, via path, parts *assembly) {
	if parts.reportPending {
		return
	}
	parts.reportPending = true
	key := parts.key
	t.env.After(reorderDelay, func() {
		if parts, found := t.requestParts.get(key); found && !parts.isComplete() {
			parts.reportPending = false
			t.sendSingleFrame(peer, via, classRepair, key.exchange, parts.buildRepairFrame(kindMissing))
		}
	})
}

func (t *Endpoint) deliverRequest(in *incoming, payload []byte) {
	m, err := message.Decode(payload)
	if err != nil {
		t.stats.Drops[dropMalformed]++
		return
	}
	peer, via, exchange := in.peer, in.via, in.exchange
	request := &rpc.Request{From: peer.id, Message: m, Reply: discardReply, Admission: &admission{t, via.address}}
	if via.relay == nil {
		request.Address, request.Verified = via.address, peer.isVerifiedAt(via.address, t.env.Now())
	}
	if in.kind == kindRequest {
		request.Reply = func(reply message.Message) { t.sendReply(peer, via, exchange, reply) }
	}
	if !t.shedRequest(request) {
		t.runHandler(request)
	}
}

// deliverLocally passes a message from the local peer to the handler, after the current callback.
func (t *Endpoint) deliverLocally(payload []byte, reply func(message.Message)) {
	t.env.After(0, func() {
		if m, err := message.Decode(payload); err == nil {
			t.runHandler(&rpc.Request{From: t.self, Message: m, Reply: reply})
		}
	})
}

func (t *Endpoint) runHandler(request *rpc.Request) {
	switch m := request.Message.(type) {
	case *message.Ping:
		request.Reply(&message.Pong{Observed: request.Address})
	case *message.Heartbeat:
	case *message.IntroductionRequest:
		t.introducePeers(request, m.Target)
	case *message.Introduction:
		t.sendPunchProbe(request, m.Peer)
	default:
		t.handler(request)
	}
}

// sendReply sends m. It keeps a fragmented reply for repair, and a queued one so that a repeated
// request queues no second copy. Lookups rarely repeat requests, so they run the handler again.
func (t *Endpoint) sendReply(peer *link, via path, exchange exchangeID, m message.Message) {
	reply, err := t.newTransfer(kindReply, exchange, m)
	if err != nil {
		return
	}
	// A late reply can outlive the cached links of its request.
	if peer = t.links.retain(peer); via.relay != nil {
		via.relay = t.links.retain(via.relay)
	}
	if !t.sendTransfer(peer, via, reply, allFragments) {
		return
	}
	isLookup := reply.priority == message.PriorityControl || reply.priority == message.PriorityNormal
	if countFragments(len(reply.payload), via) > 1 || !isLookup && reply.queuedCount > 0 {
		key := exchangeKey{peer.id, exchange}
		replies, _ := t.sentReplies.get(key)
		t.keepReplies(key, append(slices.Delete(replies, 0, max(0, len(replies)+1-maxStreamReplies)), reply))
	}
}

func (t *Endpoint) keepReplies(key exchangeKey, replies []*transfer) {
	size := 0
	for _, reply := range replies {
		size += cap(reply.payload)
	}
	t.sentReplies.put(key, replies, size)
}

// handleFetch resends the fragments of a reply that the caller lacks.
func (t *Endpoint) handleFetch(in *incoming) {
	key := exchangeKey{in.peer.id, in.exchange}
	replies, _ := t.sentReplies.get(key)
	if index := slices.IndexFunc(replies, func(reply *transfer) bool { return reply.digest == in.fragment.digest }); index >= 0 {
		reply, missing := replies[index], parseFragmentSet(in.payload)
		if reply.priority == message.PriorityBulk && reply.queuedCount == 0 && isHeavyLoss(missing.countFragments(), int(in.fragment.count)) {
			t.uplink.congestion.halveBulkShare(t.env.Now())
		}
		t.resendFragments(in, reply, missing)
		t.keepReplies(key, replies)
	}
}

// resendFragments does nothing while an earlier copy waits in a queue or has only just left.
func (t *Endpoint) resendFragments(in *incoming, reply *transfer, selected fragmentSet) {
	isInTransit := reply.queuedCount > 0 || env.IsRecent(reply.sentAt, t.env.Now(), reorderDelay/2)
	if !isInTransit {
		t.sendTransfer(in.peer, in.via, reply, selected)
	}
}
