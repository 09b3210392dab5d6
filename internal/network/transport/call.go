package transport

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	maxPendingCalls = 16384
	// reservedCallCount of them are never on behalf of other peers. One source gets at most half of the rest.
	reservedCallCount = maxPendingCalls / 4
	// defaultTimeout applies if CallOptions.Timeout is zero.
	defaultTimeout = 5 * time.Second
	// directAttemptCount is the number of attempts on a direct path for each one through a relay.
	directAttemptCount = 2
	// slowReplyDelay is the time that a recently heard peer gets before that. Its whole reply would follow the relay.
	slowReplyDelay = 1500 * time.Millisecond
	// minOutageFailures calls that fail without a datagram from any peer show that the process is cut off, which doubles its
	// retransmission timeouts.
	minOutageFailures = 8
	// relayTimeoutMargin is added to the retransmission timeout of an unmeasured relayed path.
	relayTimeoutMargin = 200 * time.Millisecond
)

// call is a pending request.
type call struct {
	contact ring.Contact
	options rpc.CallOptions
	onReply func(message.Message, error)
	request *transfer
	// peer is nil for a call to the local peer.
	peer *link
	// cause is the request of another peer for which the call is made, or nil.
	cause *servedRequest

	startedAt, respondedAt, deadline time.Duration
	stopTimer                        env.Cancel
	finished                         bool

	// paths are tried in turn. via is the latest one used, or the one that a response took.
	paths pathList
	via   path
	// hasAllPaths is set once paths has the fallbacks.
	hasAllPaths          bool
	firstFallbackAttempt int
	// onlyAddress is the destination of all attempts, or zero if they differed or were relayed.
	onlyAddress netip.AddrPort
	// attemptCount counts transmissions of the request, and silenceCount those and the
	// fetches since the latest progress.
	attemptCount, silenceCount int
	refusalCount, repairCount  int
	wasReset                   bool
	// responded is set by any response, and answered by a complete reply.
	responded, answered bool
	// replies are the latest fragmented replies.
	replies []assemblyKey

	// loadMargin and retryDelay are the extensions for the load at the latest attempt.
	loadMargin, retryDelay time.Duration
	// isProbe marks a ping of probeBurst, and isInternal one of testMTU.
	isProbe      bool
	isInternal   bool
	hasTestedMTU bool
	// isSilent marks a bulk call that has missed a retransmission timeout.
	isSilent bool
	// isSuppressed is set if the latest attempt was not sent, because the peer is silent.
	isSuppressed bool
}

// Call implements rpc.Transport.
func (t *Endpoint) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if options.Timeout == 0 {
		options.Timeout = defaultTimeout
	}
	if options.UsesEphemeralKey {
		t = t.openEphemeral()
	}
	return t.submitCall(&call{contact: t.restrictContact(to), options: options, onReply: onReply}, m)
}

func (t *Endpoint) submitCall(c *call, m message.Message) env.Cancel {
	err := t.prepareCall(c, m)
	switch {
	case c.options.IsOneWay:
		if err == nil {
			c.request.kind = kindMessage
			t.sendMessage(c.contact, c.request)
		}
		return func() {}
	case err != nil:
		return t.env.After(0, func() { c.onReply(nil, err) })
	}
	t.calls[c.request.exchange] = c
	if c.cause != nil {
		t.sourceCallCounts[c.cause.source]++
	}
	if c.options.Bulk && c.peer != nil {
		t.bulk.enqueueCall(c)
	} else {
		t.startCall(c)
	}
	return func() { t.finishCall(c) }
}

func (t *Endpoint) prepareCall(c *call, m message.Message) (err error) {
	limit := maxPendingCalls
	if request := c.options.OnBehalfOf; request != nil {
		c.cause, _ = request.Admission.(*servedRequest)
	}
	if c.cause != nil {
		limit -= reservedCallCount + t.sourceCallCounts[c.cause.source]
	}
	if len(t.calls) >= limit {
		return rpc.ErrOverloaded
	}
	c.request, err = t.newTransfer(kindRequest, t.newExchange(), m)
	if err != nil {
		return err
	}
	c.request.bypassesQueue, c.request.hasChosenDestination = c.isProbe, !c.options.IsNamedByRequester
	if c.options.Bulk {
		c.request.flow.Class = overload.ClassBulk
	} else {
		c.request.replySize, c.request.sharesDatagram = c.options.ReplySize, c.options.SharesDatagram
	}
	if c.cause != nil {
		c.cause.assignFlow(c.request)
	}
	if !t.isLocalID(c.contact.ID) {
		c.peer = t.links.open(c.contact.ID)
		if c.peer == nil {
			return ErrInvalidPeer
		}
	}
	return nil
}

