package certifier

import (
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// expiryMargin shortens each certificate, for the members whose bounds are lower than the
	// collector's or that stored a write before it.
	expiryMargin = 200 * time.Millisecond
	// lateShareDelay is the wait for further shares after the threshold. Each absent signer enlarges every reply.
	lateShareDelay = 200 * time.Millisecond
	// maxWallTimeError is half of what the signers tolerate.
	maxWallTimeError = 2500 * time.Millisecond
	// passInterval separates the passes of a round that has met refusals.
	passInterval = 300 * time.Millisecond
)

// round collects one certificate. Its passes keep the expiry time, so the records that members insist on
// are a fixed set, and writers cannot outrun it.
type round struct {
	certifier *Certifier
	group     *group
	config    *ring.Config
	startedAt time.Duration
	// isTakeover is set if another monitor was the collector at the start.
	isTakeover bool

	// latest is the newest pass. complete is the one that has reached its threshold, or nil.
	latest, complete *pass
	passCount        int
	// expected are the members that sent a share in the local peer's previous round, if that was the last one.
	expected ring.Slots
	// rivalDuration is the age at its arrival of the last certificate that arrived during the round, or zero.
	rivalDuration time.Duration
	// responders are the members that have answered a proposal.
	responders ring.Slots
	// repairedAt holds the time of the last repair for each member that lacked the base of a proposal.
	repairedAt [ring.MaxGroupSize]time.Duration

	// cancelCalls run when the next round starts.
	cancelCalls []env.Cancel
	cancelTimer env.Cancel
}

func (c *Certifier) startRound(g *group) {
	bounds, found := c.Time.ChooseOrigin()
	if !found {
		c.Time.RefreshOrigins()
	}
	if !found || bounds.IsTooOld(g.config.CertificateLifetime()) || g.schedule.round != nil || g.schedule.busyReviewCount > 1 || !c.hasEnoughSigners(g) {
		return
	}
	r := &round{certifier: c, group: g, config: g.config, startedAt: c.Env.Now(), isTakeover: g.schedule.collector != c.Key.ID()}
	g.schedule.cancelCalls.Stop()
	g.schedule.round, g.schedule.cancelCalls = r, func() {
		for _, cancel := range r.cancelCalls {
			cancel()
		}
	}
	if state := g.handoffState; state != nil && g.handoffRef == g.config.Ref {
		if g.handoffState = nil; hasNewerEntries(*state, g.baseState, g.config.Prefix, message.MaxStateChanges) {
			g.baseState = *state
		}
	}
	revertCount, wallTime := 0, c.chooseWallTime(g)
	if !env.IsRecent(g.schedule.roundEndedAt, r.startedAt, g.config.CertificateLifetime()) {
		g.holders, g.signers = 0, 0
	} else if !r.isTakeover && g.current.isServable(r.startedAt) && g.schedule.passCount == 1 {
		// A revert can cost a second pass, so it waits for rounds that need only one.
		revertCount = maxRevertCount
	}
	r.expected, g.signers = g.signers, 0
	r.startPass(c.buildState(g, revertCount), certificate.Claim{
		Ref: g.config.Ref, Origin: bounds.Origin, WallTime: uint64(max(wallTime.Unix(), 0)),
		ExpiresAt: (bounds.Earliest + g.config.CertificateLifetime() - expiryMargin).Truncate(time.Millisecond),
	})
	r.cancelTimer = c.Env.After(passInterval, r.startNextPass)
}

// hasEnoughSigners reports whether the best key table of g holds enough current members for a certificate.
func (c *Certifier) hasEnoughSigners(g *group) bool {
	table := g.keys.chooseTable(g.config)
	return table.ListMembers(g.config).Count() >= c.computeThreshold(table, g.config)
}

// computeThreshold returns the number of signers that a certificate of config needs under the header of table.
func (c *Certifier) computeThreshold(table *certificate.KeyTable, config *ring.Config) int {
	statement := certificate.NewStatement(certificate.Claim{Ref: config.Ref}, config)
	return statement.ComputeThreshold(c.Network, table.GetHeader())
}

// chooseWallTime returns the wall time of a new round. If a standby's clock disagrees with the last
// certificate, its first round continues the certified time, while it makes a survey.
func (c *Certifier) chooseWallTime(g *group) time.Time {
	own, now := c.Time.GetWallTime(), c.Env.Now()
	if g.current == nil || env.IsRecent(g.schedule.roundEndedAt, now, attemptGap) || now-g.current.expiresAt > maxAttemptDuration {
		return own
	}
	certified := time.Unix(int64(g.current.WallTime), 0).Add(now - g.current.getProposalTime())
	if own.Sub(certified).Abs() <= maxWallTimeError {
		return own
	}
	c.Time.SuggestSurvey()
	return certified
}

