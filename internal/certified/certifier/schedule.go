package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

const (
	// takeoverTimeout is the length of each monitor's first turn, if it sends nothing. Later turns have
	// laterTurnLength, which spares a group without a quorum.
	takeoverTimeout = 800 * time.Millisecond
	laterTurnLength = 2 * takeoverTimeout
	// proposalPause is how long each proposal of an attempt stops the turns.
	proposalPause = 1200 * time.Millisecond
	// An attempt lasts for minAttemptDuration plus half of the lapse so far, and at most maxAttemptDuration.
	// A monitor's next attempt begins after attemptGap of silence, not counting the pauses.
	// So faulty monitors cannot stop the turns by alternating.
	minAttemptDuration = 6 * time.Second
	maxAttemptDuration = 30 * time.Second
	attemptGap         = 10 * time.Second
	// sharedAttemptDuration is the last part of an attempt, in which the turns continue.
	sharedAttemptDuration = 5500 * time.Millisecond
	// maxLoadDelay is the load signal above which a monitor leaves the rounds to others.
	maxLoadDelay = 100 * time.Millisecond
	// Rounds pause while the range takes maxWritesPerReview in two review intervals in a row. Proposals
	// cannot list that many changes, and the members would spend their processors on comparisons.
	maxWritesPerReview = 64
)

// schedule decides when a monitor starts a round. Once a certificate is due, the monitors take turns in
// slot order, starting with the collector of the last one. So a fast collector stays, a slow or faulty
// one is replaced, and no agreement is needed. The turns pause while a monitor is at work, because
// concurrent rounds with different states multiply each other's repairs.
type schedule struct {
	// isRunning is set while the timer is pending.
	isRunning   bool
	cancelTimer env.Cancel
	// collector has the first turn, which starts at dueAt.
	collector identity.ID
	dueAt     time.Duration
	// extension is the sum of the pauses since dueAt, and pausedDuration that of all. The last one ends at resumesAt.
	extension, pausedDuration, resumesAt time.Duration
	// attempts holds the latest attempt of the monitor in each slot.
	attempts [ring.MaxGroupSize]attempt
	// round is the running one, or nil. roundDuration and passCount describe the last one, which ended at roundEndedAt.
	round                       *round
	roundDuration, roundEndedAt time.Duration
	passCount                   int
	// cancelCalls ends the calls of the last round.
	cancelCalls env.Cancel
	// reviewedIndex is the store at the last review. busyReviewCount counts the latest reviews with too many writes.
	reviewedIndex   store.Index
	busyReviewCount int
}

// attempt is a series of rounds by one monitor. Its last proposal arrived at proposedAt, when the pauses
// of all turns had reached pausedDuration.
type attempt struct{ endsAt, proposedAt, pausedDuration time.Duration }

// reviewWriteRate postpones the turns while the range takes too many writes.
func (c *Certifier) reviewWriteRate(g *group) {
	s, stored := &g.schedule, c.OmitUnacknowledged(g.config, c.Store.Snapshot())
	if s.busyReviewCount++; !s.isRunning || !hasNewerEntries(stored, s.reviewedIndex, g.config.Prefix, maxWritesPerReview) {
		s.busyReviewCount = 0
	}
	if s.reviewedIndex = stored; s.busyReviewCount > 1 {
		c.followCollector(g, s.collector, c.Env.Now()+reviewInterval*5/4)
	}
}

// addProposal pauses the turns for a proposal of proposer, which holds slot.
func (s *schedule) addProposal(proposer identity.ID, slot int, now time.Duration) {
	a, resumesAt := &s.attempts[slot], now+proposalPause
	if !env.IsRecent(a.proposedAt, now, attemptGap+s.pausedDuration-a.pausedDuration) {
		a.endsAt = now + min(minAttemptDuration+max(now-s.dueAt, 0)/2, maxAttemptDuration)
	}
	if a.proposedAt, a.pausedDuration = now, s.pausedDuration; proposer == s.collector || now >= a.endsAt-sharedAttemptDuration {
		return
	}
	added := max(resumesAt-max(now, s.dueAt, s.resumesAt), 0)
	s.extension, s.pausedDuration, s.resumesAt = s.extension+added, s.pausedDuration+added, max(s.resumesAt, resumesAt)
}

