package transport

import (
	"slices"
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
	// A peer is silent once it has sent nothing for silenceTimeout since the first of minSilentAttempts requests.
	silenceTimeout    = 3 * time.Second
	minSilentAttempts = 3
	// The interval between the trials of a silent peer doubles from minTrialInterval to maxTrialInterval.
	minTrialInterval, maxTrialInterval = 500 * time.Millisecond, 8 * time.Second
	// silenceLifetime is the time for which the latest unanswered request counts.
	silenceLifetime = 90 * time.Second
	// maxRelayedIdleTime is three keepalive intervals of a peer that depends on a relay.
	maxRelayedIdleTime = time.Minute
	// minReturnInterval separates the additional trials that returning peers cause.
	minReturnInterval = 2 * time.Second
	// maxResumedCalls limits the suppressed calls that the return of their peer transmits at once.
	maxResumedCalls = 16
)

var pingName, heartbeatName = message.GetType(&message.Ping{}).Name, message.GetType(&message.Heartbeat{}).Name

// silenceState describes the requests to one peer since its latest datagram, which resets it.
type silenceState struct {
	firstAttemptAt, lastAttemptAt, trialAt time.Duration
	// triedPaths has the bit of getPathBit for each next hop of those requests.
	triedPaths               uint64
	attemptCount, trialCount uint8
	// isPinged is set once a ping has replaced a transfer in the current trial interval.
	isPinged bool
	// suppressed names the latest calls whose attempts were not sent.
	suppressed []packet.Exchange
}

// DisableSuppression makes t send to silent peers as to all others. It suits a process whose calls decide whether peers are lost.
func (t *Endpoint) DisableSuppression() { t.isSuppressionDisabled = true }

func (t *Endpoint) getPathBit(via path) uint64 {
	return 1 << ((uint64(t.limits.hashAddress(via.address)) + uint64(via.address.Port())) % 64)
}

// recordUnanswered counts a datagram to peer on the path via that should cause a response.
func (t *Endpoint) recordUnanswered(peer *link, via path) {
	s, now := &peer.silence, t.env.Now()
	if !env.IsRecent(s.lastAttemptAt, now, silenceLifetime) {
		*s = silenceState{firstAttemptAt: now}
	}
	s.lastAttemptAt, s.attemptCount = now, min(s.attemptCount+1, minSilentAttempts)
	s.triedPaths |= t.getPathBit(via)
}

// resetSilence handles a datagram from peer. Peers return together after a partition or a local outage, so the return of one
// makes a trial of all others due.
func (t *Endpoint) resetSilence(peer *link) (suppressed []packet.Exchange) {
	if peer.silence.trialCount > 1 {
		env.TryStartInterval(t.env, &t.peerReturnedAt, minReturnInterval)
	}
	suppressed, peer.silence = peer.silence.suppressed, silenceState{}
	return suppressed
}

// isSilent reports whether requests to peer on the path via have been unanswered for so long that it is probably gone.
// Each path needs its own evidence, so neither a false contact nor a faulty relay silences another.
func (t *Endpoint) isSilent(peer *link, via path) bool {
	s, now := &peer.silence, t.env.Now()
	if s.attemptCount < minSilentAttempts || t.isSuppressionDisabled || !env.IsRecent(s.lastAttemptAt, now, silenceLifetime) {
		return false
	}
	return s.triedPaths&t.getPathBit(via) != 0 && now-s.firstAttemptAt >= overload.ExtendTimeout(t, silenceTimeout, overload.Reply) &&
		t.primary.GetLink(peer.id).LastReceived <= s.firstAttemptAt
}

// tryStartTrial reports whether the next trial interval of the silent peer is due, and starts it.
func (t *Endpoint) tryStartTrial(peer *link) bool {
	s, now := &peer.silence, t.env.Now()
	if s.trialAt >= t.peerReturnedAt && env.IsRecent(s.trialAt, now, ratelimit.ComputeBackoff(minTrialInterval, maxTrialInterval, max(int(s.trialCount)-1, 0))) {
		return false
	}
	s.trialAt, s.trialCount, s.isPinged = now, min(s.trialCount+1, uint8(maxTrialInterval/minTrialInterval)), false
	return true
}

// shouldSuppress reports whether to treat x as lost. The first transfer of each trial interval passes. It may be one-way, or
// an overloaded peer may refuse it, so a ping replaces the second. Failure detectors rely on their own pings and limit them,
// and heartbeats keep the NAT mapping open through which the peer returns.
func (t *Endpoint) shouldSuppress(peer *link, to ring.Contact, via path, x *transfer) bool {
	if x.name == pingName || x.name == heartbeatName || !t.isSilent(peer, via) || t.tryStartTrial(peer) {
		return false
	}
	t.stats.Drops[dropSilentPeer]++
	if !peer.silence.isPinged {
		peer.silence.isPinged = true
		options := rpc.CallOptions{Timeout: probeTimeout, Once: true}
		t.submitCall(&call{isInternal: true, contact: to, options: options, onReply: func(message.Message, error) {}}, &message.Ping{})
	}
	return true
}

// tracksSilence is false if the caller or another peer has chosen the path, which then says little about the peer.
func (c *call) tracksSilence() bool {
	return !c.options.IsNamedByRequester && !c.options.IsAddressFixed
}

// suppressAttempt reports whether the next attempt of c, on the path via, waits for a datagram from its peer.
func (t *Endpoint) suppressAttempt(c *call, via path) bool {
	c.isSuppressed = c.tracksSilence() && t.shouldSuppress(c.peer, c.contact, via, c.request)
	if s := &c.peer.silence; c.isSuppressed && !slices.Contains(s.suppressed, c.request.exchange) {
		s.suppressed = append(s.suppressed[max(len(s.suppressed)+1-maxResumedCalls, 0):], c.request.exchange)
	}
	return c.isSuppressed
}

// resumeCalls transmits the suppressed calls among exchanges, whose peer has returned.
func (t *Endpoint) resumeCalls(exchanges []packet.Exchange) {
	for _, exchange := range exchanges {
		c := t.calls[exchange]
		if c == nil || !c.isSuppressed || c.responded {
			continue
		}
		if c.request.firstSentAt == 0 {
			c.attemptCount, c.silenceCount, c.paths = 0, 0, nil
		}
		t.transmitRequest(c)
	}
}

// shouldSuppressForward reports whether a relay drops a datagram for target. A peer that depends on a relay sends it
// keepalives, so their absence counts like an unanswered request.
func (t *Endpoint) shouldSuppressForward(target *link, via path) bool {
	if t.isSilent(target, via) && !t.tryStartTrial(target) {
		return true
	}
	if t.env.Now()-target.lastReceived > maxRelayedIdleTime {
		t.recordUnanswered(target, via)
	}
	return false
}
