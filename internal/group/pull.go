package group

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// pullFacts asks random members for what the current transition waits for. An idle member
// pulls once per heartbeat.
func (m *membership) pullFacts() {
	// Collectors forward a bare quorum of ready statements, and shortenProof needs more.
	hasLongProof := len(m.proof.Steps) > 1
	interval := m.timing.heartbeat
	if hasLongProof && m.env.Now()-m.createdAt < m.timing.heartbeat {
		interval = m.timing.tick / 2
	}
	if m.isBusy() || m.pendingSince != 0 && m.env.Now()-m.pulledAt > m.timing.tick {
		interval = fastTick / 2
	}
	if !m.tryStartInterval(&m.pulledAt, m.load.scaleTimeout(interval)) {
		return
	}
	kinds := []ring.ClaimKind{ring.ClaimReport}
	if len(m.successors) == 0 {
		kinds = append(kinds, ring.ClaimRound)
	}
	if !m.isActive() || m.config.Order != nil || hasLongProof {
		kinds = append(kinds, ring.ClaimReady)
	}
	if m.isAgreeing() {
		kinds = append(kinds, ring.ClaimPrevote, ring.ClaimPrecommit)
	}
	m.pull(m.view, kinds...)
	m.pullHandoffFacts()
	m.pullRecoveryFacts()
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
	if m := v.member; m != nil && m.isAgreeing() {
		request.NeedsLock, request.LockRound, request.NeedsProposal = true, m.agreement.GetState().GetLockRound(), m.agreement.GetProposal() == nil
	}
	for _, kind := range kinds {
		request.Inventories = append(request.Inventories, v.pool.BuildInventory(kind, request.Salt))
	}
	rpc.Call(g.transport, member, request, rpc.CallOptions{Timeout: callTimeout}, func(update *message.Update, err error) {
		if err != nil {
			g.detector.probe(member)
			return
		}
		g.applyUpdate(member, update)
	})
}

func (g *Manager) handlePull(request *rpc.Request, pull *message.Pull) {
	update := &message.Update{Tag: pull.Tag, Related: g.listNewerTags(pull)}
	v := g.views[pull.Tag]
	if v == nil {
		if !g.isDropped(pull.Ref) {
			g.requestDescription(pull.Tag, buildSenderContact(request))
		}
		request.Reply(update)
		return
	}
	for _, inventory := range pull.Inventories {
		update.Statements = append(update.Statements, v.pool.ListMissing(inventory, pull.Salt)...)
	}
	if len(update.Statements) > message.MaxUpdateStatements {
		// A random subset, so that statements the requester rejects cannot hide the others.
		g.env.Random().Shuffle(len(update.Statements), func(i, j int) {
			update.Statements[i], update.Statements[j] = update.Statements[j], update.Statements[i]
		})
		update.Statements = update.Statements[:message.MaxUpdateStatements]
	}
	if pull.NeedsActivation {
		update.Activation = v.activation
	}
	if pull.NeedsCountersignature && v.proof != nil && len(v.proof.Steps) == 0 {
		update.Countersignature = &v.proof.Signature
	}
	if m := v.member; m != nil {
		if state := m.agreement.GetState(); pull.NeedsLock && state.GetLockRound() > pull.LockRound {
			update.Lock = state.Lock
		}
		if pull.NeedsProposal {
			update.Proposal = m.agreement.GetProposal()
		}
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
