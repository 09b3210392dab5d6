package group

import (
	"iter"
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// publish signs claim and pushes it, after everything that the member has stored is durable.
// It does nothing if this process has already published the claim.
func (m *membership) publish(claim ring.Claim) {
	if last := m.published[claim.Kind]; last != nil && *last == claim {
		return
	}
	m.published[claim.Kind] = &claim
	if claim.Kind == ring.ClaimRound {
		m.push(ring.SignStatement(m.key, m.hash, m.slot, claim))
		return
	}
	m.save()
	m.store.Sync(func() {
		if !m.dropped {
			m.push(ring.SignStatement(m.key, m.hash, m.slot, claim))
			m.Manager.advance()
		}
	})
}

// push sends the member's own statement to the peers that wait for it.
func (m *membership) push(statement *ring.Statement) {
	m.pool.add(statement)
	update := &message.Update{Tag: m.tag, Statements: []*ring.Statement{statement}}
	isProposal := statement.Kind == ring.ClaimPrevote && m.config.FindProposer(statement.Round) == m.slot
	if isProposal {
		update.Proposal, update.Lock = m.proposal, m.lock
	} else if statement.Kind == ring.ClaimPromise {
		update.Related = []message.Tag{m.promised.tag}
	}
	if isProposal || !isCollected(m.config, statement) {
		m.sendToMembers(m.listRecipients(statement.Kind), update)
	} else {
		m.sendToCollectors(update)
	}
	m.collect(statement)
}

// listRecipients returns the configurations whose members wait for the statements of kind.
func (m *membership) listRecipients(kind ring.ClaimKind) []*ring.Config {
	switch kind {
	case ring.ClaimReady:
		return append([]*ring.Config{m.config}, listConfigs(m.predecessors)...)
	case ring.ClaimRetire:
		return listConfigs(m.successors)
	case ring.ClaimPromise:
		return listConfigs(m.promised.predecessors)
	default:
		return []*ring.Config{m.config}
	}
}

// sendToMembers sends m once to every other peer that is a member of one of configs.
func (g *Manager) sendToMembers(configs []*ring.Config, m message.Message) {
	for config, slot := range g.listOtherMembers(configs) {
		g.transport.Send(config.Contact(slot), m)
	}
}

// listOtherMembers iterates over the first slot that each other peer holds in configs.
func (g *Manager) listOtherMembers(configs []*ring.Config) iter.Seq2[*ring.Config, int] {
	return func(yield func(*ring.Config, int) bool) {
		isListed := map[identity.ID]bool{g.key.ID(): true}
		for _, config := range configs {
			for slot, member := range config.Members {
				if !isListed[member.ID] && !yield(config, slot) {
					return
				}
				isListed[member.ID] = true
			}
		}
	}
}

func (g *Manager) handleUpdate(request *rpc.Request, update *message.Update) {
	m := g.findMembership(update.Tag)
	lackedProposal := m != nil && !m.hasFirstProposal()
	g.applyUpdate(buildSenderContact(request), update)
	// A proposal needs no collector. A member that cannot vote for it has missed what precedes it.
	if lackedProposal && m.hasFirstProposal() && m.prevote.Round == 0 && m.isOpen() && hasCollectors(m.config) {
		m.pollCollectors(ring.ClaimReport)
		m.pollCollectors(ring.ClaimRound)
	}
}

func (m *membership) hasFirstProposal() bool {
	return m.pool.present[ring.ClaimPrevote].Has(m.config.FindProposer(1))
}

func (g *Manager) applyUpdate(from ring.Contact, update *message.Update) {
	v := g.views[update.Tag]
	for _, tag := range update.Related {
		// A promise repeats the tag of its unproven recovery; only a proof would be news.
		if related := g.views[tag]; g.isFullyKnown(tag) {
			g.applyProven(related)
		} else if related == nil || related.order == nil || len(update.Statements) == 0 {
			g.requestDescription(tag, from)
		}
	}
	if v == nil || v.member == nil && !v.isComplete() && v.proof != nil {
		if len(update.Statements) > 0 {
			g.requestDescription(update.Tag, from)
		}
	}
	if v == nil {
		return
	}
	g.applyStatements(v, update.Statements)
	v.acceptActivation(update.Activation)
	if update.Countersignature != nil && v.proof != nil && len(v.proof.Steps) > 0 {
		g.acceptCountersigned(&ring.Proof{Base: v.config, Signature: *update.Countersignature})
	}
	if m := v.member; m != nil {
		m.acceptLock(update.Lock)
		m.acceptProposal(update.Proposal)
	}
	g.advance()
}

func (g *Manager) applyStatements(v *view, statements []*ring.Statement) {
	statements = slices.DeleteFunc(slices.Clone(statements), func(statement *ring.Statement) bool {
		// ClaimReady is not bound to the signer's configuration, so one for another subject is a replay.
		return !v.pool.isNewer(statement) || statement.Kind == ring.ClaimReady && statement.Claim != v.buildReadyClaim()
	})
	if !ring.AreValid(statements, v.config, v.hash) {
		return
	}
	for _, statement := range statements {
		v.pool.add(statement)
		if m := v.member; m != nil {
			m.collect(statement)
			if statement.Kind == ring.ClaimReport {
				m.scheduleTick(g.timing.debounce)
			}
		}
	}
}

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
	if !m.isDue(&m.pulledAt, m.load.scaleTimeout(interval)) {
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
		request.NeedsLock, request.LockRound, request.NeedsProposal = true, m.getLockRound(), m.proposed == nil
	}
	for _, kind := range kinds {
		request.Inventories = append(request.Inventories, v.pool.buildInventory(kind, request.Salt))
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
		if !g.isBelowFloor(pull.Ref) {
			g.requestDescription(pull.Tag, buildSenderContact(request))
		}
		request.Reply(update)
		return
	}
	for _, inventory := range pull.Inventories {
		update.Statements = append(update.Statements, v.pool.listMissing(inventory, pull.Salt)...)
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
		if pull.NeedsLock && m.getLockRound() > pull.LockRound {
			update.Lock = m.lock
		}
		if pull.NeedsProposal {
			update.Proposal = m.proposal
		}
	}
	request.Reply(update)
}

// listNewerTags returns the configurations that the sender of pull should know about.
func (g *Manager) listNewerTags(pull *message.Pull) (tags []message.Tag) {
	for _, m := range g.memberships {
		for _, v := range append(m.listRelatedViews(), m.view) {
			isNews := m.tag == pull.Tag && v != m.view || v.config.Supersedes(pull.Ref)
			if isNews && (v.proof != nil || v.order != nil) && !slices.Contains(tags, v.tag) && len(tags) < message.MaxRelatedTags {
				tags = append(tags, v.tag)
			}
		}
	}
	return tags
}

// notify tells the members in slots of config about the configuration v.
func (g *Manager) notify(config *ring.Config, slots ring.Slots, v *view) {
	for slot := range slots.All() {
		if config.Members[slot].ID != g.key.ID() {
			g.transport.Send(config.Contact(slot), &message.Update{Tag: v.tag, Related: []message.Tag{v.tag}})
		}
	}
}

// notifyOne is notify for one random element of slots.
func (g *Manager) notifyOne(config *ring.Config, slots ring.Slots, v *view) {
	if slots &^= g.detector.listSuspects(config); slots != 0 {
		g.notify(config, ring.Slots(0).With(g.pickSlot(slots)), v)
	}
}
