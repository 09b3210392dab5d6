package certifier

import (
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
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

	proposal *message.StateProposal
	shares   *shareSet
	// pending and refused are slots of config.
	pending, refused ring.Slots
	isClosing        bool

	cancelCalls [ring.MaxGroupSize]env.Cancel
	cancelTimer env.Cancel
}

func (c *Certifier) startRound(g *group) {
	bounds, found := c.Time.ChooseOrigin()
	if !found {
		c.Time.RefreshOrigins()
	}
	if !found || g.schedule.round != nil || g.schedule.busyReviewCount > 1 || g.keys.chooseTable(g.config).ListMembers(g.config).Count() < g.config.Quorum() {
		return
	}
	r := &round{certifier: c, group: g, config: g.config, startedAt: c.Env.Now(), isTakeover: g.schedule.collector != c.Key.ID()}
	g.schedule.round = r
	revertCount := 0
	if !env.IsRecent(g.schedule.roundEndedAt, r.startedAt, g.config.CertificateLifetime()) {
		g.holders = 0
	} else if !r.isTakeover && g.current.isServable(r.startedAt) {
		revertCount = maxRevertCount
	}
	r.proposeState(c.buildState(g, revertCount), certificate.Claim{
		Ref: g.config.Ref, Origin: bounds.Origin, WallTime: uint64(max(c.Time.GetWallTime().Unix(), 0)),
		ExpiresAt: (bounds.Earliest + g.config.CertificateLifetime() - expiryMargin).Truncate(time.Millisecond),
	})
	r.cancelTimer = c.Env.After(passInterval, r.startNextPass)
}

// proposeState asks all members to sign claim with the root of state.
func (r *round) proposeState(state store.Index, claim certificate.Claim) {
	c, g, prefix := r.certifier, r.group, r.config.Prefix
	holders := g.holders
	claim.Root = state.Digest(prefix)
	r.proposal, g.holders = &message.StateProposal{Claim: claim}, 0
	if changes := statesync.ListChanges(g.baseState, state, prefix); len(changes) <= message.MaxStateChanges {
		r.proposal.Changes, r.proposal.Holders = changes, holders
	}
	if g.current != nil {
		r.proposal.CertifiedTag = [4]byte(g.current.Root[:])
	}
	g.baseState = state
	c.addState(g, c.Key.ID(), state)
	statement, table := certificate.NewStatement(claim, r.config), g.keys.chooseTable(r.config)
	r.shares = &shareSet{
		table: table, message: statement.BuildSignedMessage(c.Network.ID),
		threshold: statement.ComputeThreshold(table.GetHeader()), excluded: c.excludedSigners,
	}
	r.askMembers(r.config.AllSlots())
}

func (r *round) askMembers(slots ring.Slots) {
	r.pending, r.refused = r.pending|slots, r.refused&^slots
	for slot := range slots.All() {
		r.cancelCalls[slot].Stop()
		options := rpc.CallOptions{Timeout: r.config.CertificateLifetime()}
		r.cancelCalls[slot] = rpc.Call(r.certifier.Transport, r.config.Contact(slot), r.proposal, options, func(vote *message.StateVote, err error) {
			if r.pending = r.pending.Without(slot); err == nil {
				r.addVote(slot, vote)
			}
		})
	}
}

func (r *round) addVote(slot int, vote *message.StateVote) {
	r.shares.addShare(r.config.Members[slot].ID, vote.Share)
	if vote.Share != nil || len(vote.Missing) > 0 {
		r.group.holders = r.group.holders.With(slot)
	}
	if vote.Share == nil && !vote.LacksState {
		r.refused = r.refused.With(slot)
		r.certifier.adoptRecords(r.group, r.config, slot, vote.Missing)
	}
	switch {
	case !r.shares.hasThreshold():
	case r.pending == 0:
		r.closeRound()
	case !r.isClosing:
		r.cancelTimer.Stop()
		r.isClosing, r.cancelTimer = true, r.certifier.Env.After(r.chooseLateShareDelay(), r.closeRound)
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
	c, g := r.certifier, r.group
	r.cancelTimer.Stop()
	signature, isValid := r.shares.buildMultisignature()
	if r.isClosing = false; !isValid {
		r.startNextPass()
		return
	}
	r.stop()
	statement := certificate.NewStatement(r.proposal.Claim, r.config)
	c.Env.Logger().Debug("state certified", "configuration", r.config.Ref, "signer_count", r.shares.signers.Count(), "duration", g.schedule.roundDuration)
	previous := g.schedule
	c.acceptCertificate(g, c.Key.ID(), &certificate.Certificate{Statement: statement, Signature: signature}, r.shares.table)
	if r.isTakeover && previous.dueAt > r.startedAt && previous.dueAt < c.Env.Now()+g.schedule.roundDuration/2 {
		// The previous collector has finished too, and begins its next round before this certificate reaches it.
		c.followCollector(g, previous.collector, g.schedule.dueAt)
	}
	notice := &message.StateCertificate{Statement: statement, Header: r.shares.table.GetHeader().ComputeTag(), Signers: r.shares.signers, Signature: signature.Sum}
	for slot := range r.config.Monitors().Without(r.config.FindSlot(c.Key.ID())).All() {
		c.Transport.Call(r.config.Contact(slot), notice, rpc.CallOptions{Timeout: c.getPeriod(r.config)}, func(message.Message, error) {})
	}
}

// startNextPass asks the refusing members again, or proposes a state with their records.
func (r *round) startNextPass() {
	c := r.certifier
	if isRetired := c.findConfig(r.config.Ref) == nil; isRetired || c.Env.Now()-r.startedAt > r.config.CertificateLifetime()*2/3 {
		r.abandon(isRetired)
		return
	}
	r.cancelTimer = c.Env.After(passInterval, r.startNextPass)
	// Refusals of colluders alone must not discard the shares of a slow quorum.
	isBlocked := r.refused.Count() > r.config.FaultLimit()/2 || r.refused != 0 && c.Env.Now()-r.startedAt > takeoverTimeout+passInterval
	if state := c.buildState(r.group, 0); isBlocked && state.Digest(r.config.Prefix) != r.proposal.Claim.Root {
		r.proposeState(state, r.proposal.Claim)
	} else {
		r.askMembers(r.refused)
	}
}

func (r *round) abandon(isRetired bool) {
	c := r.certifier
	r.stop()
	c.Env.Logger().Debug("certification failed", "configuration", r.config.Ref, "signer_count", r.shares.signers.Count(), "refusal_count", r.refused.Count())
	switch {
	case isRetired && c.findConfig(r.group.config.Ref) != nil:
		c.startRound(r.group)
	case r.refused.Count() > r.config.FaultLimit():
		// The local wall clock may be wrong.
		c.Time.SuggestSurvey()
	}
}

func (r *round) stop() {
	r.cancelTimer.Stop()
	for _, cancel := range r.cancelCalls {
		cancel.Stop()
	}
	s, now := &r.group.schedule, r.certifier.Env.Now()
	s.round, s.roundDuration, s.roundEndedAt = nil, now-r.startedAt, now
}
