package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

const (
	// takeoverTimeout is the length of each monitor's first turn. Many monitors lack the free uplink for a
	// round, so turns stay short. Later turns have laterTurnLength, which spares a group without a quorum.
	takeoverTimeout = 800 * time.Millisecond
	laterTurnLength = 4 * takeoverTimeout
	// Rounds pause while the range takes maxWritesPerReview in two review intervals in a row. Proposals
	// cannot list that many changes, and the members would spend their processors on comparisons.
	maxWritesPerReview = 64
)

// schedule decides when a monitor starts a round. Once a certificate is due, the monitors take turns in
// slot order, starting with the collector of the last one. So a fast collector stays, a slow or faulty
// one is replaced, and no agreement is needed.
type schedule struct {
	// isRunning is set while the timer is pending.
	isRunning   bool
	cancelTimer env.Cancel
	// collector has the first turn, which starts at dueAt. Its last proposal arrived at proposedAt.
	collector         identity.ID
	dueAt, proposedAt time.Duration
	// round is the running one, or nil. roundDuration is that of the last one, which ended at roundEndedAt.
	round                       *round
	roundDuration, roundEndedAt time.Duration
	// cancelCalls ends the calls of the last round.
	cancelCalls env.Cancel
	// reviewedIndex is the store at the last review. busyReviewCount counts the latest reviews with too many writes.
	reviewedIndex   store.Index
	busyReviewCount int
}

func (s *schedule) measureWriteRate(stored store.Index, prefix keyspace.Prefix) {
	if s.busyReviewCount++; !s.isRunning || len(listNewer(stored, s.reviewedIndex, prefix, maxWritesPerReview)) < maxWritesPerReview {
		s.busyReviewCount = 0
	}
	s.reviewedIndex = stored
}

func (s *schedule) hasCollectorStarted() bool { return s.proposedAt >= s.dueAt-expiryMargin }

// getExtension returns how much longer the first turn lasts if the collector is working on a round. A
// standby whose own last round was slow would only add to the load.
func (s *schedule) getExtension(now time.Duration) time.Duration {
	if !s.hasCollectorStarted() || !env.IsRecent(s.roundEndedAt, now, time.Minute) {
		return 0
	}
	return max(2*s.roundDuration-takeoverTimeout, 0)
}

// computeTurnDelay returns the time until a turn of rank, when elapsed has passed since the first turn began.
// retryDelay lengthens the first turns.
func computeTurnDelay(elapsed, retryDelay time.Duration, rank int, config *ring.Config) time.Duration {
	monitorCount := config.Monitors().Count()
	for turn, length := 0, min(takeoverTimeout+retryDelay, laterTurnLength); ; turn++ {
		if turn >= monitorCount {
			length = laterTurnLength
		}
		if turn%monitorCount == rank%monitorCount && elapsed < length {
			return max(-elapsed, 0)
		}
		elapsed -= length
	}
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
	g.schedule.collector, g.schedule.dueAt = collector, dueAt
	c.scheduleRound(g, 0)
}

// scheduleRound starts a round in the local peer's first turn after minDelay, if it is a monitor.
func (c *Certifier) scheduleRound(g *group, minDelay time.Duration) {
	s, now, rank := &g.schedule, c.Env.Now(), c.findRank(g.config, g.schedule.collector)
	s.cancelTimer.Stop()
	if s.isRunning = rank >= 0; !s.isRunning {
		return
	}
	var extension time.Duration
	if rank > 0 {
		extension = s.getExtension(now)
	}
	retryDelay := c.Transport.GetRetryDelay()
	s.cancelTimer = c.Env.After(minDelay+computeTurnDelay(now+minDelay-s.dueAt-extension, retryDelay, rank, g.config), func() {
		switch {
		case !slices.Contains(c.reviewGroups(), g.config):
			s.isRunning = false
		case rank > 0 && (s.getExtension(c.Env.Now()) > extension || c.Transport.GetRetryDelay() > retryDelay):
			c.scheduleRound(g, 0)
		default:
			c.scheduleRound(g, c.getPeriod(g.config))
			c.refreshKeys(g)
			c.startRound(g)
		}
	})
}
