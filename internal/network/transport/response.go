package transport

import (
	"encoding/binary"
	"math"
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

// recordResponse measures the delays at the first response, and keeps the path that works.
func (t *Endpoint) recordResponse(in *incoming) {
	c := in.call
	if !c.responded {
		c.respondedAt = t.env.Now()
		c.rateRelays(in.via, c.respondedAt)
		t.measureResponse(in)
	}
	c.responded, c.peer, c.via = true, in.peer, in.via
}

// measureResponse leaves out the time of a commit. The claim of a faulty peer cannot make it seem nearer than its fastest reply.
func (t *Endpoint) measureResponse(in *incoming) {
	c, rtt, now := in.call, &in.peer.rtt, t.env.Now()
	if c.request.sentAt == 0 || in.argument == math.MaxUint8 {
		return
	}
	handlingTime := time.Duration(in.argument) * handlingUnit
	if c.measuresPath() {
		t.measureReply(c.request.firstSentAt + handlingTime)
	}
	if c.attemptCount != 1 {
		rtt.addAmbiguousSample()
		return
	}
	sample := now - c.request.sentAt
	if c.options.AwaitsCommit && rtt.minimum != 0 {
		sample = max(sample-handlingTime, min(sample, rtt.minimum))
	}
	isDirect := in.via.relay == nil && !c.options.IsNamedByRequester
	switch {
	case !isDirect || rtt.minimum == 0:
	case c.options.Bulk:
		t.bulk.addQueueDelay(sample - handlingTime - rtt.minimum)
	default:
		t.load.AddRoundTrip(now, binary.LittleEndian.Uint64(in.peer.id[:]), sample-rtt.minimum)
	}
	rtt.addSample(sample)
	if isDirect && in.via.address == c.contact.Address {
		t.probe.offerReference(c.contact)
	}
}

func (t *Endpoint) handleReply(in *incoming) {
	c := in.call
	t.recordResponse(in)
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
		if c.options.OnFragment != nil {
			c.options.OnFragment()
		}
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
	if c.peer != nil {
		c.peer.storeLoadReport(m, t.env.Now())
	}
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
		c.repairCount++
		if c.repairCount > 1 {
			t.testMTU(c)
		}
		c.silenceCount = 0
		t.sendTransfer(c.peer, in.via, c.request, t.parseMissing(in, c.request))
	}
	t.awaitResponse(c)
}
