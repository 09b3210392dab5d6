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

	// cancelCalls run when the next round starts.
	cancelCalls []env.Cancel
	cancelTimer env.Cancel
}

func (c *Certifier) startRound(g *group) {
	bounds, found := c.Time.ChooseOrigin()
	if !found {
		c.Time.RefreshOrigins()
	}
	if !found || bounds.IsTooOld(g.config.CertificateLifetime()) || g.schedule.round != nil || g.schedule.busyReviewCount > 1 || g.keys.chooseTable(g.config).ListMembers(g.config).Count() < g.config.Quorum() {
		return
	}
	r := &round{certifier: c, group: g, config: g.config, startedAt: c.Env.Now(), isTakeover: g.schedule.collector != c.Key.ID()}
	g.schedule.cancelCalls.Stop()
	g.schedule.round, g.schedule.cancelCalls = r, func() {
		for _, cancel := range r.cancelCalls {
			cancel()
		}
	}
	revertCount := 0
	if !env.IsRecent(g.schedule.roundEndedAt, r.startedAt, g.config.CertificateLifetime()) {
		g.holders, g.signers = 0, 0
	} else if !r.isTakeover && g.current.isServable(r.startedAt) {
		revertCount = maxRevertCount
	}
	r.expected, g.signers = g.signers, 0
	r.startPass(c.buildState(g, revertCount), certificate.Claim{
		Ref: g.config.Ref, Origin: bounds.Origin, WallTime: uint64(max(c.Time.GetWallTime().Unix(), 0)),
		ExpiresAt: (bounds.Earliest + g.config.CertificateLifetime() - expiryMargin).Truncate(time.Millisecond),
	})
	r.cancelTimer = c.Env.After(passInterval, r.startNextPass)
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
	if r.isTakeover && previous.dueAt > r.startedAt && previous.dueAt < c.Env.Now()+g.schedule.roundDuration/2 {
		// The previous collector has finished too, and begins its next round before this certificate reaches it.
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
	// Refusals of colluders alone must not cost a second pass.
	isRepairing := (p.pending & p.repaired).Count() > r.config.FaultLimit()/3
	isBlocked := p.refused.Count() > r.config.FaultLimit()/2 || p.refused != 0 && !isRepairing && c.Env.Now()-r.startedAt > takeoverTimeout+passInterval
	isBlocked = isBlocked || p.refused&r.expected != 0 && (r.expected&^p.refused).Count() < r.config.Quorum()+r.config.FaultLimit()/4
	// While most proposals are unanswered, another pass would only queue behind them.
	isBlocked = isBlocked && (2*p.pending.Count() <= r.config.Size() || p.refused.Count() > r.config.FaultLimit()*3/4)
	if state := c.buildState(r.group, 0); isBlocked && state.Digest(r.config.Prefix) != p.proposal.Claim.Root {
		r.startPass(state, p.proposal.Claim)
	} else {
		p.askMembers(p.unready)
	}
}

func (r *round) abandon(isRetired bool) {
	c, p := r.certifier, r.latest
	r.stop()
	c.Env.Logger().Debug("certification failed", "configuration", r.config.Ref, "signer_count", p.shares.signers.Count(),
		"refusal_count", p.refused.Count(), "pending_count", p.pending.Count(), "pass_count", r.passCount)
	if 2*p.pending.Count() > r.config.Size() {
		// The local uplink is the bottleneck.
		r.group.schedule.cancelCalls()
	}
	switch {
	case isRetired && c.findConfig(r.group.config.Ref) != nil:
		c.startRound(r.group)
	case p.refused.Count() > r.config.FaultLimit():
		// The local wall clock may be wrong.
		c.Time.SuggestSurvey()
	}
}

func (r *round) stop() {
	r.cancelTimer.Stop()
	s, now := &r.group.schedule, r.certifier.Env.Now()
	s.round, s.roundDuration, s.roundEndedAt = nil, now-r.startedAt, now
}
