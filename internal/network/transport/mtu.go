package transport

import (
	"bytes"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// lowMTUFragmentSize keeps datagrams under 720 bytes on a path that drops full ones.
	lowMTUFragmentSize = fragmentSize / 2
	lowMTUFrameSize    = maxFrameSize - fragmentSize + lowMTUFragmentSize
	// mtuLifetime is the validity of the result of a test of a path.
	mtuLifetime = 10 * time.Minute
)

// mtuTestRate limits the tests of all paths, each of which costs two full datagrams.
var mtuTestRate = ratelimit.Rate{Interval: time.Minute, Burst: 4}

// linkMTU is what is known about full datagrams on the path to one peer. Times are zero for never.
type linkMTU struct {
	testedAt, failedAt time.Duration
	// wideFailedAt is when the path last dropped all wide fragments of a reply.
	wideFailedAt time.Duration
	// isRequested reports whether the peer's latest datagram asked for small ones.
	isRequested bool
}

// localMTU infers from the paths to several peers that the local access link has a low MTU.
type localMTU struct {
	tests ratelimit.Bucket
	// failureCount counts the failed tests since the latest full datagram arrived.
	failureCount            int
	failedAt, fullArrivedAt time.Duration
	// wideFailureCount counts the replies that lost all wide fragments since the latest one arrived.
	wideFailureCount int
	wideFailedAt     time.Duration
	// isLowMTU is the argument of SetLowMTUCondition, or nil.
	isLowMTU func() bool
}

// SetLowMTUCondition limits datagrams in both directions to small fragments while isLowMTU returns true.
func (t *Endpoint) SetLowMTUCondition(isLowMTU func() bool) { t.mtu.isLowMTU = isLowMTU }

// hasLowMTU reports whether local tests or the layer below show that full datagrams to or from peer do not fit.
func (t *Endpoint) hasLowMTU(peer *link) bool {
	if t.mtu.isLowMTU != nil && t.mtu.isLowMTU() {
		return true
	}
	failedAt := peer.mtu.failedAt
	if t.mtu.failureCount > 1 {
		failedAt = t.mtu.failedAt
	}
	return failedAt != 0 && t.env.Now()-failedAt < mtuLifetime
}

// getFrameLimit returns the space for frames in a datagram to peer.
func (t *Endpoint) getFrameLimit(peer *link) int {
	if peer.mtu.isRequested || t.hasLowMTU(peer) {
		return lowMTUFrameSize
	}
	return maxFrameSize
}

// applyMTU returns via with its current isLowMTU.
func (t *Endpoint) applyMTU(peer *link, via path) path {
	via.isLowMTU = min(t.getFrameLimit(peer), t.getFrameLimit(via.getNextHop(peer))) < maxFrameSize
	return via
}

// testMTU finds out whether c is overdue because its next hop gets only small datagrams through, as
// behind a tunnel that sends no ICMP error. Small pings must succeed before and after a full one fails.
func (t *Endpoint) testMTU(c *call) {
	if !t.isMTUSuspect(c) {
		return
	}
	c.hasTestedMTU = true
	now, hop := t.env.Now(), c.via.getNextHop(c.peer)
	if env.IsRecent(hop.mtu.testedAt, now, mtuTestRate.Interval) || t.getFrameLimit(hop) < maxFrameSize || !t.mtu.tests.Take(now, mtuTestRate) {
		return
	}
	hop.mtu.testedAt = now
	contact := ring.Contact{ID: hop.id}
	if !c.via.isReturn {
		contact.Address = c.via.address
	}
	steps := []message.Message{&message.Ping{}, &message.PathTest{}, &message.Ping{}}
	var runStep func(step int)
	runStep = func(step int) {
		_, isFull := steps[step].(*message.PathTest)
		options := rpc.CallOptions{Timeout: 4 * hop.rtt.getTimeout(0), IsNamedByRequester: c.options.IsNamedByRequester}
		test := &call{isInternal: true, contact: contact, options: options}
		test.onReply = func(_ message.Message, err error) {
			switch {
			case isFull == (err == nil) || isFull && t.load.IsProcessorBusy(t.env.Now()):
			case step < len(steps)-1:
				runStep(step + 1)
			case options.IsNamedByRequester:
				hop.mtu.failedAt = t.env.Now()
			default:
				hop.mtu.failedAt, t.mtu.failedAt = t.env.Now(), t.env.Now()
				t.mtu.failureCount++
			}
		}
		t.submitCall(test, steps[step])
	}
	runStep(0)
}

// isMTUSuspect reports whether the size of its datagrams could keep c from being answered. A caller
// that hedges needs no test while the local access link passes full datagrams.
func (t *Endpoint) isMTUSuspect(c *call) bool {
	isAccessWide := env.IsRecent(t.mtu.fullArrivedAt, c.startedAt, mtuLifetime)
	mayTest := !c.isInternal && (!c.options.IsNamedByRequester || c.options.TestsMTU) && !c.hasTestedMTU
	if !mayTest || c.attemptCount == 0 || c.isSuppressed || c.answered {
		return false
	}
	if isAccessWide && (c.options.Once || c.silenceCount+c.repairCount < 2) {
		return false
	}
	isLarge := c.responded || max(len(c.request.payload), c.options.ReplySize) > lowMTUFragmentSize
	return isLarge || c.silenceCount > 1 && !bytes.Equal(c.request.payload, encodedPing)
}

// answerPathTest ends the test with a small reply during an overload, which also makes calls overdue.
func answerPathTest(request *rpc.Request) {
	if request.Admit(overload.Work{Class: overload.ClassRead, Bytes: packet.MaxSize, Level: overload.MaxLevel}) {
		request.Reply(request.Message)
	} else {
		request.Reply(&message.Ack{})
	}
}
