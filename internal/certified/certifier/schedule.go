package certifier

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
)

// A standby starts its own round if the certificate is late by the takeover timeout, which follows the
// duration of its own last round within these limits.
const (
	minTakeoverTimeout = 800 * time.Millisecond
	maxTakeoverTimeout = 1200 * time.Millisecond
)

// schedule decides when a monitor starts a round. The sender of the newest certificate is the
// collector, and the monitors after it stand by in slot order. So a fast collector stays, a slow or
// faulty one is replaced, and no agreement is needed.
type schedule struct {
	// isRunning is set while the timer or a round is pending.
	isRunning   bool
	cancelTimer env.Cancel
	// round is the running one, or nil.
	round         *round
	roundDuration time.Duration
}

func (s *schedule) getTakeoverTimeout() time.Duration {
	return min(max(s.roundDuration*5/4, minTakeoverTimeout), maxTakeoverTimeout)
}

func (c *Certifier) getPeriod(config *ring.Config) time.Duration {
	return cmp.Or(c.Network.Timing.CertificatePeriod, config.CertificateLifetime()*2/5)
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

// startSchedule starts the timer of a monitor that knows no collector. The turns are far apart, because
// the first round may have to build the key table.
func (c *Certifier) startSchedule(g *group) {
	if rank := c.findRank(g.config, identity.ID{}); rank >= 0 {
		spacing := g.schedule.getTakeoverTimeout()
		if g.keys.chooseTable(g.config).Chain == nil {
			spacing = g.config.CertificateLifetime()
		}
		c.scheduleRound(g, time.Duration(rank)*spacing)
	}
}

// followCollector schedules the next round after g.current, which came from collector.
func (c *Certifier) followCollector(g *group, collector identity.ID) {
	if rank := c.findRank(g.config, collector); rank >= 0 {
		proposedAt := g.current.expiresAt - g.config.CertificateLifetime() + expiryMargin
		c.scheduleRound(g, proposedAt+c.getPeriod(g.config)+time.Duration(rank)*g.schedule.getTakeoverTimeout()-c.Env.Now())
	}
}

func (c *Certifier) scheduleRound(g *group, delay time.Duration) {
	s := &g.schedule
	s.cancelTimer.Stop()
	s.isRunning = true
	s.cancelTimer = c.Env.After(max(delay, 0), func() {
		if !slices.Contains(c.reviewGroups(), g.config) || c.findRank(g.config, c.Key.ID()) < 0 {
			s.isRunning = false
			return
		}
		// Unless a certificate arrives, all other monitors have their turn first. So a group without a
		// quorum costs about two rounds in each period.
		c.scheduleRound(g, max(time.Duration(g.config.Monitors().Count())*s.getTakeoverTimeout(), c.getPeriod(g.config)))
		c.refreshKeys(g)
		c.startRound(g)
	})
}
