package group

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// pullFacts asks random members for what the current transition waits for, less often as it lasts.
func (m *membership) pullFacts() {
	interval := m.timing.Batch
	switch {
	case m.awaitsCheckpoint():
		interval = m.timing.Tick
	case m.isBusy():
		interval = min(m.timing.Tick/2, (m.env.Now()-m.busySince)/4)
	case m.pendingSince != 0:
		interval = m.timing.Heartbeat
	}
	if !m.tryStartInterval(&m.pulledAt, overload.ExtendTimeout(m.transport, interval, overload.Fallback)) {
		return
	}
	kinds := []ring.ClaimKind{ring.ClaimReport}
	if len(m.successors) == 0 {
		kinds = append(kinds, ring.ClaimRound)
	}
	if !m.isActive() || m.config.Order != nil || len(m.proof.Steps) > 1 {
		kinds = append(kinds, ring.ClaimReady)
	}
	if m.isAgreeing() {
		kinds = append(kinds, ring.ClaimPrevote, ring.ClaimPrecommit)
	}
	if m.findLockedOrder() != nil {
		kinds = append(kinds, ring.ClaimOrder)
	}
	m.manager.pull(m.view, kinds...)
	m.pullHandoffFacts()
	m.pullRecoveryFacts()
}

// awaitsCheckpoint reports whether the peer keeps its slot in a handoff of m that is not urgent, and is not ready yet. It has
// the decision, and no further statement would shorten its takeover.
func (m *membership) awaitsCheckpoint() bool {
	return slices.ContainsFunc(m.manager.memberships, func(frozen *membership) bool {
		isRelated := m == frozen || slices.Contains(frozen.successors, m.view)
		return isRelated && frozen.promised == nil && !frozen.stalled && frozen.lacksSources() && !m.isHandoffUrgent(frozen.successors[0])
	})
}

// delayPulls leaves the next step of a transition to the channels, on both sides of a handoff.
func (m *membership) delayPulls() {
	for _, other := range m.manager.memberships {
		if other.config.Prefix.Overlaps(m.config.Prefix) {
			other.pulledAt = m.env.Now() + timing.FastTick
		}
	}
}

// pullMissedReports pulls in return if the member that sent pull holds many more reports.
// It may be one of the few that a distributor has served.
func (m *membership) pullMissedReports(from identity.ID, pull *message.Pull) {
	hasMore := slices.ContainsFunc(pull.Inventories, func(inventory message.Inventory) bool {
		return inventory.Kind == ring.ClaimReport && inventory.Slots.Count() > 2*m.pool.ListPresent(ring.ClaimReport).Count()
	})
	if slot := m.config.FindSlot(from); hasMore && slot >= 0 && m.tryStartInterval(&m.pulledInReturnAt, m.timing.Tick) {
		m.PullFrom(slot, ring.ClaimReport)
	}
}

// pull asks one random member of v for statements of the given kinds.
func (g *Manager) pull(v *view, kinds ...ring.ClaimKind) {
	if member, found := g.pickMember(v.config); found {
		g.pullFrom(member, v, kinds)
	}
}

func (g *Manager) pullFrom(member ring.Contact, v *view, kinds []ring.ClaimKind) {
	request := &message.Pull{
		Tag: v.tag, Ref: v.config.Ref, Salt: uint8(g.env.Random().Uint32()),
		NeedsActivation:       !v.isActive() && v.isComplete(),
		NeedsCountersignature: v.proof != nil && len(v.proof.Steps) > 0,
	}
	if request.NeedsCountersignature {
		request.ProofSize = uint32(measureProof(v.proof))
	}
	// The plans for a recovered group depend on its lock.
	if m := v.member; m != nil && (m.isAgreeing() || m.config.Origin == ring.OriginRecovery && len(m.successors) == 0) {
		request.NeedsLock, request.LockRound, request.NeedsProposal = true, m.agreement.GetState().GetLockRound(), m.agreement.GetProposal() == nil
	} else if v.needsLockOfOthers() {
		request.NeedsLock, request.LockRound = true, v.observed.GetLockRound()
	}
	for _, kind := range kinds {
		request.Inventories = append(request.Inventories, v.pool.BuildInventory(kind, request.Salt))
	}
	rpc.Call(g.transport, member, request, rpc.CallOptions{Timeout: timing.CallTimeout}, func(update *message.Update, err error) {
		if err != nil {
			g.detector.Probe(member)
			return
		}
		g.applyUpdate(member, update)
	})
}

func (g *Manager) handlePull(request *rpc.Request, pull *message.Pull) {
	update := &message.Update{Tag: pull.Tag, Related: g.listNewerTags(pull)}
	v := g.views[pull.Tag]
	if v == nil {
		if !g.dropped.Includes(pull.Ref) {
			g.requestDescription(pull.Tag, buildSenderContact(request))
		}
		request.Reply(update)
		return
	}
	v.pool.AnswerPull(pull, update, g.env.Random())
	if pull.NeedsActivation {
		update.Activation = v.activation
	}
	if pull.NeedsCountersignature && v.proof != nil && len(v.proof.Steps) == 0 {
		update.Countersignature = &v.proof.Signature
	}
	g.correctProof(v, request.From, pull)
	if m := v.member; m != nil {
		if state := m.agreement.GetState(); pull.NeedsLock && state.GetLockRound() > pull.LockRound && len(update.Certificates) == 0 {
			update.Lock = state.Lock
		}
		if pull.NeedsProposal {
			update.Proposal = m.agreement.GetProposal()
		}
		m.pullMissedReports(request.From, pull)
	}
	request.Reply(update)
}

// listNewerTags returns the configurations that the sender of pull should know about.
func (g *Manager) listNewerTags(pull *message.Pull) (tags []message.Tag) {
	for _, m := range g.memberships {
		for _, v := range append(m.listRelatedViews(), m.view) {
			isNew := m.tag == pull.Tag && v != m.view || v.config.Supersedes(pull.Ref)
			if isNew && (v.proof != nil || v.order != nil) && !slices.Contains(tags, v.tag) && len(tags) < message.MaxRelatedTags {
				tags = append(tags, v.tag)
			}
		}
	}
	return tags
}