// reviewPass closes the round, at once or after the late shares, if p is the first pass with enough shares.
func (r *round) reviewPass(p *pass) {
	if r.group.schedule.round != r || !p.shares.hasThreshold() {
		return
	}
	if r.complete == nil {
		r.cancelTimer.Stop()
		r.complete, r.cancelTimer = p, r.certifier.Env.After(r.chooseLateShareDelay(), r.closeRound)
	}
	if r.complete.pending == 0 {
		r.closeRound()
	}
}

// chooseLateShareDelay returns zero if the previous certificate is about to expire.
func (r *round) chooseLateShareDelay() time.Duration {
	if previous := r.group.current; previous != nil && !previous.isServable(r.certifier.Env.Now()+2*lateShareDelay) {
		return 0
	}
	return lateShareDelay
}

func (r *round) closeRound() {
	c, g, p := r.certifier, r.group, r.complete
	r.cancelTimer.Stop()
	signature, isValid := p.shares.buildMultisignature()
	if r.complete = nil; !isValid {
		r.startNextPass()
		return
	}
	r.stop()
	statement := certificate.NewStatement(p.proposal.Claim, r.config)
	c.Env.Logger().Debug("state certified", "configuration", r.config.Ref, "signer_count", p.shares.signers.Count(), "duration", g.schedule.roundDuration, "pass_count", r.passCount)
	previous := g.schedule
	c.acceptCertificate(g, c.Key.ID(), &certificate.Certificate{Statement: statement, Signature: signature}, p.shares.table)
	// Of two collectors whose rounds overlap, the faster one stays. The previous collector also stays if it
	// begins its next round before this certificate reaches it.
	if r.rivalDuration > 0 && r.rivalDuration < previous.roundDuration ||
		r.isTakeover && previous.dueAt > r.startedAt && previous.dueAt < c.Env.Now()+previous.roundDuration/2 {
		c.followCollector(g, previous.collector, g.schedule.dueAt)
	}
	notice := &message.StateCertificate{Statement: statement, Header: p.shares.table.GetHeader().ComputeTag(), Signers: p.shares.signers, Signature: signature.Sum}
	for slot := range r.config.Monitors().Without(r.config.FindSlot(c.Key.ID())).All() {
		c.Transport.Call(r.config.Contact(slot), notice, rpc.CallOptions{Timeout: c.getPeriod(r.config)}, func(message.Message, error) {})
	}
}

// startNextPass proposes a state with the records of the refusing members, or asks the unready ones again.
func (r *round) startNextPass() {
	c, p := r.certifier, r.latest
	if isRetired := c.findConfig(r.config.Ref) == nil; isRetired || c.Env.Now()-r.startedAt > r.config.CertificateLifetime()*4/5 {
		r.abandon(isRetired)
		return
	}
	r.cancelTimer = c.Env.After(passInterval, r.startNextPass)
	if p.isBlocked() && c.Env.Now()-r.startedAt <= r.config.CertificateLifetime()*3/5 {
		if state := c.buildState(r.group, 0); p.isImprovedBy(state) {
			r.startPass(state, p.proposal.Claim)
			return
		}
	}
	p.askMembers(p.unready)
}

func (r *round) abandon(isRetired bool) {
	c, g, p := r.certifier, r.group, r.latest
	r.stop()
	c.Env.Logger().Debug("certification failed", "configuration", r.config.Ref, "signer_count", p.shares.signers.Count(),
		"refusal_count", p.refused.Count(), "pending_count", p.pending.Count(), "pass_count", r.passCount)
	if !isRetired && p.unready.Count() > r.config.FaultLimit()/4 {
		// The local wall clock may be wrong.
		c.Time.SuggestSurvey()
	}
	switch {
	case isRetired && c.findConfig(g.config.Ref) != nil:
		c.refreshKeys(g)
		c.startRound(g)
	case !isRetired && r.shouldRepeat():
		// The pending proposals hold the base of the next one.
		g.schedule.cancelCalls = nil
		c.refreshKeys(g)
		c.startRound(g)
	case 2*p.pending.Count() > r.config.Size():
		// The local uplink is the bottleneck.
		g.schedule.cancelCalls()
	}
}

// shouldRepeat reports whether another round follows the failed r at once. Stores that differ in many
// entries take several rounds to cover, and a new collector would have to start again.
func (r *round) shouldRepeat() bool {
	c, s, now := r.certifier, &r.group.schedule, r.certifier.Env.Now()
	endsAt := s.attempts[r.config.FindSlot(c.Key.ID())].endsAt
	if s.collector == c.Key.ID() {
		endsAt = s.dueAt + maxAttemptDuration
	}
	return s.dueAt < now && now <= endsAt && r.responders.Count() >= r.config.Quorum() && !c.isUplinkCongested()
}

func (r *round) stop() {
	r.cancelTimer.Stop()
	s, now := &r.group.schedule, r.certifier.Env.Now()
	s.round, s.roundDuration, s.roundEndedAt, s.passCount = nil, now-r.startedAt, now, r.passCount
}
