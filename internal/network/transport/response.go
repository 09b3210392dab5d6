package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/network/overload"
)

const (
	// maxRequestRepairs limits how often a peer can ask for fragments of one request.
	maxRequestRepairs = 16
	// fetchesPerRequest is the number of unanswered fetches after which the request is
	// repeated, because the peer may no longer have the reply.
	fetchesPerRequest = 2
)

// recordResponse measures the round trip at the first response, and keeps the path that works.
func (t *Endpoint) recordResponse(in *incoming) {
	c := in.call
	if !c.responded {
		c.respondedAt = t.env.Now()
		t.stall.recordResponse(c)
		c.rateRelays(in.via, c.respondedAt)
		if c.attemptCount == 1 && c.request.sentAt != 0 {
			t.recordRoundTrip(in, t.env.Now()-c.request.sentAt)
		} else {
			in.peer.rtt.addAmbiguousSample()
		}
	}
	c.responded, c.peer, c.via = true, in.peer, in.via
}

func (t *Endpoint) recordRoundTrip(in *incoming, sample time.Duration) {
	c, rtt, now := in.call, &in.peer.rtt, t.env.Now()
	if c.options.AwaitsCommit && rtt.smoothed != 0 && sample > rtt.smoothed {
		return
	}
	isRepresentative := in.via.relay == nil && !c.options.IsNamedByRequester && !c.options.AwaitsCommit
	if isRepresentative && rtt.minimum != 0 && !c.options.Bulk {
		t.load.AddRoundTrip(now, binary.LittleEndian.Uint64(in.peer.id[:]), sample-rtt.minimum)
	}
	if isRepresentative && !c.options.Bulk {
		t.congestion.addRoundTrip(now, sample-t.env.GetReceiveDelay())
	}
	rtt.addSample(sample)
	if isRepresentative && in.via.address == c.contact.Address {
		t.probe.offerReference(now, c.contact, sample, rtt.minimum)
	}
}

func (t *Endpoint) handleReply(in *incoming) {
	c := in.call
	t.recordResponse(in)
	if c.options.Bulk {
		t.probe.bulkBytes += len(in.payload)
	}
	if !in.isFragment() {
		t.deliverReply(c, in.payload)
		return
	}
	parts, isNew := addFragment(t.replyParts, in)
	if !slices.Contains(c.replies, parts.key) {
		c.replies = append(slices.Delete(c.replies, 0, max(0, len(c.replies)+1-maxStreamReplies)), parts.key)
	}
	if isNew {
		c.silenceCount = 0
		if c.request.isStateTransfer() {
			// A slow transfer that makes progress gets up to twice its timeout.
			c.deadline = max(c.deadline, min(t.env.Now()+maxRetryInterval, c.startedAt+2*c.options.Timeout))
		}
	}
	switch {
	case parts.isComplete() && isNew:
		if c.options.Bulk {
			c.peer.isSlowSource = t.env.Now()-c.respondedAt > 2*c.peer.rtt.minimum
		}
		t.deliverReply(c, parts.join())
	case parts.isComplete():
	case in.poll || parts.reportPending:
		parts.reportPending = true
		t.setTimer(c, min(c.deadline, t.env.Now()+max(reorderDelay, c.peer.rtt.smoothed/4)))
	default:
		t.awaitResponse(c)
	}
}

func (t *Endpoint) deliverReply(c *call, payload []byte) {
	if c.finished {
		return
	}
	m, resetCount, err := decodePayload(payload)
	if err != nil {
		t.stats.Drops[dropMalformed]++
	}
	c.answered = true
	switch {
	case !c.options.Stream || err != nil:
		t.finishCall(c)
	case c.peer != nil:
		t.awaitResponse(c)
	}
	c.onReply(m, err)
	t.noteResetCount(c.contact, resetCount)
}

func (t *Endpoint) listPartialReplies(c *call) (partial []*assembly) {
	for _, key := range c.replies {
		if parts, found := t.replyParts.get(key); found && !parts.isComplete() {
			partial = append(partial, parts)
		}
	}
	return partial
}

// fetchMissing asks for the missing fragments of the replies to c. It returns false if there
// are none, or if it is time to repeat the request instead.
func (t *Endpoint) fetchMissing(c *call) bool {
	partial := t.listPartialReplies(c)
	if len(partial) == 0 || !c.answered && c.silenceCount%(fetchesPerRequest+1) == fetchesPerRequest {
		return false
	}
	for _, parts := range partial {
		parts.reportPending = false
		t.sendSingleFrame(c.peer, c.via, t.getLabel(nameRepair, overload.ClassMembership, c.via.address), parts.buildRepairFrame(kindFetch))
	}
	c.silenceCount++
	return true
}

// handleMissing resends the fragments of a request that the peer lacks.
func (t *Endpoint) handleMissing(in *incoming) {
	c := in.call
	t.recordResponse(in)
	if c.request.queuedCount == 0 && c.repairCount < maxRequestRepairs && c.attemptCount > 0 {
		if c.repairCount++; c.repairCount > 1 {
			t.testMTU(c)
		}
		c.silenceCount = 0
		t.sendTransfer(c.peer, in.via, c.request, t.parseMissing(in, c.request))
	}
	t.awaitResponse(c)
}