func (t *Endpoint) startCall(c *call) {
	c.startedAt = t.env.Now()
	c.deadline = c.startedAt + overload.ExtendTimeout(t, max(c.options.Timeout, time.Nanosecond), overload.Reply)
	if c.peer != nil {
		c.peer.endpoint.transmitRequest(c)
		return
	}
	t.setTimer(c, c.deadline)
	t.deliverLocally(c.request.payload, func(m message.Message) {
		if reply, err := t.newTransfer(kindReply, c.request.exchange, m); err == nil {
			t.env.After(0, func() { t.deliverReply(c, reply.payload) })
		}
	})
}

// transmitRequest sends the request on the next path. A repeated attempt sends only the last
// fragment, to which the peer responds with the fragments that it lacks.
func (t *Endpoint) transmitRequest(c *call) {
	c.peer, c.loadMargin = t.links.retain(c.peer), overload.ExtendTimeout(t, 0, overload.Reply)
	c.retryDelay = t.GetRetryDelay()
	c.request.argument = encodeTimeout(c.deadline - t.env.Now())
	t.selectPaths(c)
	if len(c.paths) == 0 {
		t.stats.Drops[dropNoPath]++
		c.silenceCount++
		t.awaitResponse(c)
		return
	}
	t.dropFailedWideReplies(c)
	c.request.isWide = t.shouldRequestFullFragments(c)
	via, selected := t.limitNamedRelay(c, c.choosePath()), allFragments
	if t.suppressAttempt(c, via) {
		t.recordAttempt(c, via)
		t.awaitResponse(c)
		return
	}
	if c.attemptCount > 0 {
		selected, c.request.longHeader = c.request.selectLastFragment(t.applyMTU(c.peer, via)), true
	}
	if t.sendTransfer(c.peer, via, c.request, selected) {
		t.recordAttempt(c, via)
		if c.tracksSilence() {
			t.recordUnanswered(c.peer, via)
		}
		if c.attemptCount == 1 && c.hasAllPaths && !c.options.IsAddressFixed && t.tryAddresses(c.peer, c.contact, via, c.request) {
			c.onlyAddress = netip.AddrPort{}
		}
	} else {
		c.refusalCount++
	}
	t.awaitResponse(c)
}

// selectPaths sets the paths of c before an attempt. A peer that is heard at its own address needs no relay.
func (t *Endpoint) selectPaths(c *call) {
	now := t.env.Now()
	wasHeard := c.contact.IsReachable() && env.IsRecent(c.peer.addressSeenAt, now, pathLifetime)
	isHeard := c.peer.addressSeenAt > c.startedAt || wasHeard && now-c.startedAt < slowReplyDelay
	usesAddressOnly := c.prefersAddress() && (c.attemptCount < directAttemptCount || isHeard)
	switch {
	case len(c.paths) > 0 && (c.hasAllPaths || c.attemptCount == 0 || usesAddressOnly):
	case c.options.IsAddressFixed:
		c.paths.add(path{address: unmapAddress(c.contact.Address)})
	case len(c.paths) == 0:
		c.paths, c.hasAllPaths = t.listFirstPaths(c.peer, c.contact)
	default:
		c.paths, c.hasAllPaths = t.appendFallbackPaths(c.paths, c.peer, c.contact), true
		c.firstFallbackAttempt = c.attemptCount
	}
}

// prefersAddress reports whether c has started on a direct path, whose silence usually means loss or load.
func (c *call) prefersAddress() bool {
	return len(c.paths) > 0 && c.paths[0].relay == nil
}

// choosePath returns the path of the next attempt.
func (c *call) choosePath() path {
	const period = directAttemptCount + 1
	switch offset := max(c.attemptCount-c.firstFallbackAttempt, 0); {
	case !c.prefersAddress():
		return c.paths[c.attemptCount%len(c.paths)]
	case c.attemptCount == 0 || offset%period != 0 || len(c.paths) == 1:
		return c.paths[0]
	default:
		return c.paths[1+offset/period%(len(c.paths)-1)]
	}
}

// countPromptAttempts returns the number of attempts before the backoff begins.
func (c *call) countPromptAttempts() int {
	if c.prefersAddress() {
		return 1
	}
	return max(1, len(c.paths))
}

func (t *Endpoint) recordAttempt(c *call, via path) {
	isFirst := c.attemptCount == 0 && !c.wasReset
	if via.relay == nil && (isFirst || c.onlyAddress == via.address) {
		c.onlyAddress = via.address
	} else {
		c.onlyAddress = netip.AddrPort{}
	}
	c.peer.recordRequest(via, t.env.Now())
	c.via, c.refusalCount = via, 0
	c.repairCount = min(c.repairCount, maxRequestRepairs-1)
	c.attemptCount++
	c.silenceCount++
}