// computeTurnDelay returns the time until turn starts, which is negative after that.
func (c *Certifier) computeTurnDelay(g *group, turn int) time.Duration {
	delay, monitorCount := g.schedule.dueAt-c.Env.Now(), g.config.Monitors().Count()
	if turn == 0 {
		return delay
	}
	extension := g.schedule.extension
	if slot := g.config.FindSlot(g.schedule.collector); slot >= 0 && g.schedule.attempts[slot].proposedAt >= g.schedule.dueAt-expiryMargin {
		// The collector's own proposals add only this, so that one standby always competes with a slow round.
		extension = max(extension, takeoverTimeout)
	}
	delay += time.Duration(turn)*(takeoverTimeout+c.Transport.GetRetryDelay()) + extension
	return delay + time.Duration(max(turn-monitorCount, 0))*(laterTurnLength-takeoverTimeout)
}

func (c *Certifier) getPeriod(config *ring.Config) time.Duration {
	return c.Network.Timing.GetCertificatePeriod(config.CertificateLifetime())
}

// findRank returns the number of monitors from collector to the local peer, or -1 if that is no
// monitor. If collector is none either, the first monitor has rank 1.
func (c *Certifier) findRank(config *ring.Config, collector identity.ID) int {
	monitors := slices.Collect(config.Monitors().All())
	own, first := slices.Index(monitors, config.FindSlot(c.Key.ID())), slices.Index(monitors, config.FindSlot(collector))
	switch {
	case own < 0:
		return -1
	case own < first:
		return own - first + len(monitors)
	}
	return own - first
}

// followCollector restarts the turns at dueAt, from collector.
func (c *Certifier) followCollector(g *group, collector identity.ID, dueAt time.Duration) {
	s, now := &g.schedule, c.Env.Now()
	if collector == c.Key.ID() {
		// A slow round must not cost the collector its next turn.
		dueAt = max(dueAt, now)
	}
	s.collector, s.dueAt, s.extension = collector, dueAt, max(s.resumesAt-max(now, dueAt), 0)
	c.scheduleRound(g, 0)
}

// scheduleRound starts a round in the local peer's next turn from minTurn on, if it is a monitor.
func (c *Certifier) scheduleRound(g *group, minTurn int) {
	s, turn, monitorCount := &g.schedule, c.findRank(g.config, g.schedule.collector), g.config.Monitors().Count()
	s.cancelTimer.Stop()
	if s.isRunning = turn >= 0; !s.isRunning {
		return
	}
	for turn < minTurn || c.computeTurnDelay(g, turn+1) <= 0 {
		turn += monitorCount
	}
	s.cancelTimer = c.Env.After(max(c.computeTurnDelay(g, turn), 0), func() {
		switch {
		case !slices.Contains(c.reviewGroups(), g.config):
			s.isRunning = false
		case c.computeTurnDelay(g, turn) > 0:
			c.scheduleRound(g, turn)
		default:
			if c.scheduleRound(g, turn+1); turn == 0 || turn >= monitorCount || !c.shouldSkipTurn(g) {
				c.refreshKeys(g)
				c.startRound(g)
			}
		}
	})
}

// isUplinkCongested reports whether the local peer's round trips queue, for another reason than its processor.
func (c *Certifier) isUplinkCongested() bool {
	return c.Transport.GetLoadDelay() > maxLoadDelay+c.Transport.GetRetryDelay()
}

// shouldSkipTurn reports whether another standby is likely to be faster. That includes a store with more
// additions to a recently certified state than a delta can list.
func (c *Certifier) shouldSkipTurn(g *group) bool {
	return c.isUplinkCongested() || g.current != nil && g.current.Ref == g.config.Ref && c.Env.Now()-g.current.expiresAt < minAttemptDuration &&
		hasNewerEntries(g.schedule.reviewedIndex, g.current.state, g.config.Prefix, message.MaxStateChanges)
}
