package transport

import (
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
)

// A request of a state transfer asks for a reply in wide fragments, which exceed the smallest MTU of IPv6. That reply is
// the test of the path: its last fragment has the usual size, and if no other arrives, the caller stops asking.
// Lookups never depend on wide fragments, and a slow uplink sends none, because each would delay them longer.

// wideDigestFlag is set in the digest of wide fragments, so that a receiver never joins fragments of two sizes.
const wideDigestFlag = 1

var wideFragmentSize = packet.MaxWideSize - packet.FormResponse.GetOverhead() - 2*cookieFrameSize - frameHeaderSize - fragmentHeaderSize

func (f *frame) requestsFullFragments() bool {
	return f.kind == kindRequest && f.poll && !f.isFragment()
}

func (x *transfer) hasWideFragments(via path) bool {
	return x.isWide && x.kind == kindReply && via.relay == nil && !via.isLowMTU && len(x.payload) > maxDirectPayload
}

// getDigest returns the digest in the header of each fragment of x on via.
func (x *transfer) getDigest(via path) uint32 {
	if x.hasWideFragments(via) {
		return x.digest | wideDigestFlag
	}
	return x.digest
}

// shouldRequestFullFragments reports whether the next attempt of c may get them. Failures on two paths in a row indicate the local access link.
func (t *Endpoint) shouldRequestFullFragments(c *call) bool {
	failedAt := c.peer.mtu.wideFailedAt
	if t.mtu.wideFailureCount > 1 {
		failedAt = t.mtu.wideFailedAt
	}
	return c.request.isStateTransfer() && !env.IsRecent(failedAt, t.env.Now(), mtuLifetime)
}

// dropFailedWideReplies forgets the replies to c of which no wide fragment has arrived, and records the failure of the path.
func (t *Endpoint) dropFailedWideReplies(c *call) {
	for _, parts := range t.listPartialReplies(c) {
		hasArrived := slices.ContainsFunc(parts.fragments, func(fragment []byte) bool { return len(fragment) == wideFragmentSize })
		if parts.key.digest&wideDigestFlag != 0 && !hasArrived {
			t.replyParts.remove(parts.key)
			c.peer.mtu.wideFailedAt, t.mtu.wideFailedAt = t.env.Now(), t.env.Now()
			t.mtu.wideFailureCount++
		}
	}
}