// getRetryInterval returns the retransmission timeout. It backs off once all paths were tried, and with each failed call to the peer.
func (c *call) getRetryInterval() time.Duration {
	interval := c.peer.rtt.getTimeout(c.silenceCount + c.refusalCount - c.countPromptAttempts() + 2*c.peer.failureCount)
	if c.peer.endpoint.isCutOff() {
		interval *= 2
	}
	if c.via.relay != nil && c.peer.rtt.smoothed == 0 {
		interval += relayTimeoutMargin
	}
	if !c.responded {
		interval = max(interval, 2*c.peer.endpoint.getDelayFloor())
	}
	return interval + c.loadMargin*time.Duration(max(c.silenceCount, 1)) + c.retryDelay
}

func (s *socketState) isCutOff() bool { return s.failureCount >= minOutageFailures }

// awaitResponse sets the timer of c to its next retransmission, or else to its deadline.
func (t *Endpoint) awaitResponse(c *call) {
	dueAt := c.deadline
	isSingleAttempt := c.options.Once && c.attemptCount > 0 && !c.responded && !c.options.Bulk && !t.isMTUSuspect(c)
	if !isSingleAttempt && (!c.answered || len(t.listPartialReplies(c)) > 0) {
		dueAt = min(dueAt, t.env.Now()+c.getRetryInterval())
	}
	t.setTimer(c, dueAt)
}

// setTimer makes handleCallTimer run for c at dueAt, instead of at any earlier setting.
func (t *Endpoint) setTimer(c *call, dueAt time.Duration) {
	c.stopTimer.Stop()
	c.stopTimer = t.env.After(max(0, dueAt-t.env.Now()), func() { t.handleCallTimer(c) })
}

func (t *Endpoint) handleCallTimer(c *call) {
	now := t.env.Now()
	if now >= c.deadline {
		// The reply may be in the local receive queue, if that has grown since the start of c.
		if extended := c.startedAt + overload.ExtendTimeout(t, c.options.Timeout, overload.Reply); extended > now && t.load.IsProcessorBusy(now) {
			t.setTimer(c, extended)
		} else {
			t.expireCall(c)
		}
		return
	}
	// Time in the local queue does not count towards the retransmission timeout.
	if retryAt := c.request.sentAt + c.getRetryInterval(); !c.responded && c.attemptCount > 0 && retryAt > now {
		t.setTimer(c, min(retryAt, c.deadline))
		return
	}
	if c.request.queuedCount > 0 && !c.via.isReturn {
		t.setTimer(c, min(c.deadline, now+c.getRetryInterval()+t.estimateDelay(c.request.flow, 0)/2))
		return
	}
	if c.options.PostponesRetry != nil && c.attemptCount > 0 && !c.responded && c.options.PostponesRetry() {
		t.awaitResponse(c)
		return
	}
	t.testMTU(c)
	if c.options.Bulk && (!c.responded || c.silenceCount > 0) {
		c.isSilent = true
		t.bulk.startWaiting()
	}
	isSingleAttempt := c.options.Once && c.attemptCount > 0 && !c.responded
	if t.fetchMissing(c) || c.answered || isSingleAttempt {
		t.awaitResponse(c)
	} else {
		t.transmitRequest(c)
	}
}

// expireCall fails c. The bulk calls that wait behind a call without any response fail with it.
func (t *Endpoint) expireCall(c *call) {
	expired, err := []*call{c}, rpc.ErrTimeout
	if c.attemptCount == 0 && c.refusalCount > 0 && !c.wasReset {
		// The local uplink has refused every attempt, which says nothing about the peer.
		err = rpc.ErrOverloaded
	} else if c.peer != nil && !c.responded && !c.isInternal {
		c.peer.failureCount++
		t.failureCount++
		if c.measuresPath() {
			t.expiredCalls.Add(c.request.exchange, c.request.firstSentAt)
		}
		if c.options.Bulk && !env.IsRecent(c.peer.lastReceived, t.env.Now(), c.options.Timeout) {
			expired = append(expired, t.bulk.takeWaiting(c.peer.id)...)
		}
	}
	for _, c := range expired {
		if !c.finished {
			t.finishCall(c)
			c.onReply(nil, err)
		}
	}
}

// finishCall releases everything that c holds. It is idempotent.
func (t *Endpoint) finishCall(c *call) {
	if c.finished {
		return
	}
	c.finished, c.request.deadline = true, 0
	delete(t.calls, c.request.exchange)
	if c.cause != nil {
		t.sourceCallCounts[c.cause.source]--
	}
	c.stopTimer.Stop()
	t.dropFailedWideReplies(c)
	for _, key := range c.replies {
		t.replyParts.remove(key)
	}
	if c.options.Bulk {
		t.bulk.releaseCall(c)
	}
	t.checkVersionIfSilent(c)
}
